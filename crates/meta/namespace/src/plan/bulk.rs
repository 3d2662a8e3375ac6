//! The rules for unlinking many names of one stripe in one change.

use shoal_proto::level::Level;
use shoal_proto::meta::{MOST_UNLINKS, PAGE_ITEMS};
use shoal_proto::{Access, Entry, Errno, FileId, Kind, Name, Rights};

use super::{Halt, Place, Planned, Planner, Setting, Stop, ask, require};
use crate::{Fact, Outcome, Probe, Step, Summary};

/// Whoever loses so many races for a page's names had better go by name.
const DRAIN_ATTEMPTS: u32 = 5;

impl Planner<'_> {
    /// A name that came twice would be unlinked twice.
    pub(super) fn unlink_all(&mut self, dir: FileId, names: &[Name]) -> Planned {
        require(names.len() <= MOST_UNLINKS && names.is_sorted_by(|a, b| a < b), Errno::Invalid)?;
        let stripe = self.own_directory(dir)?;
        if !names.iter().all(|name| self.is_here(dir, &stripe, name)) {
            return Err(Stop::Halt(Halt::Moved(stripe.stripes)));
        }
        self.may(&stripe, Rights::EXECUTE)?;
        let entry = |name| Some((name, self.setting.view.entry(dir, name)?));
        let entries: Option<Vec<_>> = names.iter().map(entry).collect();
        self.unlink_each(dir, &stripe, entries.ok_or(Errno::NotFound)?)?;
        Ok(Outcome::Done)
    }

    /// It does to the files among a page of names just what a listing and their unlinks would.
    pub(super) fn drain(&mut self, dir: FileId, after: Option<&Name>) -> Planned {
        require(self.setting.level >= Level::SIX, Errno::Unsupported)?;
        require(self.setting.attempts < DRAIN_ATTEMPTS, Errno::Busy)?;
        let stripe = self.own_directory(dir)?;
        self.may(&stripe, Rights::READ)?;
        self.may(&stripe, Rights::EXECUTE)?;
        let page = self.setting.view.names(dir, after, PAGE_ITEMS);
        let files = page.iter().filter(|(name, entry)| {
            entry.kind != Kind::Directory && self.is_here(dir, &stripe, name)
        });
        self.unlink_each(dir, &stripe, files.map(|(name, entry)| (name, *entry)).collect())?;
        Ok(match page.last().filter(|_| page.len() == PAGE_ITEMS) {
            Some((last, _)) => Outcome::More(last.clone()),
            None => Outcome::Done,
        })
    }

    fn own_directory(&mut self, dir: FileId) -> Planned<Summary> {
        let stripe = ask!(self, self.setting.shard, Node(dir)).ok_or(Errno::NotFound)?;
        require(stripe.kind == Kind::Directory, Errno::NotDirectory).map(|()| stripe)
    }

    fn is_here(&self, dir: FileId, stripe: &Summary, name: &Name) -> bool {
        stripe.stripes.locate(dir, self.setting.name_key.hash(name)) == self.setting.shard
    }

    /// A refusal rests on none of the names. It tells only that they must go one by one.
    fn unlink_each(
        &mut self,
        dir: FileId,
        stripe: &Summary,
        entries: Vec<(&Name, Entry)>,
    ) -> Planned<()> {
        let Setting { shard, attempts, .. } = *self.setting;
        let Some(&(name, _)) = entries.first() else { return Ok(()) };
        let mut place =
            Place { shard, dir, summary: stripe.clone(), name, entry: None, version: None };
        self.may_alter(&place)?;
        let is_guarded =
            stripe.access.mode & Access::STICKY != 0 && !self.caller.owns(&stripe.access);
        if is_guarded || attempts > 0 || self.may_be_kept_longer(&place) {
            self.gather(entries.iter().map(|(_, it)| (it.file.shard(), Probe::Node(it.file))))?;
        }
        self.steps.reserve(2 * entries.len());
        for (name, entry) in entries {
            (place.name, place.entry) = (name, Some(entry));
            self.may_alter(&place)?;
            require(entry.kind != Kind::Directory, Errno::IsDirectory)?;
            self.steps.push((entry.file.shard(), Step::Unlink(entry.file)));
            self.keep(&place)?;
            let (name, from) = (name.clone(), place.entry);
            self.steps.push((shard, Step::Bind { dir, name, from, to: None }));
        }
        Ok(())
    }
}
