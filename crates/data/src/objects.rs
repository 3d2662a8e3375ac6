//! Stores and fetches whole objects, through servers that fail, stall, fill up and move.

mod get;
mod put;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::NodeId;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Answer, Refusal, Request};
use tokio::time::{Instant, sleep, timeout};

use crate::health::Health;
use crate::servers::{Servers, Unreachable};

/// How long an operation waits for enough servers to come back, before it fails with `EIO`.
const PATIENCE: Duration = Duration::from_secs(55);
/// How often an operation that waits looks for servers to go around.
const GLANCE: Duration = Duration::from_millis(50);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

pub struct Objects {
    servers: Box<dyn Servers>,
    health: Mutex<Health>,
    next_serial: AtomicU64,
    turn: AtomicU64,
}

/// Why a call brought no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Failure {
    Refused(Refusal),
    Unreachable,
}

/// Counts a request toward its server's load until it is answered or dropped.
struct Load<'a> {
    health: &'a Mutex<Health>,
    server: NodeId,
    bytes: u64,
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.health.lock().finished(self.server, self.bytes);
    }
}

impl Objects {
    pub fn new(servers: Box<dyn Servers>) -> Self {
        let turn = AtomicU64::new(servers.random() >> 32);
        Self { servers, health: Mutex::default(), next_serial: AtomicU64::new(1), turn }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.servers.map()
    }

    pub fn random(&self) -> u64 {
        self.servers.random()
    }

    /// Above the serial of every object that has been begun.
    pub fn next_serial(&self) -> u64 {
        self.next_serial.load(Relaxed)
    }

    /// Sends a request that moves `bytes`, again for as long as the server is overloaded, and
    /// notes how the server did.
    async fn call(
        &self,
        server: NodeId,
        request: Request,
        payload: Bytes,
        bytes: u64,
    ) -> Result<(Answer, Bytes), Failure> {
        self.health.lock().asked(server, bytes);
        let _load = Load { health: &self.health, server, bytes };
        let (asked, mut tries) = (Instant::now(), 0);
        let result = loop {
            match self.servers.call(server, request.clone(), payload.clone()).await {
                Ok((Err(Refusal::Overloaded), _)) if asked.elapsed() < PATIENCE => {}
                Ok((Ok(answer), payload)) => break Ok((answer, payload)),
                Ok((Err(refusal), _)) => break Err(Failure::Refused(refusal)),
                Err(Unreachable) => break Err(Failure::Unreachable),
            }
            sleep(self.pause(tries)).await;
            tries += 1;
        };
        let (mut health, now) = (self.health.lock(), Instant::now());
        match result {
            Ok(_) => health.served_in(now - asked),
            Err(Failure::Refused(Refusal::NoSpace)) => health.was_full(server, now),
            Err(Failure::Unreachable | Failure::Refused(Refusal::Io)) => health.failed(server, now),
            Err(Failure::Refused(_)) => {}
        }
        result
    }

    /// Waits for a newer map than `known`, but no longer than the pause after so many `tries`.
    async fn await_change(&self, known: &ClusterMap, tries: u32) {
        let _ = timeout(self.pause(tries), self.servers.await_map(known.epoch + 1)).await;
    }

    fn pause(&self, tries: u32) -> Duration {
        let most = LONGEST_PAUSE.min(FIRST_PAUSE * (1 << tries.min(10)));
        most / 2 + most * (self.random() % 512) as u32 / 1024
    }
}
