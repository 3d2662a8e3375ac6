//! Telling a dead peer from a slow one, without a packet while all is well.
//!
//! The dialer judges. It is *concerned* while it has sent something since it last heard anything,
//! or expects a reply. The acceptor sees to it that a concerned dialer hears from it, however long
//! the real answer takes, and even while it is too busy to read.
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

fn ticks(span: Duration) -> u32 {
    span.div_duration_f32(TICK).round() as u32
}

/// A timeout, counted in ticks.
pub(crate) async fn within<T>(
    span: Duration,
    mut work: impl Future<Output = T> + Unpin,
) -> Option<T> {
    for _ in 0..ticks(span) {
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
    Dialer { patience: u32, unheard: u32, has_spoken: bool },
    Acceptor { unheard: u32, unanswered: Option<u32> },
}

impl Liveness {
    pub fn dialer(patience: Duration) -> Self {
        Self::Dialer { patience: ticks(patience), unheard: 0, has_spoken: false }
    }

    pub fn acceptor() -> Self {
        Self::Acceptor { unheard: 0, unanswered: None }
    }

    pub fn set_patience(&mut self, span: Duration) {
        if let Self::Dialer { patience, .. } = self {
            *patience = ticks(span);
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
        match self {
            Self::Dialer { patience, unheard, has_spoken } => {
                *unheard += 1;
                match *unheard {
                    ticks if ticks >= *patience => Verdict::Dead,
                    ticks if ticks >= QUIET_TICKS && !*has_spoken => Verdict::Ping,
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
