//! The connections that a session has to metadata servers, and which of them is its relay.

use std::time::Duration;

use shoal_proto::timeouts::{CONNECTION_TIMEOUT, RESEND_PERIOD};
use shoal_proto::{NodeId, Time};
use smallvec::SmallVec;

/// The pause before dialling after a loss, and how often it doubles while losses go on.
const REDIAL: (Duration, u32) = (Duration::from_millis(10), 7);
/// A relay that has served for this long wipes out the memory of earlier losses.
pub const SETTLED: Duration = Duration::from_secs(10);
/// How many relays a session gives up of its own accord before it lets one settle.
const QUICK_MOVES: u32 = 3;
/// Longer than any lease, so that no recall is still to come over a connection this idle.
const IDLE: Duration = Duration::from_secs(10);
/// A session that has not used its relay for this long is between two bursts.
const LULL: Duration = Duration::from_secs(1);

pub struct Link {
    pub node: NodeId,
    pub is_up: bool,
    /// Its server has fallen silent, but is not yet given up. It is sent no calls if another can take them.
    pub is_in_doubt: bool,
    /// How many calls wait for an answer over it.
    pub waiting: u32,
    pub last_used: Time,
    /// When its server last showed that it hears us, and since when it has been asked to.
    pub answered: Time,
    pub challenged: Option<Time>,
    /// About the longest that its server has lately taken over a lookup.
    lookup_time: Duration,
}

impl Link {
    pub fn note_lookup(&mut self, took: Duration) {
        self.lookup_time = took.max(self.lookup_time * 3 / 4);
    }

    /// How long a datagram's answer may take. A server that is behind must not be asked everything twice.
    pub fn datagram_patience(&self) -> Duration {
        (self.lookup_time * 4).clamp(RESEND_PERIOD, CONNECTION_TIMEOUT)
    }

    pub fn is_idle(&self, now: Time) -> bool {
        self.waiting == 0 && now - self.last_used >= IDLE
    }
}

/// Invariant: the relay is among the links.
pub struct Links {
    pub relay: NodeId,
    pub relay_since: Time,
    /// It left its last relay on that one's word, and not for its silence.
    pub was_sent_away: bool,
    /// Relays lost in quick succession, and those of them that fell silent.
    losses: u32,
    silences: u32,
    all: SmallVec<[Link; 1]>,
}

impl Links {
    pub fn new(now: Time, relay: NodeId) -> Self {
        let mut links = Self {
            relay,
            relay_since: now,
            was_sent_away: false,
            losses: 0,
            silences: 0,
            all: SmallVec::new(),
        };
        links.add(now, relay);
        links
    }

    pub fn iter(&self) -> impl Iterator<Item = &Link> {
        self.all.iter()
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut Link> {
        self.all.iter_mut().find(|link| link.node == node)
    }

    pub fn is_sound(&self, node: NodeId) -> bool {
        self.iter().any(|link| link.node == node && link.is_up && !link.is_in_doubt)
    }

    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.iter().any(|link| link.node == node && link.is_in_doubt)
    }

    /// Returns whether it is new.
    pub fn add(&mut self, now: Time, node: NodeId) -> bool {
        let is_new = self.get_mut(node).is_none();
        if is_new {
            let (last_used, answered) = (now, now);
            self.all.push(Link {
                node,
                is_up: false,
                is_in_doubt: false,
                waiting: 0,
                last_used,
                answered,
                challenged: None,
                lookup_time: Duration::ZERO,
            });
        }
        is_new
    }

    pub fn remove(&mut self, node: NodeId) {
        self.all.retain(|link| link.node != node);
    }

    pub fn has_settled(&self, now: Time) -> bool {
        now - self.relay_since >= SETTLED
    }

    /// Whether going back to the rightful relay would disturb nothing. One that fell silent may do so again.
    pub fn may_return(&self, now: Time) -> bool {
        let rest = if self.was_sent_away { LULL } else { IDLE };
        self.iter().any(|it| it.node == self.relay && it.waiting == 0 && now - it.last_used >= rest)
    }

    pub fn may_move_again(&self, now: Time) -> bool {
        self.has_settled(now) || self.losses < QUICK_MOVES
    }

    /// Returns how long to wait before dialling the next.
    pub fn note_relay_lost(&mut self, now: Time, fell_silent: bool) -> Duration {
        if self.has_settled(now) {
            (self.losses, self.silences) = (0, 0);
        }
        self.silences += u32::from(fell_silent);
        self.losses += 1;
        self.was_sent_away = false;
        REDIAL.0 * (1 << (self.losses - 1).min(REDIAL.1))
    }

    /// Whether so many have been lost in a row that the next will hardly answer either.
    pub fn finds_no_relay(&self) -> bool {
        self.losses > REDIAL.1
    }

    /// When one relay after another falls silent they are more likely swamped than dead, and every
    /// move would swamp them further.
    pub fn patience(&self) -> Duration {
        CONNECTION_TIMEOUT * self.silences.clamp(1, 4)
    }
}
