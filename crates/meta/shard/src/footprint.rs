//! What a list of steps touches: whose caches it spoils, and what it must have to itself.

use shoal_locks::{Purpose, Scope};
use shoal_namespace::{Probe, Repair, Step};
use shoal_proto::lock::LockKey;
use shoal_proto::{FileId, Kind, NameKey};
use smallvec::SmallVec;

use crate::claims::Mode::{Counting, Exclusive, Shared, Unlinking};
use crate::claims::{ClaimSet, Subject};

pub type Scopes = SmallVec<[Scope; 4]>;

#[derive(Default)]
pub struct Footprint {
    /// The cache locks that must end first.
    pub spoils: Scopes,
    pub claims: ClaimSet,
    /// An inode whose attributes are being set, and how that waits for earlier writes.
    pub follows_writes: Option<(FileId, Purpose<'static>)>,
}

impl Footprint {
    pub fn of(steps: &[Step], name_key: NameKey) -> Self {
        let mut footprint = Self::default();
        steps.iter().for_each(|step| footprint.add(step, name_key));
        // A file that is made from another shard has its name first.
        if !steps.iter().any(|step| matches!(step, Step::Bind { .. })) {
            for step in steps {
                if let Step::Make(inode) = step {
                    footprint.take_whole(inode.attr.file);
                }
            }
        }
        footprint.spoils.sort_unstable();
        footprint.spoils.dedup();
        footprint.claims.sort_unstable();
        footprint.claims.dedup_by(|(subject, mode), (kept_subject, kept_mode)| {
            if subject == kept_subject {
                *kept_mode = kept_mode.and(*mode);
            }
            subject == kept_subject
        });
        footprint
    }

    fn add(&mut self, step: &Step, name_key: NameKey) {
        use LockKey::{Inode, Subdirs};
        match *step {
            Step::Expect(Probe::Node(file) | Probe::Linkable(file), _) => {
                self.claims.push((Subject::Node(file), Shared));
            }
            Step::Expect(Probe::Parent(dir), _) => self.claims.push((Subject::Parent(dir), Shared)),
            Step::Expect(Probe::Name(dir, ref name) | Probe::Binding(dir, ref name), _) => {
                self.claims.push((Subject::Name(dir, name_key.hash(name)), Shared));
            }
            Step::Expect(Probe::Empty(dir) | Probe::Stripe(dir, _), _) => {
                self.claims.push((Subject::Node(dir), Counting))
            }
            Step::Expect(Probe::Changed(file), _) => {
                self.claims.push((Subject::Node(file), Exclusive))
            }
            Step::Pin(dir) => self.claims.push((Subject::Node(dir), Exclusive)),
            Step::Bind { dir, ref name, from, .. } => {
                let hash = name_key.hash(name);
                self.claims.push((Subject::Name(dir, hash), Exclusive));
                self.spoil([LockKey::Name(dir, hash), Inode(dir)]);
                self.spoil(from.filter(|from| from.kind == Kind::Directory).map(|_| Subdirs(dir)));
            }
            // Nobody can know of a new file before it exists. A directory made from another
            // shard has its name first.
            Step::Make(ref inode) if inode.attr.parent.is_none() => {}
            Step::Make(ref inode) => self.take_whole(inode.attr.file),
            Step::AddStripe { ref attr, .. } => self.take_whole(attr.file),
            Step::RemoveStripe(dir) => self.take_whole(dir),
            Step::Update(file, ref update) => {
                self.take_whole(file);
                let purpose =
                    if update.size.is_some() { Purpose::Truncate } else { Purpose::Inquire(&[]) };
                self.follows_writes = Some((file, purpose));
            }
            Step::Unlink(file) => {
                self.claims.push((Subject::Node(file), Unlinking));
                self.spoil([Inode(file)]);
            }
            // Of rivals for one name only one can win. The others should not be prepared in vain.
            Step::Replaced(file) => {
                self.claims.push((Subject::Node(file), Exclusive));
                self.spoil([Inode(file)]);
            }
            Step::Renamed { file, parent } => {
                self.claims.push((Subject::Node(file), Shared));
                self.claims.extend(parent.map(|_| (Subject::Parent(file), Exclusive)));
                self.spoil([Inode(file)]);
            }
            Step::Link(file) | Step::SetXattr { file, .. } | Step::Commit { file, .. } => {
                self.claims.push((Subject::Node(file), Shared));
                self.spoil([Inode(file)]);
            }
            // These come with the step that takes the name away.
            Step::Keep(_) | Step::Purged { .. } => {}
            // It comes with the step that restores the directory.
            Step::Succeed { .. } => {}
            Step::Restore { file, .. } => self.take_whole(file),
            Step::Lock(file, _) => self.claims.push((Subject::Node(file), Shared)),
            Step::Split { dir, .. } => {
                self.claims.push((Subject::Node(dir), Exclusive));
                self.spoils.push(Scope::NamesIn(dir));
                self.spoil([Subdirs(dir), Inode(dir)]);
            }
            // Its `Access` is in doubt meanwhile, so no reader goes by a map that has been replaced.
            Step::Widen { dir, .. }
            | Step::Repair(Repair::Widen(dir, _) | Repair::Stripes(dir, _)) => {
                self.take_whole(dir);
                self.spoils.extend([Scope::NamesIn(dir), Scope::One(Subdirs(dir))]);
            }
            Step::AllowWidening(dir) | Step::FixWidth(dir) => {
                self.claims.push((Subject::Node(dir), Exclusive))
            }
            Step::Watch(file) => self.spoil([Inode(file)]),
            Step::Idle { file, .. } => self.claims.push((Subject::Node(file), Exclusive)),
            // The count of stored bytes falls, on which no plan rests.
            Step::Reclaim(file) => self.spoil([Inode(file)]),
            Step::Delegate(..) | Step::Undelegate(..) | Step::Register(_) => {}
            Step::Repair(
                Repair::Links(file, _)
                | Repair::CountNames(file)
                | Repair::Salvage(file)
                | Repair::Relink(file)
                | Repair::CountedLinks(file, _)
                | Repair::Parent(file, _),
            ) => self.take_whole(file),
            Step::Repair(Repair::DropName(..) | Repair::Usage(_) | Repair::WriteOff { .. }) => {}
            // Or a later change of the file could be told while this one is in doubt.
            Step::Note(ref note) => self.claims.extend(
                note.records.iter().map(|record| (Subject::Node(record.entry.file), Exclusive)),
            ),
            Step::Backup(_) | Step::Feed(_) => {}
            Step::Inherit(_) | Step::Swept(_) | Step::BarCompactions(_) | Step::SetLimit(_) => {}
        }
    }

    fn take_whole(&mut self, file: FileId) {
        self.claims.extend([(Subject::Node(file), Exclusive), (Subject::Parent(file), Exclusive)]);
        self.spoil([LockKey::Access(file), LockKey::Inode(file)]);
    }

    fn spoil(&mut self, keys: impl IntoIterator<Item = LockKey>) {
        self.spoils.extend(keys.into_iter().map(Scope::One));
    }
}
