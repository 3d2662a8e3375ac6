//! The rules for an operator's orders: backups, and the repairs of `fsck`. No mode stands in their way.
//!
//! Nor does an immutable directory, a quota or a lack of space, since nobody can mend those on a shard that is closed until its repair.

use shoal_proto::meta::{NewNode, PAGE_ITEMS};
use shoal_proto::recovery::{LOST_AND_FOUND, Link, Order};
use shoal_proto::{
    Access, Attr, Capability, Entry, Errno, FileId, HashSet, Kind, Name, Rights, SessionId,
    Stripes, Timestamp,
};

use super::{Place, Planned, Planner, ask, require};
use crate::{BackupStep, Fact, Outcome, Probe, Repair, Step, Update};

impl Planner<'_> {
    pub(super) fn order(
        &mut self,
        session: SessionId,
        shown: &Capability,
        order: &Order,
    ) -> Planned {
        require(shown.file == FileId::NONE, Errno::Denied)?;
        self.setting.capability_key.check(session, shown, Rights::WRITE)?;
        match *order {
            Order::BeginBackup { began, limit } => {
                self.here(Step::Backup(BackupStep::Begin { session, began, limit }))
            }
            Order::EndBackup { began, is_saved } => {
                self.here(Step::Backup(BackupStep::End { began, is_saved }))
            }
            Order::MakeLostAndFound => {
                let name = Name::new(LOST_AND_FOUND)?;
                let place = self.own_place(FileId::ROOT, &name)?;
                require(place.entry.is_none(), Errno::Exists)?;
                // It inherits no group or project, since those may have quotas.
                let node = NewNode::new(Kind::Directory, 0o700);
                self.create_at(place, &node, Access::new(0, 0, node.mode), session, false)
            }
            Order::RenameLostAndFound => self.rename_lost_and_found(),
            Order::DropDangling(ref link) => self.drop_dangling(link),
            Order::DropSecondName { ref link, kept: (dir, ref name) } => {
                self.drop_second_name(link, dir, name)
            }
            Order::SetLinks { file, changed, links } => {
                let attr = self.unchanged(file, changed)?;
                require(links > 0 && attr.kind != Kind::Directory, Errno::Invalid)?;
                if attr.links == 0 {
                    self.here(Step::Repair(Repair::Relink(file)))?;
                }
                if links > attr.links.max(1) {
                    self.here(Step::Repair(Repair::CountedLinks(file, attr.links.max(1))))?;
                }
                self.here(Step::Repair(Repair::Links(file, links)))
            }
            Order::Adopt { file, changed, lost } => self.adopt(file, changed, lost),
            Order::MoveName(ref link) => self.move_name(link),
            Order::SetParent(ref link) => {
                self.place_of_directory(link)?;
                let parent = ask!(self, link.file.shard(), Parent(link.file));
                require(parent != Some(link.dir), Errno::Stale)?;
                self.set_parent(link.file, link.dir)
            }
            Order::BreakCycle { ref link, lost } => self.break_cycle(link, lost),
            Order::SetAside { .. } => Err(Errno::Unsupported.into()),
            Order::WriteOff { ref objects, is_lost } => {
                require(objects.len() <= PAGE_ITEMS, Errno::Invalid)?;
                self.here(Step::Repair(Repair::WriteOff { objects: objects.clone(), is_lost }))
            }
            Order::CountNames(dir) => {
                self.own_stripe(dir)?;
                self.here(Step::Repair(Repair::CountNames(dir)))
            }
            Order::AddStripes { dir, parent } => self.add_missing_stripes(dir, parent),
            Order::MatchStripes(dir) => self.match_stripes(dir),
            Order::CorrectUsage(ref drift) => self.here(Step::Repair(Repair::Usage(drift.clone()))),
        }
    }

    /// Adds the inode's number to the name, or the next number that gives a free name.
    fn rename_lost_and_found(&mut self) -> Planned {
        let name = Name::new(LOST_AND_FOUND)?;
        let from = self.own_place(FileId::ROOT, &name)?;
        let mut number = from.entry.ok_or(Errno::NotFound)?.file.0;
        loop {
            let aside = Name::new(format!("{name}.{number}"))?;
            let to = self.any_place(FileId::ROOT, &aside, from.summary.stripes)?;
            if to.entry.is_none() {
                self.bind(&from, None);
                self.bind(&to, from.entry);
                return Ok(Outcome::Done);
            }
            number += 1;
        }
    }

    fn drop_dangling(&mut self, link: &Link) -> Planned {
        let (Entry { file, kind }, place) = self.stored_place(link)?;
        let Some(place) = place else {
            return self.here(Step::Repair(Repair::DropName(link.dir, link.name.clone())));
        };
        let node = ask!(self, file.shard(), Node(file));
        require(node.is_none_or(|node| node.kind != kind), Errno::Stale)?;
        self.bind(&place, None);
        Ok(Outcome::Done)
    }

    /// If the right stripe has the name for another inode, ours is left to be adopted.
    fn move_name(&mut self, link: &Link) -> Planned {
        let from = self.stored_place(link)?.1.ok_or(Errno::Stale)?;
        let to = self.any_place(link.dir, &link.name, from.summary.stripes)?;
        require(to.shard != from.shard, Errno::Stale)?;
        self.bind(&to, to.entry.or(from.entry));
        self.bind(&from, None);
        Ok(Outcome::Done)
    }

    fn drop_second_name(&mut self, link: &Link, dir: FileId, name: &Name) -> Planned {
        let kept = Link { dir, name: name.clone(), file: link.file };
        require(kept != *link, Errno::Stale)?;
        self.place_of_directory(&kept)?;
        let second = self.place_of_directory(link)?;
        self.bind(&second, None);
        self.set_parent(link.file, dir)
    }

    fn adopt(&mut self, file: FileId, changed: Timestamp, lost: FileId) -> Planned {
        let attr = self.unchanged(file, changed)?;
        require(attr.links > 0, Errno::Stale)?;
        self.name_in_lost_and_found(attr.entry(), lost)
    }

    /// A scan is no snapshot, so renames can show it a cycle that never was. The plan rests on every parent on
    /// the way round, and thus on one instant.
    fn break_cycle(&mut self, link: &Link, lost: FileId) -> Planned {
        let (mut dir, mut passed) = (link.file, HashSet::default());
        while passed.insert(dir) {
            require(dir != FileId::ROOT, Errno::Stale)?;
            dir = ask!(self, dir.shard(), Parent(dir)).ok_or(Errno::Stale)?;
        }
        require(dir == link.file && passed.contains(&link.dir), Errno::Stale)?;
        let place = self.place_of_directory(link)?;
        self.bind(&place, None);
        self.name_in_lost_and_found(Entry { file: link.file, kind: Kind::Directory }, lost)
    }

    fn set_parent(&mut self, dir: FileId, parent: FileId) -> Planned {
        require(self.own_node(dir)?.kind == Kind::Directory, Errno::Stale)?;
        self.here(Step::Repair(Repair::Parent(dir, parent)))
    }

    fn add_missing_stripes(&mut self, dir: FileId, parent: FileId) -> Planned {
        let own = self.own_stripe(dir)?;
        self.gather(own.stripes.shards(dir).map(|shard| (shard, Probe::Node(dir))))?;
        for shard in own.stripes.shards(dir) {
            let attr = Attr { parent: (shard == dir.shard()).then_some(parent), ..own.clone() };
            let step = match ask!(self, shard, Node(dir)) {
                None => Step::AddStripe { attr, names: Vec::new() },
                Some(stripe) if stripe.stripes == own.stripes => continue,
                Some(stripe) if stripe.stripes.count() > own.stripes.count() => {
                    return Err(Errno::Stale.into());
                }
                Some(_) => Step::Repair(Repair::Stripes(dir, own.stripes)),
            };
            self.steps.push((shard, step));
        }
        Ok(Outcome::Done)
    }

    fn match_stripes(&mut self, dir: FileId) -> Planned {
        let home = self.own_node(dir)?;
        self.gather(home.stripes.shards(dir).map(|shard| (shard, Probe::Node(dir))))?;
        let (mut access, mut shards, mut differs) = (home.access.clone(), Vec::new(), false);
        let mut is_immutable = false;
        for shard in home.stripes.shards(dir) {
            let Some(stripe) = ask!(self, shard, Node(dir)) else { continue };
            narrow(&mut access, &stripe.access);
            is_immutable |= stripe.is_immutable;
            differs |= (&stripe.access, stripe.layout, stripe.is_immutable)
                != (&home.access, home.layout, home.is_immutable);
            shards.push(shard);
        }
        require(differs, Errno::Stale)?;
        let update = Update {
            access,
            layout: home.layout,
            size: None,
            accessed: None,
            modified: None,
            marks_mtime: false,
            is_immutable: Some(is_immutable),
        };
        self.steps.extend(shards.into_iter().map(|it| (it, Step::Update(dir, update.clone()))));
        Ok(Outcome::Done)
    }

    /// An inode of this shard's, if it is as `fsck` saw it.
    fn unchanged(&mut self, file: FileId, changed: Timestamp) -> Planned<Attr> {
        self.own_node(file)?;
        require(ask!(self, file.shard(), Changed(file)) == Some(changed), Errno::Stale)?;
        Ok(self.setting.view.attr(file).ok_or(Errno::Stale)?)
    }

    fn own_stripe(&mut self, dir: FileId) -> Planned<Attr> {
        ask!(self, self.setting.shard, Node(dir));
        let attr = self.setting.view.attr(dir).filter(|attr| attr.kind == Kind::Directory);
        Ok(attr.ok_or(Errno::Stale)?)
    }

    fn place_of_directory<'n>(&mut self, Link { dir, name, file }: &'n Link) -> Planned<Place<'n>> {
        let place = self.any_place(*dir, name, Stripes::ONE)?;
        require(place.entry == Some(Entry { file: *file, kind: Kind::Directory }), Errno::Stale)?;
        Ok(place)
    }

    /// What goes there has lost the directories that kept others away from it.
    fn name_in_lost_and_found(
        &mut self,
        entry @ Entry { file, kind }: Entry,
        lost: FileId,
    ) -> Planned {
        let name = Name::new(file.to_string())?;
        let place = self.any_place(lost, &name, Stripes::ONE)?;
        require(place.summary.access.is_only_roots(), Errno::Denied)?;
        require(place.entry.is_none() && file != lost, Errno::Stale)?;
        self.bind(&place, Some(entry));
        match kind {
            Kind::Directory => self.set_parent(file, lost),
            _ => self.here(Step::Repair(Repair::Links(file, 1))),
        }
    }

    /// A name that this shard stores, wherever it belongs. It has no place if its directory is not here.
    fn stored_place<'n>(
        &mut self,
        Link { dir, name, file }: &'n Link,
    ) -> Planned<(Entry, Option<Place<'n>>)> {
        let (shard, dir) = (self.setting.shard, *dir);
        let entry = ask!(self, shard, Name(dir, name.clone())).filter(|entry| entry.file == *file);
        let stripe = ask!(self, shard, Node(dir)).filter(|it| it.kind == Kind::Directory);
        let place = stripe.map(|summary| Place { shard, dir, summary, name, entry, version: None });
        Ok((entry.ok_or(Errno::Stale)?, place))
    }
}

/// No stripe can tell whose rights are the later ones. So nobody may keep one that `other` refuses.
fn narrow(access: &mut Access, other: &Access) {
    access.mode = access.mode & (other.mode | !0o777) | other.mode & Access::STICKY;
    if (access.uid, access.gid, &access.acls) != (other.uid, other.gid, &other.acls) {
        access.mode &= !0o077;
    }
    if access.uid != other.uid {
        access.uid = 0;
    }
}
