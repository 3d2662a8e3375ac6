//! The rules for an operator's orders: backups, and the repairs of `fsck`. No mode stands in their way.

use shoal_proto::meta::{NewNode, PAGE_ITEMS};
use shoal_proto::recovery::{LOST_AND_FOUND, Link, Order};
use shoal_proto::{
    Attr, Capability, Entry, Errno, FileId, Kind, Name, Rights, SessionId, Stripes, Timestamp,
};

use super::{Place, Planned, Planner, ask, require};
use crate::{BackupStep, Fact, Outcome, Probe, Repair, Step};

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
                let node = NewNode::new(Kind::Directory, 0o700);
                self.create(FileId::ROOT, &Name::new(LOST_AND_FOUND)?, &node, session, false)
            }
            Order::DropDangling(ref link) => self.drop_dangling(link),
            Order::DropSecondName { ref link, kept: (dir, ref name) } => {
                self.drop_second_name(link, dir, name)
            }
            Order::SetLinks { file, changed, links } => {
                let kind = self.unchanged(file, changed)?.kind;
                require(links > 0 && kind != Kind::Directory, Errno::Invalid)?;
                self.here(Step::Repair(Repair::Links(file, links)))
            }
            Order::Adopt { file, changed, lost } => self.adopt(file, changed, lost),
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
            Order::CorrectUsage(ref drift) => self.here(Step::Repair(Repair::Usage(drift.clone()))),
        }
    }

    fn drop_dangling(&mut self, Link { dir, name, file }: &Link) -> Planned {
        let (shard, dir) = (self.setting.shard, *dir);
        let entry = ask!(self, shard, Name(dir, name.clone()));
        let kind = entry.filter(|entry| entry.file == *file).ok_or(Errno::Stale)?.kind;
        let Some(summary) = ask!(self, shard, Node(dir)).filter(|it| it.kind == Kind::Directory)
        else {
            return self.here(Step::Repair(Repair::DropName(dir, name.clone())));
        };
        let node = ask!(self, file.shard(), Node(*file));
        require(node.is_none_or(|node| node.is_unlinked || node.kind != kind), Errno::Stale)?;
        self.bind(&Place { shard, dir, summary, name, entry, version: None }, None);
        Ok(Outcome::Done)
    }

    fn drop_second_name(&mut self, link: &Link, dir: FileId, name: &Name) -> Planned {
        self.require_mutable(link.file)?;
        let second = self.place_of(link)?;
        let kept = self.any_place(dir, name, Stripes::ONE)?;
        let entry = Some(Entry { file: link.file, kind: Kind::Directory });
        require(kept.entry == entry && (dir, name) != (link.dir, &link.name), Errno::Stale)?;
        self.steps.push((link.file.shard(), Step::Renamed { file: link.file, parent: Some(dir) }));
        self.bind(&second, None);
        Ok(Outcome::Done)
    }

    fn adopt(&mut self, file: FileId, changed: Timestamp, lost: FileId) -> Planned {
        self.require_mutable(file)?;
        let (attr, name) = (self.unchanged(file, changed)?, Name::new(file.to_string())?);
        let place = self.place_in_lost_and_found(lost, &name)?;
        require(place.entry.is_none() && file != lost, Errno::Stale)?;
        self.bind(&place, Some(attr.entry()));
        if attr.kind != Kind::Directory {
            self.here(Step::Repair(Repair::Links(file, 1)))?;
        }
        self.here(Step::Renamed { file, parent: attr.parent.and(Some(lost)) })
    }

    fn add_missing_stripes(&mut self, dir: FileId, parent: FileId) -> Planned {
        let own = self.own_stripe(dir)?;
        self.gather(own.stripes.shards(dir).map(|shard| (shard, Probe::Node(dir))))?;
        for shard in own.stripes.shards(dir) {
            let attr = Attr { parent: (shard == dir.shard()).then_some(parent), ..own.clone() };
            let step = match ask!(self, shard, Node(dir)) {
                None => Step::AddStripe { attr, names: Vec::new() },
                Some(stripe) if stripe.stripes.count() >= own.stripes.count() => continue,
                Some(_) => Step::Repair(Repair::Widen(dir, own.stripes)),
            };
            self.steps.push((shard, step));
        }
        Ok(Outcome::Done)
    }

    /// A linked inode of this shard's, if it is as `fsck` saw it.
    fn unchanged(&mut self, file: FileId, changed: Timestamp) -> Planned<Attr> {
        require(!self.own_node(file)?.is_unlinked, Errno::Stale)?;
        require(ask!(self, file.shard(), Changed(file)) == Some(changed), Errno::Stale)?;
        Ok(self.setting.view.attr(file).ok_or(Errno::Stale)?)
    }

    fn own_stripe(&mut self, dir: FileId) -> Planned<Attr> {
        ask!(self, self.setting.shard, Node(dir));
        let attr = self.setting.view.attr(dir).filter(|attr| attr.kind == Kind::Directory);
        Ok(attr.ok_or(Errno::Stale)?)
    }

    fn place_of<'n>(&mut self, Link { dir, name, file }: &'n Link) -> Planned<Place<'n>> {
        let place = self.any_place(*dir, name, Stripes::ONE)?;
        require(place.entry.is_some_and(|entry| entry.file == *file), Errno::Stale)?;
        Ok(place)
    }

    /// What goes there has lost the directories that kept others away from it.
    fn place_in_lost_and_found<'n>(&mut self, lost: FileId, name: &'n Name) -> Planned<Place<'n>> {
        let place = self.any_place(lost, name, Stripes::ONE)?;
        require(place.summary.access.is_only_roots(), Errno::Denied)?;
        Ok(place)
    }
}
