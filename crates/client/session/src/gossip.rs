//! How servers come by the latest map while the managers are away.
//!
//! The managers' last map may have reached only a few. Those refuse puts under any earlier one, and
//! their clients put objects where no earlier one says, so the rest must get it from them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_proto::map::{ClusterMap, Role};
use shoal_rpc::{Endpoint, Identity, Incoming, Lane, Remote, Target};
use tokio::time::timeout;

/// How many servers are asked in a round. Three rounds take a map from one server to most of 300.
const FANOUT: usize = 8;
/// A server that is slower than this is left to a later round.
const TIMEOUT: Duration = Duration::from_millis(500);

/// A map, and which file system it is of: the epochs of two cannot be compared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edition {
    pub formation: Option<u64>,
    pub map: Arc<ClusterMap>,
}

/// "Have you a later map than this?"
#[derive(Serialize, Deserialize)]
struct Question {
    formation: Option<u64>,
    epoch: u64,
}

/// A server's latest map, which it gives to other servers and renews from them.
#[derive(Clone)]
pub struct Gossip {
    endpoint: Endpoint,
    latest: Arc<Mutex<Option<Edition>>>,
}

impl Gossip {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), latest: Arc::default() }
    }

    pub fn hold(&self, edition: Edition) {
        *self.latest.lock() = Some(edition);
    }

    pub fn map(&self) -> Option<Arc<ClusterMap>> {
        self.latest.lock().as_ref().map(|latest| latest.map.clone())
    }

    /// Answers other servers, until the future is dropped.
    pub async fn serve(self, incoming: Incoming) {
        let answer = move |_, Question { formation, epoch }, _| {
            let is_later = |ours: &Edition| ours.formation == formation && ours.map.epoch > epoch;
            std::future::ready((self.latest.lock().clone().filter(is_later), Bytes::new()))
        };
        incoming.serve(answer).await;
    }

    /// Asks a few servers, drawn by chance, for a later map than the one held. Those that it calls
    /// down are asked too: they may be back.
    pub async fn ask_around(&self) -> Option<Edition> {
        let Edition { formation, map } = self.latest.lock().clone()?;
        let others = map.nodes.iter().filter(|&(&id, node)| {
            node.role != Role::Manager && Identity::Server(id) != self.endpoint.identity()
        });
        let mut chance = fastrand::Rng::with_seed(self.endpoint.env().random());
        let question = Question { formation, epoch: map.epoch };
        let answers =
            chance.choose_multiple(others, FANOUT).into_iter().map(async |(&id, node)| {
                let target = Target::node(id, &node.address);
                let server =
                    Remote::<_, Option<Edition>>::new(&self.endpoint, target, Lane::Gossip);
                timeout(TIMEOUT, server.call(&question, Bytes::new())).await.ok()?.ok()?.0
            });
        join_all(answers).await.into_iter().flatten().max_by_key(|later| later.map.epoch)
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Question, Option<Edition>)>("wire: gossip");
}
