//! Requests that each have one response, many at a time on one connection.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_proto::HashMap;
use shoal_proto::timeouts::CONNECTION_TIMEOUT;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{
    Closed, Connection, DialError, Endpoint, Identity, Incoming, Lane, Outbox, Target, Unsent,
};

/// How many bytes of requests may wait to be written before callers wait instead.
const QUEUE_BYTES: usize = 4 << 20;
/// How many of one connection's requests are served at once.
const SERVED_AT_ONCE: usize = 64;
/// How long an unused connection is kept.
const KEEP: Duration = Duration::from_secs(30);

/// Why a call has no response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The request was not sent.
    #[error("{0}")]
    Unreachable(Arc<DialError>),
    /// The request may have been served.
    #[error("{0}")]
    Lost(Arc<Closed>),
    #[error("the request is longer than a frame")]
    TooLarge,
}

impl CallError {
    /// Whether the caller's patience ran out.
    pub fn is_silence(&self) -> bool {
        match self {
            Self::Unreachable(error) => matches!(**error, DialError::Silent),
            Self::Lost(closed) => matches!(**closed, Closed::Silent),
            Self::TooLarge => false,
        }
    }

    /// Whether only an operator can put it right.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(self, Self::Unreachable(error) if error.is_misconfiguration())
    }
}

/// A server to call. It is dialled when there is a call to make, and hung up on when unused.
pub struct Remote<Request, Response>(Arc<Dialer<Response>>, PhantomData<fn(&Request)>);

struct Dialer<Response> {
    endpoint: Endpoint,
    target: Target,
    lane: Lane,
    patience: Duration,
    line: Mutex<Option<Arc<Line<Response>>>>,
}

/// One connection, from the dialling to its end, and the calls that wait on it.
struct Line<Response> {
    outbox: Outbox,
    calls: Mutex<Calls<Response>>,
}

struct Calls<Response> {
    next: u64,
    waiting: HashMap<u64, oneshot::Sender<Outcome<Response>>>,
    has_ended: bool,
}

type Outcome<Response> = Result<(Response, Bytes), CallError>;

/// Forgets a call when its caller is done with it, or has lost interest.
struct Ticket<Response> {
    line: Arc<Line<Response>>,
    number: u64,
}

impl<Request, Response> Clone for Remote<Request, Response> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<Request: Serialize, Response: DeserializeOwned + Send + 'static> Remote<Request, Response> {
    pub fn new(endpoint: &Endpoint, target: Target, lane: Lane) -> Self {
        Self::patient(endpoint, target, lane, CONNECTION_TIMEOUT)
    }

    /// One that bears more silence than [`CONNECTION_TIMEOUT`].
    pub fn patient(endpoint: &Endpoint, target: Target, lane: Lane, patience: Duration) -> Self {
        let (endpoint, line) = (endpoint.clone(), Mutex::new(None));
        Self(Arc::new(Dialer { endpoint, target, lane, patience, line }), PhantomData)
    }

    pub fn target(&self) -> &Target {
        &self.0.target
    }

    /// Makes one attempt. It fails once the server has been silent for [`CONNECTION_TIMEOUT`], but waits
    /// without limit for one that is only slow.
    pub async fn call(&self, request: &Request, payload: Bytes) -> Outcome<Response> {
        let (ticket, response) = self.0.enlist();
        let sent = ticket.line.outbox.send_when_ready(&(ticket.number, request), &payload).await;
        if sent == Err(Unsent::TooLarge) {
            return Err(CallError::TooLarge);
        }
        drop(payload);
        response.await.unwrap_or_else(|_| Err(CallError::Lost(Closed::Dismissed.into())))
    }
}

impl<Response: DeserializeOwned + Send + 'static> Dialer<Response> {
    fn enlist(&self) -> (Ticket<Response>, oneshot::Receiver<Outcome<Response>>) {
        let mut current = self.line.lock();
        loop {
            let line = current.get_or_insert_with(|| self.open_line()).clone();
            let mut calls = line.calls.lock();
            if calls.has_ended {
                *current = None;
                continue;
            }
            let ((sender, receiver), number) = (oneshot::channel(), calls.next);
            calls.next += 1;
            calls.waiting.insert(number, sender);
            line.outbox.set_expecting(true);
            drop(calls);
            return (Ticket { line, number }, receiver);
        }
    }

    fn open_line(&self) -> Arc<Line<Response>> {
        let calls = Mutex::new(Calls { next: 0, waiting: HashMap::default(), has_ended: false });
        let line = Arc::new(Line { outbox: Outbox::new(QUEUE_BYTES), calls });
        let (endpoint, target) = (self.endpoint.clone(), self.target.clone());
        tokio::spawn(line.clone().run(endpoint, target, self.lane, self.patience));
        line
    }
}

