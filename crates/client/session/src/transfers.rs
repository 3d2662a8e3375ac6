//! Objects on their way to or from their servers, and the relay's pass that they need in a crowd.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::relay::ToRelay;
use shoal_proto::timeouts::LEASE;
use tokio::sync::oneshot;

/// For how long after a sign of a crowd a transfer needs a pass.
const WARINESS: Duration = Duration::from_secs(5);
/// For how long a pass admits further transfers. Later ones need the next, for which they first
/// let these end, unless nobody else was waiting.
const OPEN: Duration = Duration::from_millis(250);
/// As long as a relay counts it. Transfers that outlast it hold up no later ones.
const LONGEST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(u64);

#[derive(Clone, Copy, Default)]
enum Pass {
    #[default]
    None,
    Asked,
    Held {
        since: Time,
        has_line: bool,
    },
}

#[derive(Default)]
pub struct Transfers {
    pass: Pass,
    /// Oldest first, so those that are admitted come first. The others go on when their sender is
    /// dropped.
    all: BTreeMap<TransferId, Option<oneshot::Sender<()>>>,
    last: TransferId,
    wary_until: Time,
    hurried_until: Time,
}

impl Transfers {
    pub fn note_crowd(&mut self, now: Time) {
        self.wary_until = now + WARINESS;
    }

    /// Nothing waits for a pass while a reader may be waiting for it.
    pub fn hurry(&mut self, now: Time) {
        self.hurried_until = now + LEASE;
        self.all.retain(|_, sender| sender.is_none());
    }

    /// `None` if it needs no pass.
    pub fn begin(&mut self, now: Time) -> Option<(TransferId, oneshot::Receiver<()>)> {
        let must_wait = match self.pass {
            _ if now < self.hurried_until => return None,
            Pass::None if now >= self.wary_until => return None,
            Pass::Held { since, .. } => now - since >= OPEN,
            Pass::None | Pass::Asked => true,
        };
        let (sender, admitted) = oneshot::channel();
        self.last.0 += 1;
        self.all.insert(self.last, must_wait.then_some(sender));
        Some((self.last, admitted))
    }

    pub fn end(&mut self, transfer: TransferId) {
        self.all.remove(&transfer);
    }

    pub fn admit(&mut self, now: Time, has_line: bool) {
        self.pass = Pass::Held { since: now, has_line };
        self.all.values_mut().for_each(|sender| *sender = None);
    }

    /// The request or its answer may have been lost.
    pub fn ask_again(&mut self) {
        if let Pass::Asked = self.pass {
            self.pass = Pass::None;
        }
    }

    /// What the relay must be told next.
    pub fn poll(&mut self, now: Time) -> Option<ToRelay> {
        let has_admitted = self.all.values().next().is_some_and(Option::is_none);
        let has_waiting = self.all.values().next_back().is_some_and(Option::is_some);
        match self.pass {
            Pass::None if has_waiting => {
                self.pass = Pass::Asked;
                Some(ToRelay::AskPass)
            }
            Pass::Held { since, has_line }
                if !has_admitted || has_waiting && (!has_line || now - since >= LONGEST) =>
            {
                self.pass = Pass::None;
                self.all.retain(|_, sender| sender.is_some());
                if has_line {
                    self.note_crowd(now);
                }
                Some(ToRelay::ReturnPass)
            }
            _ => None,
        }
    }
}
