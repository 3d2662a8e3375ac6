//! Which peers a server suspects, from how long their probes take. No I/O, and no clock.
//!
//! A peer is judged against the others of its role, so load on all alike makes no suspect. It takes
//! seconds to become one and seconds to be cleared, so a link that half works does not flap.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::NodeId;
use shoal_proto::timeouts::CONNECTION_TIMEOUT;

/// No probe is late for taking less. A packet that is lost costs more: TCP waits 200 ms at least.
const LEAST_DELAY: Duration = Duration::from_millis(150);
/// Late is this many times the usual. A probe is also late once its connection is given up.
const SLOW_FACTOR: u32 = 4;
/// A late round makes up for so many prompt ones. So the score rises under 30% loss in one
/// direction, and not if one round in ten is late by chance.
const LATE_WEIGHT: u32 = 6;
/// So many late rounds in a row make a suspect, and so do more that are spread out.
const LATE_ROUNDS: u32 = 6;
/// So many prompt rounds in a row clear one.
const PROMPT_ROUNDS: u32 = 10;

/// Of the peers of one role.
#[derive(Default)]
pub struct Suspicion(BTreeMap<NodeId, Standing>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// The score is a cumulative sum (CUSUM) of the rounds, which never falls below zero.
    Trusted {
        score: u32,
    },
    Suspect {
        prompt_rounds: u32,
    },
}

impl Standing {
    const CLEAR: Self = Self::Trusted { score: 0 };

    fn after(self, is_late: bool) -> Self {
        match (self, is_late) {
            (Self::Trusted { score }, false) => Self::Trusted { score: score.saturating_sub(1) },
            (Self::Trusted { score }, true) if score + LATE_WEIGHT < LATE_ROUNDS * LATE_WEIGHT => {
                Self::Trusted { score: score + LATE_WEIGHT }
            }
            (_, true) => Self::Suspect { prompt_rounds: 0 },
            (Self::Suspect { prompt_rounds }, false) if prompt_rounds + 1 < PROMPT_ROUNDS => {
                Self::Suspect { prompt_rounds: prompt_rounds + 1 }
            }
            (Self::Suspect { .. }, false) => Self::CLEAR,
        }
    }
}

impl Suspicion {
    /// Takes how long each peer's latest probe took, or has taken so far. Others are forgotten.
    pub fn note_round(&mut self, delays: &BTreeMap<NodeId, Duration>) {
        let mut sorted = Vec::from_iter(delays.values().copied());
        sorted.sort_unstable();
        // The lower quartile, since loss on this server's own side delays half of all probes.
        let usual = sorted.get(sorted.len() / 4).copied().unwrap_or_default();
        let limit = (SLOW_FACTOR * usual).clamp(LEAST_DELAY, CONNECTION_TIMEOUT);

        self.0.retain(|peer, _| delays.contains_key(peer));
        for (&peer, &delay) in delays {
            let standing = self.0.entry(peer).or_insert(Standing::CLEAR);
            *standing = standing.after(delay > limit);
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        let suspects = self.0.iter().filter(|(_, it)| matches!(it, Standing::Suspect { .. }));
        suspects.map(|(&peer, _)| peer)
    }

    /// Whether no late round counts against any peer.
    pub fn is_all_clear(&self) -> bool {
        self.0.values().all(|standing| *standing == Standing::CLEAR)
    }

    /// If so, the fault is more likely this server's own.
    pub fn suspects_all(&self) -> bool {
        !self.0.is_empty() && self.suspects().count() == self.0.len()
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
        assert_eq!(play(&mut suspicion, PROMPT_ROUNDS - 1, [1, 1, 1]), [1]);
        assert_eq!(play(&mut suspicion, 1, [1, 200, 1]), [1]);
        assert_eq!(play(&mut suspicion, PROMPT_ROUNDS, [1, 1, 1]), []);
    }

    #[test]
    fn one_late_round_in_three_makes_a_suspect_and_one_in_ten_never_does() {
        for (period, suspects) in [(3, vec![1]), (10, vec![])] {
            let mut suspicion = Suspicion::default();
            for _ in 0..20 {
                play(&mut suspicion, period - 1, [1, 1, 1]);
                play(&mut suspicion, 1, [1, 200, 1]);
            }
            assert_eq!(play(&mut suspicion, 1, [1, 1, 1]), suspects);
        }
    }

    #[test]
    fn load_on_all_alike_makes_no_suspect_but_silence_from_all_does() {
        let mut suspicion = Suspicion::default();
        assert_eq!(play(&mut suspicion, 100, [400, 1500, 900]), []);
        assert_eq!(play(&mut suspicion, LATE_ROUNDS, [5000; 3]), [0, 1, 2]);
        assert!(suspicion.suspects_all());
    }
}
