//! Which peers a server suspects, from how long their probes take. No I/O, and no clock.
//!
//! A peer is judged against the others of its role, so load on all alike makes no suspect. It takes
//! seconds to become one and seconds to be cleared, so a link that half works does not flap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_proto::NodeId;
use shoal_rpc::PATIENCE;

/// No probe is late for taking less. A packet that is lost costs more: TCP waits 200 ms at least.
const LEAST_DELAY: Duration = Duration::from_millis(150);
/// A probe is late if it takes this many times the usual, or as long as a connection is given.
const SLOW_FACTOR: u32 = 4;
/// How many rounds are remembered. A suspect is cleared once none of them was late.
const WINDOW: u32 = 10;
/// How many of them must be late to make a suspect.
const LATE_ROUNDS: u32 = 6;

/// Of the peers of one role.
#[derive(Default)]
pub struct Suspicion {
    /// A bit for each remembered round, set if it was late.
    rounds: BTreeMap<NodeId, u16>,
    suspects: BTreeSet<NodeId>,
}

impl Suspicion {
    /// Takes how long each peer's latest probe took, or has taken so far. Other peers are forgotten.
    pub fn note_round(&mut self, delays: &BTreeMap<NodeId, Duration>) {
        let mut sorted: Vec<_> = delays.values().copied().collect();
        sorted.sort_unstable();
        // The lower quartile, since loss on this server's own side delays half of all probes.
        let usual = sorted.get(sorted.len() / 4).copied().unwrap_or_default();
        let limit = (SLOW_FACTOR * usual).clamp(LEAST_DELAY, PATIENCE);

        self.rounds.retain(|peer, _| delays.contains_key(peer));
        for (&peer, &delay) in delays {
            let rounds = self.rounds.entry(peer).or_default();
            *rounds = (*rounds << 1 | u16::from(delay > limit)) % (1 << WINDOW);
            if rounds.count_ones() >= LATE_ROUNDS {
                self.suspects.insert(peer);
            }
        }
        self.suspects.retain(|peer| self.rounds.get(peer).is_some_and(|rounds| *rounds != 0));
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.iter().copied()
    }

    /// If so, the fault is more likely this server's own.
    pub fn suspects_all(&self) -> bool {
        !self.suspects.is_empty() && self.suspects.len() == self.rounds.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays so many rounds with these delays in milliseconds, and returns who is then suspected.
    fn play(suspicion: &mut Suspicion, rounds: u32, delays: [u64; 3]) -> Vec<u32> {
        let delays = (0..).map(NodeId).zip(delays.map(Duration::from_millis)).collect();
        (0..rounds).for_each(|_| suspicion.note_round(&delays));
        suspicion.suspects().map(|peer| peer.0).collect()
    }

    #[test]
    fn a_peer_that_stays_behind_the_others_is_suspected_until_it_has_long_kept_up() {
        let mut suspicion = Suspicion::default();
        assert_eq!(play(&mut suspicion, LATE_ROUNDS - 1, [1, 200, 1]), []);
        assert_eq!(play(&mut suspicion, 1, [1, 200, 1]), [1]);
        assert_eq!(play(&mut suspicion, WINDOW - 1, [1, 1, 1]), [1]);
        assert_eq!(play(&mut suspicion, 1, [1, 200, 1]), [1]);
        assert_eq!(play(&mut suspicion, WINDOW, [1, 1, 1]), []);
    }

    #[test]
    fn load_on_all_alike_makes_no_suspect_but_silence_from_all_does() {
        let mut suspicion = Suspicion::default();
        assert_eq!(play(&mut suspicion, 100, [400, 1500, 900]), []);
        assert_eq!(play(&mut suspicion, LATE_ROUNDS, [5000; 3]), [0, 1, 2]);
        assert!(suspicion.suspects_all());
    }
}