impl<Response> Drop for Dialer<Response> {
    fn drop(&mut self) {
        if let Some(line) = self.line.get_mut() {
            line.outbox.close();
        }
    }
}

impl<Response: DeserializeOwned> Line<Response> {
    async fn run(
        self: Arc<Self>,
        endpoint: Endpoint,
        target: Target,
        lane: Lane,
        patience: Duration,
    ) {
        let error = match endpoint.dial(&target, lane, &self.outbox, patience).await {
            Ok(connection) => {
                let Err(closed) = self.attend(connection).await;
                CallError::Lost(closed.into())
            }
            Err(error) => CallError::Unreachable(error.into()),
        };
        let mut calls = self.calls.lock();
        calls.has_ended = true;
        self.outbox.close();
        for (_, caller) in calls.waiting.drain() {
            let _ = caller.send(Err(error.clone()));
        }
    }

    async fn attend(&self, mut connection: Connection) -> Result<Infallible, Closed> {
        loop {
            let Ok(frames) = timeout(KEEP, connection.receive()).await else {
                let mut calls = self.calls.lock();
                // Decided under the lock, so that no call boards a line that is about to close.
                calls.has_ended = calls.waiting.is_empty();
                if calls.has_ended {
                    return Err(Closed::Dismissed);
                }
                continue;
            };
            for frame in frames? {
                let ((number, response), payload) = frame.open::<(u64, Response)>()?;
                if let Some(caller) = self.calls.lock().waiting.remove(&number) {
                    let _ = caller.send(Ok((response, payload)));
                }
            }
        }
    }
}

impl<Response> Drop for Ticket<Response> {
    fn drop(&mut self) {
        let mut calls = self.line.calls.lock();
        calls.waiting.remove(&self.number);
        self.line.outbox.set_expecting(!calls.waiting.is_empty());
    }
}

impl Incoming {
    /// Answers the calls of [`Remote`]s, each in a task that runs to its end even if the caller
    /// goes away.
    pub async fn serve<Request, Response, F>(
        self,
        handle: impl Fn(Identity, Request, Bytes) -> F + Send + Sync + 'static,
    ) where
        Request: DeserializeOwned + Send,
        Response: Serialize + Send + Sync,
        F: Future<Output = (Response, Bytes)> + Send + 'static,
    {
        let handle = Arc::new(handle);
        self.each(|connection| {
            let handle = handle.clone();
            async move {
                let mut serving = JoinSet::new();
                let Err(closed) = serve(connection, &mut serving, &*handle).await;
                while serving.join_next().await.is_some() {}
                Err(closed)
            }
        })
        .await;
    }
}

async fn serve<Request, Response, F>(
    mut connection: Connection,
    serving: &mut JoinSet<()>,
    handle: impl Fn(Identity, Request, Bytes) -> F,
) -> Result<Infallible, Closed>
where
    Request: DeserializeOwned,
    Response: Serialize + Send + Sync,
    F: Future<Output = (Response, Bytes)> + Send + 'static,
{
    loop {
        let mut frames = tokio::select! {
            biased;
            Some(_) = serving.join_next() => continue,
            frames = connection.receive() => frames?,
        };
        let mut memory = frames.permit.take();
        for frame in frames {
            if serving.len() >= SERVED_AT_ONCE {
                connection.meanwhile(serving.join_next()).await?;
            }
            let ((number, request), payload) = frame.open::<(u64, Request)>()?;
            let response = handle(connection.peer(), request, payload);
            let (outbox, memory) = (connection.outbox().clone(), memory.take());
            serving.spawn(async move {
                let (response, payload) = response.await;
                drop(memory);
                if outbox.send_when_ready(&(number, response), &payload).await.is_err() {
                    // The caller must not wait for a response that will never come.
                    outbox.close();
                }
            });
        }
    }
}
