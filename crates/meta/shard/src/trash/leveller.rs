//! Decides, on the quota master, whose kept files give way while a disk is full.
//!
//! A shard cannot decide that by itself, since the user who keeps most there may keep little in all.
//!
//! Invariant: the same ceiling holds for every user, and a user who keeps no more than that loses nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::timeouts::{TRASH_PERIOD, fit, scale};
use shoal_proto::{HashMap, ShardId, Time};

use super::{FAIR_TIME, SWEEP_TIME};

/// How long the room that one cut frees may take to show, before the next cut goes deeper.
const CUT_TIME: Duration = scale(SWEEP_TIME, 1, 2);
/// The seventh cut in a row halves the ceiling 64 times, and so leaves nothing.
const _: () = assert!(fit(&[scale(CUT_TIME, 7, 1)], FAIR_TIME));

/// A lower ceiling is not worth a writer's wait for further cuts, so it counts as zero.
const LOWEST_CEILING: u64 = 256 << 10;

/// Bytes of kept files on one shard, by their owner.
pub type KeptBytes = Vec<(u32, u64)>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptReport {
    pub bytes: KeptBytes,
    /// Files of the last cut still take room, because a client has yet to say whether it has them open.
    pub is_cutting: bool,
}

#[derive(Default)]
pub struct Leveller {
    polled_at: Option<Time>,
    reports: BTreeMap<ShardId, KeptReport>,
    /// From then on, shards that have not reported are passed over.
    reports_due: Time,
    /// The most that the last cut has left to a user, on all shards together.
    ceiling: u64,
    /// How many times the last cut has halved what the largest keeper had.
    halvings: u32,
    next_cut: Time,
}

impl Leveller {
    /// A shard says that a disk is full. Returns whether to ask all shards for a report.
    pub fn on_full_disk(&mut self, now: Time) -> bool {
        match self.polled_at {
            Some(at) if now < at + TRASH_PERIOD => return false,
            Some(at) if now < at + CUT_TIME => {}
            _ => *self = Self::default(),
        }
        self.polled_at = Some(now);
        true
    }

    /// Returns what the users who are to lose files may keep on each shard.
    pub fn on_report(
        &mut self,
        now: Time,
        shards: u16,
        from: ShardId,
        report: KeptReport,
    ) -> Vec<(ShardId, KeptBytes)> {
        if self.reports.is_empty() {
            self.reports_due = now + CUT_TIME;
        }
        if report.is_cutting {
            self.next_cut = now + CUT_TIME;
        }
        self.reports.insert(from, report);
        if self.reports.len() < shards.into() && now < self.reports_due {
            return Vec::new();
        }
        let (reports, mut totals) = (std::mem::take(&mut self.reports), HashMap::default());
        for &(uid, bytes) in reports.values().flat_map(|it| &it.bytes) {
            let total: &mut u64 = totals.entry(uid).or_default();
            *total = total.saturating_add(bytes);
        }
        let largest = totals.values().copied().max();
        let Some(ceiling) = largest.and_then(|it| self.cut(now, it)) else { return Vec::new() };
        let share = |(uid, bytes): (u32, u64)| {
            let total = Some(totals[&uid]).filter(|it| *it > ceiling)?;
            Some((uid, (u128::from(bytes) * u128::from(ceiling) / u128::from(total)) as u64))
        };
        let shares = |report: KeptReport| report.bytes.into_iter().filter_map(share).collect();
        reports.into_iter().map(|(shard, report)| (shard, shares(report))).collect()
    }

    /// The ceiling to cut to, if a cut is due. It sinks only if new deletions cannot be what keeps the disks full.
    fn cut(&mut self, now: Time, largest: u64) -> Option<u64> {
        if largest > self.ceiling.saturating_add(self.ceiling / 2) {
            (self.halvings, self.ceiling) = (1, self.ceiling.max(largest / 2));
        } else if now >= self.next_cut {
            self.halvings = u64::BITS.min(2 * self.halvings);
            self.ceiling = largest.unbounded_shr(self.halvings);
        } else {
            return None;
        }
        self.next_cut = now + CUT_TIME;
        Some(if self.ceiling < LOWEST_CEILING { 0 } else { self.ceiling })
    }
}
