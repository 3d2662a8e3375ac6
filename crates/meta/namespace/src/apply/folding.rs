//! Keeps the stripes whose names an entry changes decoded, and writes each once.
//!
//! Invariant: the stored inode of an open stripe is out of date, so nothing reads it. Only the records and steps
//! that are named here leave stripes open, and all others close them first.

use shoal_proto::FileId;

use super::Writer;
use crate::ledger::Charge;
use crate::step::Obstacle;
use crate::{Fact, Inode, Probe, Record, Step, Summary};

const MOST_OPEN: usize = 8;

/// Each with its charge as it is stored.
pub(super) type OpenStripes = Vec<(Inode, Charge)>;

impl Writer<'_> {
    /// `None` if the tree is damaged.
    pub(super) fn open_stripe(&mut self, dir: FileId) -> Option<&mut Inode> {
        if self.opened(dir).is_none() {
            if self.stripes.len() == MOST_OPEN {
                self.close_stripes();
            }
            let inode = self.existing(dir)?;
            let charge = self.charge_of(&inode);
            self.stripes.push((inode, charge));
        }
        self.stripes.iter_mut().map(|(inode, _)| inode).find(|it| it.attr.file == dir)
    }

    pub(super) fn close_stripes(&mut self) {
        while let Some((inode, before)) = self.stripes.pop() {
            self.restate(before, &inode);
        }
    }

    pub(super) fn make_way_for_record(&mut self, record: &Record) {
        if !matches!(record, Record::Change(_) | Record::Readers(_)) {
            self.close_stripes();
        }
    }

    pub(super) fn make_way_for(&mut self, step: &Step) {
        let passes = match step {
            Step::Bind { .. } | Step::Expect(Probe::Node(_) | Probe::Name(..), _) => true,
            Step::Note(_) => true,
            Step::Make(inode) => self.opened(inode.attr.file).is_none(),
            Step::Unlink(file) | Step::Commit { file, .. } => self.opened(*file).is_none(),
            _ => false,
        };
        if !passes {
            self.close_stripes();
        }
    }

    /// [Way must have been made](Self::make_way_for) for the step.
    pub(super) fn check_step(&self, step: &Step) -> Result<(), Obstacle> {
        if let Step::Expect(Probe::Node(dir), fact) = step
            && let Some(stripe) = self.opened(*dir)
        {
            let holds = *fact == Fact::Node(Some(Summary::from(&stripe.attr)));
            return holds.then_some(()).ok_or(Obstacle::Outdated);
        }
        step.check(self.view(), &self.shard.locks)
    }

    fn opened(&self, dir: FileId) -> Option<&Inode> {
        self.stripes.iter().map(|(inode, _)| inode).find(|it| it.attr.file == dir)
    }
}
