//! What the managers replicate, and the log records that change it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_machine::{Read, Store};
use shoal_proto::map::Fences;
use shoal_proto::{SessionId, codec};

use crate::cluster::Cluster;

const CLUSTER_KEY: &[u8] = b"c";
const LEDGER_KEY: &[u8] = b"l";
const SESSION_PREFIX: u8 = b's';

/// One entry of the log: all that the leader has decided since its last.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub cluster: Option<Cluster>,
    /// The hosts of new sessions, which take the next ids in this order.
    pub opened: Vec<String>,
    pub ended: Vec<SessionId>,
    /// Every shard has logged these fences.
    pub logged: Option<Arc<Fences>>,
}

#[derive(Default)]
pub struct State {
    /// Absent until the first leader has formed the cluster.
    pub cluster: Option<Cluster>,
    pub ledger: Ledger,
    /// The open sessions, and the host of each.
    pub sessions: BTreeMap<SessionId, String>,
}

/// Which sessions there have been.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    pub last_opened: SessionId,
    pub fences: Arc<Fences>,
    /// The version of the fences whose `ended` is now `settled`. A shard must have logged it
    /// before it is born, or "every shard has logged them" would cease to be true.
    pub settled_version: u64,
}

impl State {
    pub fn load(store: &dyn Read) -> Self {
        let mut sessions = BTreeMap::new();
        store.scan(&[SESSION_PREFIX], &[SESSION_PREFIX + 1], &mut |_, row| {
            sessions.extend([decode::<(SessionId, String)>(row)]);
            ControlFlow::Continue(())
        });
        Self {
            cluster: store.get(CLUSTER_KEY).map(|row| decode(&row)),
            ledger: store.get(LEDGER_KEY).map(|row| decode(&row)).unwrap_or_default(),
            sessions,
        }
    }

    pub fn apply(&mut self, store: &mut dyn Store, entry: &[u8]) {
        let Record { cluster, opened, ended, logged } = decode(entry);
        let ledger = &mut self.ledger;
        if let Some(cluster) = cluster {
            store.put(CLUSTER_KEY, &codec::encode(&cluster));
            self.cluster = Some(cluster);
        }
        for host in opened {
            ledger.last_opened.0 += 1;
            let session = ledger.last_opened;
            store.put(&session_key(session), &codec::encode(&(session, &host)));
            self.sessions.insert(session, host);
        }
        if !ended.is_empty() || logged.is_some() {
            let fences = Arc::make_mut(&mut ledger.fences);
            fences.version += 1;
            for session in ended {
                fences.ended.insert(session.0..session.0 + 1);
                store.delete(&session_key(session));
                self.sessions.remove(&session);
            }
            if let Some(logged) = logged {
                fences.settled = logged.ended.clone();
                ledger.settled_version = logged.version;
            }
        }
        store.put(LEDGER_KEY, &codec::encode(ledger));
    }
}

fn session_key(session: SessionId) -> Vec<u8> {
    [&[SESSION_PREFIX][..], &session.0.to_be_bytes()].concat()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    codec::decode(bytes).expect("the log and the store hold only what a manager encoded")
}
