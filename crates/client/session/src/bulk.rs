//! File data that waits for the relay's invitation, so that other clients' creates go first.

use std::time::Duration;

use shoal_proto::Time;
use tokio::sync::oneshot;

/// For how long after a relay's word of a storm data is offered, not sent.
const HUSH: Duration = Duration::from_secs(1);
/// Data goes uninvited after this long, as a relay may have had no room for the offer.
const PATIENCE: Duration = Duration::from_secs(60);

pub enum Bulk {
    HushedUntil(Time),
    /// Heeds no storm until then.
    HurriedUntil(Time),
    Waiting {
        /// Each goes on when it is dropped.
        senders: Vec<oneshot::Sender<()>>,
        /// `None` once it has been offered.
        bytes: Option<usize>,
        until: Time,
    },
}

impl Bulk {
    pub const FREE: Self = Self::HushedUntil(Time(Duration::ZERO));

    pub fn hush(&mut self, now: Time) {
        match *self {
            Self::Waiting { .. } => {}
            Self::HurriedUntil(until) if now < until => {}
            _ => *self = Self::HushedUntil(now + HUSH),
        }
    }

    /// `None` if they may be sent now.
    pub fn hold(&mut self, now: Time, more_bytes: usize) -> Option<oneshot::Receiver<()>> {
        if matches!(*self, Self::HushedUntil(until) if now < until) {
            *self = Self::Waiting { senders: Vec::new(), bytes: Some(0), until: now + PATIENCE };
        }
        let Self::Waiting { senders, bytes, .. } = self else { return None };
        let (sender, released) = oneshot::channel();
        senders.push(sender);
        *bytes = bytes.map(|bytes| bytes + more_bytes);
        Some(released)
    }

    /// There is one offer for all that waits together.
    pub fn take_offer(&mut self) -> Option<usize> {
        let Self::Waiting { bytes, .. } = self else { return None };
        bytes.take()
    }

    /// `None` unless something waits.
    pub fn deadline(&self) -> Option<Time> {
        let Self::Waiting { until, .. } = self else { return None };
        Some(*until)
    }
}
