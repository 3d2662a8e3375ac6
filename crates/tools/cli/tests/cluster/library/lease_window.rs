//! Tells whether calls have fitted into one lease, and so whether their requests can be counted exactly.
//!
//! A lease ends with its leader's own, so its length depends on how late the followers answer. No constant gives it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shoal_client::Client;
use shoal_proto::Term;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::{LEASE, RENEWAL_LEAD};

use super::{Counts, ROOT};

/// A test tries again after a window that was too short, and fails after so many in a row.
const MOST_MISSES: u32 = 100;

thread_local! {
    static MISSES: Cell<u32> = const { Cell::new(0) };
}

pub struct LeaseWindow<'a> {
    observer: &'a Client,
    opened: Instant,
    /// Each shard's, or `None` if it granted no lease.
    terms: Vec<Option<Term>>,
    /// The shortest lease that a shard granted as the window opened. No later one ends sooner on its shard.
    lease: Duration,
}

/// What can have become of the leases that were granted in a window.
#[derive(Clone, Copy, PartialEq)]
pub enum Leases {
    Fresh,
    /// None has lapsed, but a client may have begun to renew one.
    Ageing,
}

impl<'a> LeaseWindow<'a> {
    pub async fn open(observer: &'a Client) -> Self {
        let (opened, session) = (Instant::now(), observer.session());
        let ask = |shard| session.query(shard, ROOT.clone(), Vec::new(), Query::Report);
        let outcomes = join_all(observer.map().shard_ids().map(ask)).await;
        let grants = || outcomes.iter().map(|outcome| outcome.grant.as_ref());
        let shortfall = grants().map(|it| it.map_or(LEASE, |it| it.shortfall())).max().unwrap();
        let terms = grants().map(|it| it.map(|grant| grant.stamp.term)).collect();
        Self { observer, opened, terms, lease: LEASE - shortfall }
    }

    /// `None` if a lease may have lapsed, or a new leader has voided it.
    pub async fn close(self) -> Option<Leases> {
        let leases = self.leases().await;
        MISSES.set(if leases.is_some() { 0 } else { MISSES.get() + 1 });
        assert!(MISSES.get() < MOST_MISSES, "no trial's calls have fitted into a lease");
        leases
    }

    async fn leases(&self) -> Option<Leases> {
        // A client counts from the sending of its request, so it also loses the time that the request took.
        let left = self.lease.checked_sub(2 * self.opened.elapsed())?;
        let leases = if left > RENEWAL_LEAD { Leases::Fresh } else { Leases::Ageing };
        (Self::open(self.observer).await.terms == self.terms).then_some(leases)
    }

    /// Closes the window, and gives the requests since `before`, but for renewals that were due.
    pub async fn counts_since(self, before: &Counts) -> Option<Counts> {
        let observer = self.observer;
        let leases = self.close().await?;
        let mut counts = Counts::take(observer).await.since(before);
        counts.0.retain(|verb, _| verb != "renew" || leases == Leases::Fresh);
        Some(counts)
    }
}
