//! Whether this server is behind its peers in a burst. It does no I/O.
//!
//! A slow server cannot tell by itself: to its relay every other leader is as late as its own shards. So the
//! other relays tell it, and it takes the word of most of them, since one may only be the last to be served.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::{NodeId, Time};

/// How often a relay repeats that a server is behind.
pub const ACCUSATION_PERIOD: Duration = Duration::from_millis(200);
const LIFETIME: Duration = ACCUSATION_PERIOD.saturating_mul(3);

#[derive(Default)]
pub struct Accusers {
    /// How many other relays there are.
    pub peers: usize,
    heard: BTreeMap<NodeId, Time>,
}

impl Accusers {
    /// Returns whether this makes the server behind.
    pub fn hear(&mut self, now: Time, peer: NodeId) -> bool {
        let was_behind = self.is_behind(now);
        self.heard.insert(peer, now);
        !was_behind && self.is_behind(now)
    }

    /// The share of its peers that have lately accused it.
    pub fn share(&self, now: Time) -> f64 {
        let recent = self.heard.values().filter(|&&heard| now < heard + LIFETIME);
        recent.count() as f64 / self.peers.max(1) as f64
    }

    pub fn is_behind(&self, now: Time) -> bool {
        self.share(now) > 0.5
    }
}

#[test]
fn it_takes_the_recent_word_of_most_peers() {
    let (mut accusers, now) = (Accusers { peers: 4, ..Accusers::default() }, Time::default());
    let news = [1, 1, 2, 3, 4].map(|peer| accusers.hear(now, NodeId(peer)));
    assert_eq!(news, [false, false, false, true, false]);
    assert!(accusers.is_behind(now + ACCUSATION_PERIOD) && !accusers.is_behind(now + LIFETIME));
}
