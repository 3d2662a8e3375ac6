//! Which peers a server suspects, from how long their probes take and from the waits that they
//! report. No I/O, and no clock.
//!
//! A peer is judged against the others of its role, so load on all alike makes no suspect. It takes
//! seconds to become one and seconds to be cleared, so a link that half works does not flap.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::NodeId;
use shoal_proto::manager::{Resource, Symptom};
use shoal_proto::timeouts::CONNECTION_TIMEOUT;

/// No probe is late for taking less. A packet that is lost costs more: TCP waits 200 ms at least.
const LEAST_DELAY: Duration = Duration::from_millis(150);
/// No resource is slow for holding work up less.
const LEAST_WAIT: Duration = Duration::from_millis(500);
/// Late or slow is this many times the usual. A probe is also late once its connection is given up.
const SLOW_FACTOR: u32 = 4;
/// A late round makes up for so many prompt ones. So the score rises under 30% loss in one
/// direction, and not if one round in ten is late by chance.
const LATE_WEIGHT: u32 = 6;
/// So many late rounds in a row make a suspect, and so do more that are spread out.
const LATE_ROUNDS: u32 = 6;
/// So many prompt rounds in a row clear one.
const PROMPT_ROUNDS: u32 = 10;

/// How long a server's work has lately waited for each [`Resource`].
pub type Waits = [Duration; Resource::ALL.len()];

/// What is known of a peer at the end of a round.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// How long its latest probe took, or has taken so far.
    pub delay: Duration,
    /// From its latest answer.
    pub waits: Waits,
}

/// Of the peers of one role.
#[derive(Default)]
pub struct Suspicion(BTreeMap<NodeId, Standing>);

#[derive(Clone, Copy)]
enum Standing {
    /// The score is a cumulative sum (CUSUM) of the rounds, which never falls below zero.
    Trusted {
        score: u32,
    },
    Suspect {
        symptom: Symptom,
        prompt_rounds: u32,
    },
}

impl Standing {
    const CLEAR: Self = Self::Trusted { score: 0 };

    /// After a round that was late if it has a symptom.
    fn after(self, round: Option<Symptom>) -> Self {
        match (self, round) {
            (Self::Trusted { score }, None) => Self::Trusted { score: score.saturating_sub(1) },
            (Self::Trusted { score }, Some(_))
                if score + LATE_WEIGHT < LATE_ROUNDS * LATE_WEIGHT =>
            {
                Self::Trusted { score: score + LATE_WEIGHT }
            }
            // Whatever is slow makes probes late too, so they tell nothing new.
            (Self::Suspect { symptom, .. }, Some(Symptom::LateProbes)) | (_, Some(symptom)) => {
                Self::Suspect { symptom, prompt_rounds: 0 }
            }
            (Self::Suspect { symptom, prompt_rounds }, None)
                if prompt_rounds + 1 < PROMPT_ROUNDS =>
            {
                Self::Suspect { symptom, prompt_rounds: prompt_rounds + 1 }
            }
            (Self::Suspect { .. }, None) => Self::CLEAR,
        }
    }
}

impl Suspicion {
    /// Peers without a reading are forgotten. Waits are judged only by a server that does the same
    /// work, and gives its `own`.
    pub fn note_round(&mut self, readings: &BTreeMap<NodeId, Reading>, own: Option<Waits>) {
        let delays = sorted(readings.values().map(|it| it.delay));
        // The lower quartile, since loss on this server's own side delays half of all probes.
        let usual = delays.get(delays.len() / 4).copied().unwrap_or_default();
        let delay_limit = (SLOW_FACTOR * usual).clamp(LEAST_DELAY, CONNECTION_TIMEOUT);
        let wait_limits = Resource::ALL.map(|resource| {
            let all = readings.values().map(|it| it.waits).chain([own?]);
            let waits = sorted(all.map(|waits| waits[resource as usize]));
            Some((SLOW_FACTOR * waits[waits.len() / 2]).max(LEAST_WAIT))
        });

        self.0.retain(|peer, _| readings.contains_key(peer));
        for (&peer, Reading { delay, waits }) in readings {
            let is_slow = |&it: &Resource| {
                wait_limits[it as usize].is_some_and(|limit| waits[it as usize] > limit)
            };
            let slow = Resource::ALL.into_iter().find(is_slow).map(Symptom::Slow);
            let standing = self.0.entry(peer).or_insert(Standing::CLEAR);
            *standing =
                standing.after(slow.or((*delay > delay_limit).then_some(Symptom::LateProbes)));
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = (NodeId, Symptom)> {
        self.0.iter().filter_map(|(&peer, standing)| match standing {
            Standing::Suspect { symptom, .. } => Some((peer, *symptom)),
            Standing::Trusted { .. } => None,
        })
    }

    /// If so, the fault is more likely this server's own.
    pub fn suspects_all(&self) -> bool {
        !self.0.is_empty() && self.suspects().count() == self.0.len()
    }
}

fn sorted(spans: impl Iterator<Item = Duration>) -> Vec<Duration> {
    let mut spans = Vec::from_iter(spans);
    spans.sort_unstable();
    spans
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays so many rounds with these delays in milliseconds, and returns who is then suspected.
    fn play(suspicion: &mut Suspicion, rounds: u32, delays: [u64; 3]) -> Vec<u32> {
        let reading = |delay| Reading { delay: Duration::from_millis(delay), ..Reading::default() };
        let readings = (0..).map(NodeId).zip(delays.map(reading)).collect();
        (0..rounds).for_each(|_| suspicion.note_round(&readings, None));
        suspicion.suspects().map(|(peer, _)| peer.0).collect()
    }

    /// Who is suspected once this server, which is first, and its peers have long had these waits.
    fn judge(waits: &[[u64; 3]]) -> Vec<(u32, Symptom)> {
        let mut waits = waits.iter().map(|it| it.map(Duration::from_millis));
        let (own, mut suspicion) = (waits.next(), Suspicion::default());
        let peers = waits.map(|waits| Reading { waits, ..Reading::default() });
        let readings = (1..).map(NodeId).zip(peers).collect();
        (0..100).for_each(|_| suspicion.note_round(&readings, own));
        suspicion.suspects().map(|(peer, symptom)| (peer.0, symptom)).collect()
    }

    #[test]
    fn a_peer_that_waits_far_longer_than_most_is_suspected_for_the_first_cause() {
        let [cpu, disk, link] = Resource::ALL.map(Symptom::Slow);
        assert_eq!(judge(&[[0; 3], [0; 3], [900; 3]]), [(2, cpu)]);
        assert_eq!(judge(&[[0; 3], [0, 900, 2000], [0; 3]]), [(1, disk)]);
        assert_eq!(judge(&[[0, 800, 0], [0, 900, 2000], [0, 700, 0]]), [(1, link)]);
    }

    #[test]
    fn waits_that_are_short_or_that_half_of_all_have_make_no_suspect() {
        assert_eq!(judge(&[[0; 3], [0; 3], [500; 3]]), []);
        assert_eq!(judge(&[[3000; 3], [0; 3], [9000; 3]]), []);
        assert_eq!(judge(&[[0; 3], [0; 3], [900; 3], [3000; 3]]), []);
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
