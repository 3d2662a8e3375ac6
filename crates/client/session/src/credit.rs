//! A session's side of back-pressure: the file data that waits for its relay's credit.
//!
//! Data goes freely until there is a sign that credit is needed. From then on it waits for grants,
//! until one of them says that there is enough for all.

use std::collections::{BTreeMap, VecDeque};

use shoal_proto::flow::{CREDIT_QUANTUM, Demand, JobId};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Time, mark};
use tokio::sync::oneshot;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(u64);

struct Waiting {
    id: TransferId,
    bytes: u64,
    /// The transfer goes on when this is dropped.
    _waker: oneshot::Sender<()>,
}

#[derive(Default)]
pub struct Account {
    is_needed: bool,
    /// Whose line the session stands in.
    job: JobId,
    waiting: VecDeque<Waiting>,
    /// The bytes of each transfer that is under way on credit.
    admitted: BTreeMap<TransferId, u64>,
    last: TransferId,
    /// What the relay takes us to want.
    asked: u64,
    /// The relay counts a grant that we have not given back.
    is_in_debt: bool,
    exempt_until: Time,
}

impl Account {
    /// Notes what came with a reply to `job`.
    pub fn heed(&mut self, job: JobId, needs_credit: bool) {
        if needs_credit || !self.is_needed {
            (self.job, self.is_needed) = (job, needs_credit);
        }
    }

    pub fn suspect_congestion(&mut self) {
        self.is_needed = true;
    }

    /// Nothing waits for credit while a recall may be waiting for it.
    pub fn exempt(&mut self, now: Time) {
        self.exempt_until = now + LEASE;
        self.waiting.clear();
    }

    /// `None` if it needs no credit.
    pub fn begin(&mut self, now: Time, bytes: u64) -> Option<(TransferId, oneshot::Receiver<()>)> {
        if !self.is_needed || now < self.exempt_until {
            return None;
        }
        let (_waker, admitted) = oneshot::channel();
        self.last.0 += 1;
        self.waiting.push_back(Waiting { id: self.last, bytes: bytes.max(1), _waker });
        Some((self.last, admitted))
    }

    pub fn end(&mut self, transfer: TransferId) {
        if self.admitted.remove(&transfer).is_none() {
            self.waiting.retain(|waiting| waiting.id != transfer);
        }
    }

    /// The last transfer that a grant admits may overdraw it.
    pub fn receive(&mut self, mut bytes: u64, needs_credit: bool) {
        (self.is_needed, self.asked, self.is_in_debt) = (needs_credit, 0, true);
        while let Some(next) = self.waiting.pop_front_if(|_| bytes > 0 || !needs_credit) {
            mark!("file data went on credit");
            bytes = bytes.saturating_sub(next.bytes);
            self.admitted.insert(next.id, next.bytes);
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether others may be waiting for us, and the relay must know that we live.
    pub fn is_busy(&self) -> bool {
        self.is_waiting() || !self.admitted.is_empty()
    }

    /// Whether the relay should be told our [`Self::demand`] now. With a quantum under way we ask
    /// for no more, so that one session cannot take the whole window. A demand that grows is told
    /// when it has doubled: a mount's ranks close one by one, and each would cost a message.
    pub fn has_news(&self) -> bool {
        let is_settled = self.is_in_debt && self.admitted.is_empty();
        let has_changed = !(self.asked..=2 * self.asked).contains(&self.wanted());
        is_settled || has_changed && self.in_use() < CREDIT_QUANTUM
    }

    /// For sending to the relay.
    pub fn demand(&mut self) -> Demand {
        self.asked = self.wanted();
        self.is_in_debt &= !self.admitted.is_empty();
        Demand { job: self.job, in_use: self.in_use(), wanted: self.asked }
    }

    fn in_use(&self) -> u64 {
        self.admitted.values().sum()
    }

    fn wanted(&self) -> u64 {
        self.waiting.iter().map(|waiting| waiting.bytes).sum::<u64>().min(CREDIT_QUANTUM)
    }
}
