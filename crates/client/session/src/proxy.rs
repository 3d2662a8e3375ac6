//! A metadata server, standing in for the managers.
//!
//! Clients open and close their sessions here. A proxy has one call to the managers under way for
//! all of them, so a crowd of any size waits at the many proxies, and the three managers see a few
//! large requests.
//!
//! It also passes on the calls of other servers that cannot reach the managers. An object server
//! would else be marked down while clients can use it. A metadata server may well go on leading its
//! shards: without orders they would log no fences, and no evicted client's locks would be freed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_config::ServerKeys;
use shoal_proto::manager::{Answer, Application, Refusal, Reply, Request};
use shoal_proto::timeouts::PROXY_TIMEOUT;
use shoal_proto::{SessionId, jobs};
use shoal_rpc::{Endpoint, Identity, Incoming};
use tokio::sync::{mpsc, oneshot};

use crate::{Gossip, ManagerError, Uplink};

/// More clients than one process has files for.
const QUEUED: usize = 1 << 15;
/// Small enough that a record with a batch from every proxy keeps no manager from its heartbeats.
const BATCH: usize = 256;
/// Reports of jobs' use are larger, and can wait.
const QUEUED_REPORTS: usize = 1 << 12;
/// So the managers get few calls, however many mounts report.
const REPORTS_PAUSE: Duration = Duration::from_millis(50);
/// Short, so that the sender has time to try another way.
const DETOUR_TIMEOUT: Duration = Duration::from_millis(500);
/// The most bytes of a host's name that are kept.
const MAX_HOST_BYTES: usize = 128;

/// Answers on [`Lane::ManagerProxy`](shoal_rpc::Lane::ManagerProxy).
pub struct ManagerProxy {
    keys: ServerKeys,
    uplink: Uplink,
    maps: Gossip,
}

enum SessionChange {
    Open(Application),
    Close(SessionId),
}

/// Dropping it sends the client on to another proxy.
type Ticket = oneshot::Sender<Answer>;

/// Apart, as a new leader of the managers can enrol at once, but must hear every server to tell the space.
#[derive(Clone)]
struct Queues {
    session_changes: mpsc::Sender<(SessionChange, Ticket)>,
    space_queries: mpsc::Sender<Ticket>,
    reports: mpsc::Sender<(jobs::Report, Ticket)>,
}

impl ManagerProxy {
    /// # Panics
    ///
    /// If `endpoint` is not a server's.
    pub fn new(endpoint: &Endpoint, uplink: Uplink, maps: Gossip) -> Self {
        let keys = endpoint.server_keys().expect("only a server can be a proxy");
        Self { keys, uplink, maps }
    }

    /// Runs until the future is dropped.
    pub async fn serve(self, incoming: Incoming) {
        let ((session_changes, to_enrol), (space_queries, to_measure)) =
            (mpsc::channel(QUEUED), mpsc::channel(QUEUED));
        let (reports, to_report) = mpsc::channel(QUEUED_REPORTS);
        let (proxy, queues) = (Arc::new(self), Queues { session_changes, space_queries, reports });
        let batcher = proxy.clone();
        let calls = incoming.serve(move |asker, request, _| {
            let (proxy, queues) = (proxy.clone(), queues.clone());
            async move { (proxy.answer(&queues, asker, request).await, Bytes::new()) }
        });
        let enrolling = in_batches(to_enrol, |batch| batcher.enrol(batch));
        let measuring = in_batches(to_measure, |batch| batcher.measure(batch));
        let reporting = in_batches(to_report, |batch| batcher.report(batch));
        tokio::join!(biased; calls, enrolling, measuring, reporting);
    }

    async fn answer(&self, queues: &Queues, asker: Identity, request: Request) -> Reply {
        let (ticket, answer) = oneshot::channel();
        match (request, asker) {
            (
                request @ (Request::Heartbeat(_)
                | Request::WitnessedHeartbeat(..)
                | Request::AgedHeartbeat(..)
                | Request::Enrol { .. }
                | Request::Jobs(jobs::Request::Reports(_))
                | Request::Space),
                Identity::Server(_),
            ) => {
                return match self.uplink.direct.call_within(DETOUR_TIMEOUT, &request).await {
                    Err(ManagerError::Refused(refusal)) => Err(refusal),
                    outcome => outcome.or(Err(Refusal::NotLeader)),
                };
            }
            (Request::OpenSession(mut application), _) => {
                self.maps.map().filter(|map| !map.shards.is_empty()).ok_or(Refusal::NotLeader)?;
                let host = &mut application.host;
                host.truncate(host.floor_char_boundary(MAX_HOST_BYTES));
                let _ = queues.session_changes.try_send((SessionChange::Open(application), ticket));
            }
            (Request::EndSession(session), Identity::Session(own)) if session == own => {
                let _ = queues.session_changes.try_send((SessionChange::Close(session), ticket));
            }
            (Request::Space, _) => _ = queues.space_queries.try_send(ticket),
            (Request::Jobs(jobs::Request::Report(report)), Identity::Session(session))
                if report.is_within_bounds() =>
            {
                let _ = queues.reports.try_send((jobs::Report { session, ..report }, ticket));
            }
            _ => return Err(Refusal::Denied),
        }
        answer.await.or(Err(Refusal::NotLeader))
    }

    /// `None` if the managers did not answer.
    async fn enrol(&self, batch: Vec<(SessionChange, Ticket)>) -> Option<()> {
        let (mut openers, mut closers) = (Vec::new(), Vec::new());
        for (change, ticket) in batch {
            match change {
                SessionChange::Open(application) => openers.push((application, ticket)),
                SessionChange::Close(session) => closers.push((session, ticket)),
            }
        }
        let (opening, openers): (_, Vec<_>) = openers.into_iter().unzip();
        let (closing, closers): (_, Vec<_>) = closers.into_iter().unzip();
        let Answer::Enrolled(sessions) = self.call(Request::Enrol { opening, closing }).await?
        else {
            return None;
        };
        closers.into_iter().for_each(|ticket| _ = ticket.send(Answer::Done));
        for (ticket, id) in openers.into_iter().zip(sessions) {
            let (secret, map) = (self.keys.session_secret(id), self.maps.map()?);
            let _ = ticket.send(Answer::Session { id, secret, map });
        }
        Some(())
    }

    async fn measure(&self, batch: Vec<Ticket>) -> Option<()> {
        let space = self.call(Request::Space).await?;
        batch.into_iter().for_each(|ticket| _ = ticket.send(space.clone()));
        Some(())
    }

    async fn report(&self, batch: Vec<(jobs::Report, Ticket)>) -> Option<()> {
        let (reports, tickets): (_, Vec<_>) = batch.into_iter().unzip();
        let shares = self.call(Request::Jobs(jobs::Request::Reports(reports))).await?;
        tickets.into_iter().for_each(|ticket| _ = ticket.send(shares.clone()));
        tokio::time::sleep(REPORTS_PAUSE).await;
        Some(())
    }

    async fn call(&self, request: Request) -> Option<Answer> {
        self.uplink.call_within(PROXY_TIMEOUT, &request).await.ok()
    }
}

async fn in_batches<T, F>(mut queued: mpsc::Receiver<T>, run: impl Fn(Vec<T>) -> F)
where
    F: Future<Output = Option<()>>,
{
    let mut batch = Vec::new();
    while queued.recv_many(&mut batch, BATCH).await > 0 {
        if run(std::mem::take(&mut batch)).await.is_none() {
            // The rest would fare no better, and must not be run after their clients have left.
            while queued.try_recv().is_ok() {}
        }
    }
}
