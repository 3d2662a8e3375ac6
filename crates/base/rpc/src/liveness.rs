//! Telling a dead peer from a slow one, without a packet while all is well.
//!
//! The dialer judges. It is *concerned* while it has sent something since it last heard anything,
//! or expects a reply. The acceptor sees to it that a concerned dialer hears from it, however long
//! the real answer takes, and even while it is too busy to read.
//!
//! A session has other servers to turn to. Its dialer is *watchful*: it ticks twice as often, and
//! tells of its doubt long before it gives up.
//!
//! Time is counted in ticks that each start when the last was handled. A node that was itself
//! paused or starved so sees one tick, and does not blame its peers for all the time that passed.

use std::time::Duration;

use shoal_proto::timeouts::{CONNECTION_TIMEOUT, scale};

pub(crate) const TICK: Duration = scale(CONNECTION_TIMEOUT, 1, 6);
/// The silence after which either end breaks it.
const QUIET_TICKS: u32 = 2;
/// How long a sender may stop in the middle of a large frame, which ties up shared memory.
const STALL_TICKS: u32 = 30;

const WATCHFUL_TICK: Duration = scale(TICK, 1, 2);
/// A watchful dialer pings after so many silent ticks. It is in doubt so many later, and again as often.
const PING_TICKS: u32 = 3;
const DOUBT_TICKS: u32 = 2;

fn ticks(span: Duration, tick: Duration) -> u32 {
    span.div_duration_f32(tick).round() as u32
}

/// A timeout, counted in ticks.
pub(crate) async fn within<T>(
    span: Duration,
    mut work: impl Future<Output = T> + Unpin,
) -> Option<T> {
    for _ in 0..ticks(span, TICK) {
        if let Ok(done) = tokio::time::timeout(TICK, &mut work).await {
            return Some(done);
        }
    }
    None
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    Ping,
    ShowLife,
    Doubt,
    Dead,
}

/// What the connection is doing at a tick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Activity {
    pub is_expecting: bool,
    /// Not reading, so deaf to pings.
    pub is_blocked: bool,
    pub holds_memory: bool,
}

pub(crate) enum Liveness {
    Dialer { patience: Duration, unheard: u32, has_spoken: bool, is_watchful: bool },
    Acceptor { unheard: u32, unanswered: Option<u32> },
}

impl Liveness {
    pub fn dialer(patience: Duration, is_watchful: bool) -> Self {
        Self::Dialer { patience, unheard: 0, has_spoken: false, is_watchful }
    }

    pub fn period(&self) -> Duration {
        if let Self::Dialer { is_watchful: true, .. } = self { WATCHFUL_TICK } else { TICK }
    }

    pub fn is_in_doubt(&self) -> bool {
        matches!(*self, Self::Dialer { is_watchful: true, unheard, .. } if unheard >= PING_TICKS + DOUBT_TICKS)
    }

    pub fn acceptor() -> Self {
        Self::Acceptor { unheard: 0, unanswered: None }
    }

    pub fn set_patience(&mut self, span: Duration) {
        if let Self::Dialer { patience, .. } = self {
            *patience = span;
        }
    }

    pub fn heard(&mut self) {
        match self {
            Self::Dialer { unheard, has_spoken, .. } => (*unheard, *has_spoken) = (0, false),
            Self::Acceptor { unheard, unanswered } => {
                *unheard = 0;
                unanswered.get_or_insert(0);
            }
        }
    }

    pub fn spoke(&mut self) {
        match self {
            Self::Dialer { has_spoken, .. } => *has_spoken = true,
            Self::Acceptor { unanswered, .. } => *unanswered = None,
        }
    }

    pub fn needs_ticks(&self, activity: Activity) -> bool {
        match self {
            Self::Dialer { has_spoken, .. } => *has_spoken || activity.is_expecting,
            Self::Acceptor { unanswered, .. } => {
                unanswered.is_some() || activity.is_blocked || activity.holds_memory
            }
        }
    }

    pub fn tick(&mut self, activity: Activity) -> Verdict {
        if !self.needs_ticks(activity) {
            return Verdict::Wait;
        }
        let period = self.period();
        match self {
            Self::Dialer { patience, unheard, has_spoken, is_watchful } => {
                *unheard += 1;
                match *unheard {
                    silent if silent >= ticks(*patience, period) => Verdict::Dead,
                    QUIET_TICKS.. if !*is_watchful && !*has_spoken => Verdict::Ping,
                    PING_TICKS if *is_watchful => Verdict::Ping,
                    PING_TICKS..
                        if *is_watchful && (*unheard - PING_TICKS).is_multiple_of(DOUBT_TICKS) =>
                    {
                        Verdict::Doubt
                    }
                    _ => Verdict::Wait,
                }
            }
            Self::Acceptor { unheard, unanswered } => {
                *unheard = if activity.holds_memory { *unheard + 1 } else { 0 };
                *unanswered =
                    unanswered.or(activity.is_blocked.then_some(0)).map(|ticks| ticks + 1);
                match *unanswered {
                    _ if *unheard >= STALL_TICKS => Verdict::Dead,
                    Some(QUIET_TICKS..) => Verdict::ShowLife,
                    _ => Verdict::Wait,
                }
            }
        }
    }
}
