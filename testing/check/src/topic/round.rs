//! A load that moves on to a new subject every few seconds. So a dead client, whose files stay
//! locked until its eviction, holds up only the threads that shared its last subject.

use std::time::Duration;

use super::Topic;
use crate::actor::Player;

/// The signal that a round's owner has made its subject.
pub const MADE: &str = "made";
/// How often a thread looks for a signal.
pub const GLANCE: Duration = Duration::from_millis(5);

/// The rounds of one topic. In each era every actor owns one subject.
pub struct Rounds {
    pub topic: Topic,
    pub life: Duration,
}

pub struct Round {
    pub subject: String,
    /// True for one owner in each era. A heavy load is played only then.
    pub has_the_floor: bool,
    era: u64,
    life: Duration,
}

impl Rounds {
    /// Plays on the actor's own subject in each era. `play` gives a round up by returning `None`.
    pub fn own(&self, player: &mut Player, play: impl FnMut(&mut Player, &Round) -> Option<()>) {
        self.each(player, 0, play);
    }

    /// Plays on the subject of the actor so many `seats` on, once that actor has signalled [`MADE`].
    pub fn join(
        &self,
        player: &mut Player,
        seats: u32,
        mut play: impl FnMut(&mut Player, &Round) -> Option<()>,
    ) {
        self.each(player, seats, |player, round| {
            round.await_signal(player, MADE)?;
            play(player, round)
        });
    }

    fn each(
        &self,
        player: &mut Player,
        seats: u32,
        mut play: impl FnMut(&mut Player, &Round) -> Option<()>,
    ) {
        let (life, company) = (self.life, player.actor.company);
        let owner = (player.actor.number + seats) % company;
        // An actor that was killed and is back must not play the same round twice.
        let mut played = player.era(life);
        while player.tick(GLANCE) {
            let era = player.era(life);
            if std::mem::replace(&mut played, era) != era {
                let subject = format!("{}/{owner}-{era}", self.topic.directory());
                let has_the_floor = era % u64::from(company) == u64::from(owner);
                play(player, &Round { subject, has_the_floor, era, life });
            }
        }
    }
}

impl Round {
    /// As [`Player::tick`], but false also once the round is over.
    pub fn tick(&self, player: &Player, period: Duration) -> bool {
        player.tick(period) && player.era(self.life) == self.era
    }

    pub fn signal(&self, player: &Player, event: &str) {
        player.actor.signals.give(&self.subject, event);
    }

    pub fn is_signalled(&self, player: &Player, event: &str) -> bool {
        player.actor.signals.is_given(&self.subject, event)
    }

    /// `None` if the round ends first.
    pub fn await_signal(&self, player: &Player, event: &str) -> Option<()> {
        while !self.is_signalled(player, event) {
            self.tick(player, GLANCE).then_some(())?;
        }
        Some(())
    }
}
