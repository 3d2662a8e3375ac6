//! The rules that concern all stripes of a directory.

use std::collections::BTreeMap;

use shoal_proto::{Attr, Errno, FileId, Kind, Stripes};

use super::{Planned, Planner, Setting, ask, require};
use crate::{Fact, Outcome, Probe, Step};

/// A split moves its names in one transaction, so it has to come while they are few.
pub const MAX_NAMES_TO_SPLIT: u64 = 1 << 15;

impl Planner<'_> {
    pub(super) fn split_by_hand(&mut self, dir: FileId, count: u16) -> Planned {
        let summary = self.own_node(dir)?;
        require(summary.kind == Kind::Directory, Errno::NotDirectory)?;
        require(self.caller.owns(&summary.access), Errno::NotPermitted)?;
        // A new shard may be given a directory before it hears that it is counted, which that proves.
        let shards = self.setting.shards.max(dir.shard().0 + 1);
        let stripes = Stripes::new(if count == 0 { shards } else { count }, shards);
        if summary.stripes.count() == stripes.count() {
            return Ok(Outcome::Done);
        }
        self.split(dir, stripes)
    }

    pub(super) fn split_by_itself(&mut self, dir: FileId, count: u16) -> Planned {
        self.own_node(dir)?;
        let stripes = Stripes::around(dir, count, self.setting.shards, self.setting.unavailable);
        require(stripes.is_split(), Errno::WouldBlock)?;
        self.split(dir, stripes)
    }

    fn split(&mut self, dir: FileId, stripes: Stripes) -> Planned {
        let home = self.setting.view.attr(dir).ok_or(Errno::Stale)?;
        require(!home.stripes.is_split(), Errno::Exists)?;
        require(home.size <= MAX_NAMES_TO_SPLIT, Errno::NotEmpty)?;
        let mut shares: BTreeMap<_, _> = stripes.shards(dir).map(|at| (at, Vec::new())).collect();
        for (name, entry) in self.setting.view.names(dir, None, usize::MAX) {
            let shard = stripes.locate(dir, self.setting.name_key.hash(&name));
            shares.entry(shard).or_default().push((name, entry));
        }
        shares.remove(&dir.shard());
        let attr = Attr { stripes, parent: None, ..home };
        for (shard, names) in shares {
            self.steps.push((shard, Step::AddStripe { attr: attr.clone(), names }));
        }
        self.here(Step::Split { dir, version: attr.version, stripes })
    }

    /// Gives a directory that is being made its other stripes.
    pub(super) fn make_split(&mut self, home: &mut Attr) {
        let Setting { shards, unavailable, .. } = *self.setting;
        home.stripes = Stripes::around(home.file, shards, shards, unavailable);
        let stripe =
            Step::AddStripe { attr: Attr { parent: None, ..home.clone() }, names: Vec::new() };
        self.steps.extend(home.stripes.shards(home.file).skip(1).map(|at| (at, stripe.clone())));
    }

    pub(super) fn cut(&mut self, dir: FileId) -> Planned {
        let stripes = self.own_node(dir)?.stripes;
        self.steps.extend(stripes.shards(dir).map(|shard| (shard, Step::Pin(dir))));
        Ok(Outcome::Done)
    }

    pub(super) fn remove_stripes(&mut self, dir: FileId) -> Planned<()> {
        self.gather([(dir.shard(), Probe::Node(dir)), (dir.shard(), Probe::Empty(dir))])?;
        let stripes = self.node(dir)?.stripes;
        // One stripe nearly always suffices for a refusal.
        require(ask!(self, dir.shard(), Empty(dir)), Errno::NotEmpty)?;
        self.gather(stripes.shards(dir).map(|shard| (shard, Probe::Empty(dir))))?;
        for shard in stripes.shards(dir).skip(1) {
            require(ask!(self, shard, Empty(dir)), Errno::NotEmpty)?;
        }
        self.steps.extend(stripes.shards(dir).map(|shard| (shard, Step::RemoveStripe(dir))));
        Ok(())
    }
}
