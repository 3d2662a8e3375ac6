//! In a burst a leader holds its entries back from a follower whose server is short of CPU.
//!
//! The other two are a majority without it. But that server also leads groups, and the slowest of
//! those sets the time of a checkpoint. To Raft this is only a slow link, so nothing here is needed
//! for safety.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::{NodeId, Time};

use super::timing;

/// A follower's server is short of CPU if its echoes take twice as long as the other's, and this.
const MARGIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Sparing {
    pub follower: Option<NodeId>,
    echoes: BTreeMap<NodeId, Echoes>,
    /// The commit index, and since when entries beyond it have waited.
    headway: (u64, Time),
    barred_until: Time,
}

#[derive(Clone, Copy, Default)]
struct Echoes {
    /// A running mean.
    delay: Duration,
    last: Time,
}

impl Sparing {
    pub fn note_echo(&mut self, now: Time, follower: NodeId, sent: Time) {
        let echoes = self.echoes.entry(follower).or_default();
        *echoes = Echoes { delay: (echoes.delay * 3 + (now - sent)) / 4, last: now };
    }

    /// If the other follower fails or its disk stalls, the spared one is needed at once.
    pub fn note_commit(&mut self, now: Time, committed: u64, last: u64) {
        if committed != self.headway.0 || committed == last {
            self.headway = (committed, now);
        } else if self.follower.is_some() && now - self.headway.1 >= timing::HOLDUP {
            self.barred_until = now + timing::RELIANCE;
        }
    }

    /// Chooses between two followers. `could_spare` says whether the logs allow the first to wait,
    /// and the second to carry on alone.
    pub fn choose(
        &mut self,
        now: Time,
        mut followers: [NodeId; 2],
        could_spare: impl Fn(NodeId, NodeId) -> bool,
    ) {
        followers.sort_by_key(|follower| self.delay(now, *follower));
        let [quick, slow] = followers;
        // Being spared makes it quicker, which is no reason to stop.
        let is_slow = self.follower == Some(slow)
            || self.delay(now, slow) > self.delay(now, quick) * 2 + MARGIN;
        let is_spared = is_slow && now >= self.barred_until && could_spare(slow, quick);
        self.follower = is_spared.then_some(slow);
    }

    fn delay(&self, now: Time, follower: NodeId) -> Duration {
        let Echoes { delay, last } = self.echoes.get(&follower).copied().unwrap_or_default();
        delay.max(now - (last + timing::HEARTBEAT * 2))
    }
}
