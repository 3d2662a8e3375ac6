//! Which followers a leader sends its entries to in a surge. The others rest, and catch up afterwards.
//!
//! A commit needs only a quorum. So a member that has returned rests, and while entries carry file data, so
//! do the followers that the quorum can spare. To Raft they are only slow, so nothing here is needed for safety.

use std::time::Duration;

use shoal_proto::{NodeId, Time};

use super::yielding::ChangeCounter;
use super::{APPENDS_IN_FLIGHT, Consensus, raft_id, timing};
use crate::disk::Entry;
use crate::group::quorum;

/// An entry with fewer changes' worth of data than this is not worth sparing anybody.
const FEWEST_CHANGES: usize = 32;
/// Followers that are so few entries apart are equally quick.
const EVEN_ENTRIES: u64 = 2;

#[derive(Default)]
pub struct Feeding {
    pacer: Pacer,
    /// File data has been logged since the last tick, and until when more is expected.
    has_new_data: bool,
    data_until: Time,
    /// The commit index, and since when entries have waited behind it.
    progress: (u64, Time),
    /// An entry that is not yet committed, and since when.
    awaited: Option<(u64, Time)>,
    /// A commit was late, so until then all are fed.
    hedged_until: Time,
}

/// Why a follower lacks entries through no fault of its own.
#[derive(Clone, Copy)]
pub struct Excuse {
    /// It was expected to have applied so far when it began to rest.
    pub index: u64,
    pub until: Time,
}

impl Feeding {
    /// Notes a new entry. It carries file data if it has `data_bytes` for each of its changes.
    pub fn note(&mut self, entry: &Entry, changes_in: ChangeCounter, data_bytes: usize) {
        let changes = changes_in(&entry.data).max(FEWEST_CHANGES);
        self.has_new_data |= entry.data.len() >= changes * data_bytes;
    }

    /// Whether the log is taking file data.
    fn has_data(&mut self, now: Time) -> bool {
        if std::mem::take(&mut self.has_new_data) {
            self.data_until = now + timing::DATA_LULL;
        }
        now < self.data_until
    }

    /// Whether those who are fed commit promptly.
    fn is_prompt(&mut self, now: Time, committed: u64, last: u64) -> bool {
        if committed == last || committed != self.progress.0 {
            self.progress = (committed, now);
        }
        self.awaited.take_if(|(index, _)| *index <= committed);
        let since = if last > committed { self.awaited.get_or_insert((last, now)).1 } else { now };
        if now - self.progress.1 >= timing::STANDSTILL || now - since >= timing::LATE_COMMIT {
            self.hedged_until = now + timing::LATE_COMMIT;
        }
        now >= self.hedged_until
    }
}

/// When members may rest. A short surge falls wholly within one pause. While one lasts the pauses grow
/// rarer, since the group is short of a copy meanwhile.
#[derive(Default)]
struct Pacer {
    paused_until: Time,
    /// How long the members are served after that.
    respite: Duration,
    /// A surge that begins after this is a new one.
    lasts_until: Time,
}

impl Pacer {
    fn is_paused(&mut self, now: Time, wants_pause: bool) -> bool {
        let pause = timing::REST;
        if wants_pause {
            if now > std::mem::replace(&mut self.lasts_until, now + pause / 3) {
                (self.paused_until, self.respite) = (now + pause, pause / 3);
            } else if now >= self.paused_until + self.respite {
                (self.paused_until, self.respite) =
                    (now + pause, (2 * self.respite).min(4 * pause));
            }
        }
        wants_pause && now < self.paused_until
    }
}

impl Consensus {
    pub(super) fn tick_feeding(&mut self, now: Time) {
        let (committed, last) = (self.raft.raft_log.committed, self.raft.raft_log.last_index());
        let Some(leadership) = &mut self.leadership else { return };
        let has_data = leadership.feeding.has_data(now);
        // Where disks are the limit, a follower that wakes would wait for seconds, and be taken for slow.
        let is_prompt = leadership.feeding.is_prompt(now, committed, last)
            && self.raft.store().delay(now) < timing::LATE_SYNC;
        let is_any_returning =
            leadership.followers.values().any(|it| it.is_returning && it.is_answering(now));
        let wants_pause = (has_data || is_any_returning)
            && self.disk.is_in_surge()
            && self.office().is_some()
            && self.has_quorum_caught_up();
        let spare = if wants_pause && has_data && is_prompt { self.spare(now) } else { Vec::new() };

        let Some(leadership) = &mut self.leadership else { return };
        let is_paused = leadership.feeding.pacer.is_paused(now, wants_pause);
        let expected = leadership.expected();
        for (&node, follower) in &mut leadership.followers {
            let is_spared = is_paused && spare.contains(&node);
            follower.excuse.take_if(|excuse| now >= excuse.until);
            if is_spared {
                let index = follower.excuse.map_or(expected, |excuse| excuse.index);
                follower.excuse = Some(Excuse { index, until: now + timing::EXCUSE });
            }
            let rests = is_spared || is_paused && follower.is_returning;
            let window = if rests { 0 } else { APPENDS_IN_FLIGHT };
            self.raft.adjust_max_inflight_msgs(raft_id(node), window);
            let is_woken = std::mem::replace(&mut follower.is_resting, rests) && !rests;
            if is_woken && self.raft.prs().get(raft_id(node)).is_some() {
                self.raft.send_append(raft_id(node));
            }
        }
    }

    /// The followers that a quorum can do without: those that are stood down or behind, and else the placement's last.
    /// So on even servers each is fed by as many leaders.
    fn spare(&self, now: Time) -> Vec<NodeId> {
        let (Some(leadership), Some(placement)) = (&self.leadership, &self.placement) else {
            return Vec::new();
        };
        let is_filling = leadership.followers.values().any(|it| it.is_short_of_space);
        let voters = &self.applied.membership.voters;
        let is_sound = |node: &NodeId| {
            let follower = leadership.followers.get(node).filter(|_| voters.contains(node));
            follower.is_some_and(|it| it.is_answering(now) && !it.is_returning)
        };
        let mut sound = Vec::from_iter(placement.members.iter().copied().filter(is_sound));
        let committed = self.raft.raft_log.committed;
        let behind = |node| committed.saturating_sub(self.matched(node)).max(EVEN_ENTRIES);
        sound.sort_by_key(|&node| (self.is_stood_down(node), behind(node)));
        let needed = if is_filling { sound.len() } else { quorum(voters.len()) - 1 };
        sound.split_off(needed.min(sound.len()))
    }
}

#[test]
fn pauses_grow_rare_in_a_lasting_surge_and_the_next_surge_gets_a_whole_one() {
    let mut pacer = Pacer::default();
    let mut paused_in = |seconds: std::ops::Range<u64>, is_in_surge| {
        let is_paused =
            |&second: &u64| pacer.is_paused(Time(Duration::from_secs(1 + second)), is_in_surge);
        seconds.filter(is_paused).count()
    };
    assert_eq!(paused_in(0..8, true), 6);
    assert!(paused_in(8..108, true) <= 24);
    assert_eq!(paused_in(108..110, false), 0);
    assert_eq!(paused_in(110..118, true), 6);
}
