//! When to give up on having the kernel follow a move.
//!
//! The kernel refuses a move while the old parent is locked, and during any rename between two directories.
//! This mount's calls hold those locks, so refusals count only while no call waits for a shard and none ends.
//! Time is counted in ticks, so a daemon that was paused has lost no patience.

use std::time::Duration;

use shoal_client::Client;
use shoal_proto::timeouts::CALL_TIMEOUT;

/// How often a waiter looks at the client's calls.
pub const TICK: Duration = Duration::from_millis(100);

/// How the client's calls are getting on.
#[derive(Clone, Copy, Default)]
pub struct Headway {
    changes_answered: u64,
    longest_wait: Duration,
}

impl Headway {
    pub fn of(client: &Client) -> Self {
        Self { changes_answered: client.changes_answered(), longest_wait: client.longest_wait() }
    }
}

/// What the call that waits for the move holds in the kernel.
#[derive(Clone, Copy, PartialEq)]
pub enum Holds {
    Nothing,
    /// Perhaps the locks that the move needs, and then the end of other calls is no help. `ESTALE` has it
    /// let go of them and begin anew, so it gives up soon.
    MaybeLocks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Wait,
    /// The kernel keeps refusing, and no call of this mount's explains that.
    Refused,
    /// The call has lasted as long as any may.
    Overdue,
}

pub struct Patience {
    holds: Holds,
    changes_answered: u64,
    waited: Duration,
    /// The part of `waited` since the last progress in which no call waited for a shard.
    in_vain: Duration,
}

impl Patience {
    pub fn new(holds: Holds, Headway { changes_answered, .. }: Headway) -> Self {
        Self { holds, changes_answered, waited: Duration::ZERO, in_vain: Duration::ZERO }
    }

    /// After each [`TICK`] in which the move was not made.
    pub fn tick(&mut self, headway: Headway) -> Verdict {
        self.waited += TICK;
        if self.holds == Holds::Nothing && headway.changes_answered != self.changes_answered {
            (self.changes_answered, self.in_vain) = (headway.changes_answered, Duration::ZERO);
        } else if headway.longest_wait < TICK {
            self.in_vain += TICK;
        }
        let limit = Duration::from_secs(if self.holds == Holds::Nothing { 10 } else { 1 });
        if self.in_vain >= limit {
            Verdict::Refused
        } else if self.waited >= CALL_TIMEOUT {
            Verdict::Overdue
        } else {
            Verdict::Wait
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tick at which the wait ends, and how, given what the client's calls do at each.
    fn end(holds: Holds, headway: impl Fn(u32) -> Headway) -> (u32, Verdict) {
        let mut patience = Patience::new(holds, Headway::default());
        let mut verdicts = (1..).map(|tick| (tick, patience.tick(headway(tick))));
        verdicts.find(|(_, verdict)| *verdict != Verdict::Wait).unwrap()
    }

    fn shard_away_for(ticks: u32) -> impl Fn(u32) -> Headway {
        move |tick| Headway {
            longest_wait: if tick <= ticks { TICK * tick } else { Duration::ZERO },
            ..Headway::default()
        }
    }

    fn queue_passing_for(ticks: u32) -> impl Fn(u32) -> Headway {
        move |tick| Headway { changes_answered: (tick.min(ticks) / 5).into(), ..Headway::default() }
    }

    #[test]
    fn a_kernel_that_refuses_beside_an_idle_client_is_given_up() {
        assert_eq!(end(Holds::Nothing, |_| Headway::default()), (100, Verdict::Refused));
    }

    #[test]
    fn a_wait_for_a_shard_is_no_refusal() {
        assert_eq!(end(Holds::Nothing, shard_away_for(130)), (230, Verdict::Refused));
        assert_eq!(end(Holds::MaybeLocks, shard_away_for(130)), (140, Verdict::Refused));
    }

    #[test]
    fn a_queue_that_passes_is_waited_for_unless_the_waiter_may_hold_its_lock() {
        assert_eq!(end(Holds::Nothing, queue_passing_for(400)), (500, Verdict::Refused));
        assert_eq!(end(Holds::MaybeLocks, queue_passing_for(400)), (10, Verdict::Refused));
    }

    #[test]
    fn an_endless_wait_times_out_like_any_call() {
        assert_eq!(end(Holds::Nothing, shard_away_for(u32::MAX)), (1200, Verdict::Overdue));
        assert_eq!(end(Holds::Nothing, queue_passing_for(u32::MAX)), (1200, Verdict::Overdue));
    }
}
