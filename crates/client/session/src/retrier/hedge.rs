//! Sends a silent server's calls through another, long before its connection is given up (hedging).
//!
//! The silent one stays connected, so whichever answer comes first counts. A session changes its relay
//! only once another server has gone through a whole handshake while the relay said nothing. If all
//! servers are only busy, the relay's answer to the ping comes first, and nothing is sent twice.

use std::time::Duration;

use shoal_proto::{NodeId, Time, mark};

use super::{Retrier, Wires};
use crate::routes;

/// How many servers are dialled at a time. The first may have died with the relay, in its rack.
const MOST_DIALS: usize = 3;

impl<W: Wires> Retrier<W> {
    /// Repeated while the doubt lasts.
    pub fn set_doubt(&mut self, now: Time, server: NodeId, is_in_doubt: bool) {
        let Some(link) = self.links.get_mut(server) else { return };
        link.is_in_doubt = is_in_doubt;
        self.avoid_doubt(now);
        if server == self.links.relay && self.wants_another_relay(now) {
            self.dial_a_spare(now);
        }
    }

    /// Leaves a relay that is in doubt if another server is connected, and takes calls off all that are in doubt.
    pub(super) fn avoid_doubt(&mut self, now: Time) {
        let is_usable = |server: &NodeId| self.links.is_sound(*server) && self.map.is_fit(*server);
        let spare = self.links.iter().map(|link| link.node).filter(is_usable).last();
        if let Some(spare) = spare.filter(|_| self.wants_another_relay(now)) {
            mark!("a session left a relay that was in doubt");
            self.links.note_relay_lost(now, false);
            self.adopt_relay(now, spare, Duration::ZERO);
        }
        if self.links.is_sound(self.links.relay) {
            let stranded =
                self.calls.select(|call| call.via.is_some_and(|via| self.links.is_in_doubt(via)));
            stranded.into_iter().for_each(|seq| self.send_again(now, seq));
        }
    }

    fn wants_another_relay(&self, now: Time) -> bool {
        self.links.is_in_doubt(self.links.relay) && self.links.may_move_again(now)
    }

    fn dial_a_spare(&mut self, now: Time) {
        let is_new = |server| self.links.iter().all(|link| link.node != server);
        let unlinked =
            routes::relays(&self.map).filter(|&(server, is_fit)| is_fit && is_new(server));
        if self.links.iter().filter(|link| !link.is_up).count() < MOST_DIALS
            && let Some((spare, _)) = self.chance.choice(Vec::from_iter(unlinked))
        {
            self.connect(now, spare, Duration::ZERO);
        }
    }
}
