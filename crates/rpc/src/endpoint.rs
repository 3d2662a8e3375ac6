//! Who is at each end of a connection, and what it is for.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_config::{ClientConfig, ClientKeys, ClusterId, NodeConfig, ServerKeys, SessionSecret};
use shoal_proto::{NodeId, SessionId};

use crate::Env;

/// What a peer has proved itself to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Server(NodeId),
    /// Holds the clients' key, and has no session yet.
    Guest,
    Session(SessionId),
}

/// What a connection is for. Each lane has connections and queues of its own, so that nothing
/// waits behind another lane's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Raft's votes and heartbeats, and whatever else must be prompt.
    Consensus,
    /// Raft's bulk.
    Snapshot,
    /// Between relays: recalls, releases, transactions, and who leads.
    Control,
    /// Between relays: small requests, and their replies.
    Forward,
    /// Between relays: large requests, and their replies.
    Bulk,
    /// From a session to a relay.
    Session,
    Manager,
    Object,
    /// An operator's questions to one server.
    Admin,
}

impl Lane {
    pub(crate) fn admits(self, peer: Identity) -> bool {
        match self {
            Self::Consensus | Self::Snapshot | Self::Control | Self::Forward | Self::Bulk => {
                matches!(peer, Identity::Server(_))
            }
            Self::Session => matches!(peer, Identity::Session(_)),
            Self::Manager | Self::Object | Self::Admin => true,
        }
    }
}

/// A server to dial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// If set, another server that has since taken the address is refused.
    pub node: Option<NodeId>,
    /// `HOST:PORT`.
    pub address: String,
}

impl Target {
    pub fn node(node: NodeId, address: impl Into<String>) -> Self {
        Self { node: Some(node), address: address.into() }
    }

    pub fn any(address: impl Into<String>) -> Self {
        Self { node: None, address: address.into() }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

/// A node or client as others see it, and the keys that prove it.
#[derive(Clone)]
pub struct Endpoint {
    pub(crate) party: Arc<Party>,
    pub(crate) session: Option<Arc<(SessionId, SessionSecret)>>,
}

pub(crate) struct Party {
    env: Env,
    pub cluster: ClusterId,
    pub keys: Keys,
}

#[derive(Clone)]
pub(crate) enum Keys {
    Server(NodeId, ServerKeys),
    Client(ClientKeys),
}

impl Endpoint {
    pub fn for_node(config: &NodeConfig) -> Result<Self, shoal_config::Error> {
        Ok(Self::server(Env::system(config.source), config.cluster, config.id, config.keys()?))
    }

    pub fn for_client(config: &ClientConfig) -> Result<Self, shoal_config::Error> {
        Ok(Self::guest(Env::system(config.source), config.cluster, config.keys()?))
    }

    pub fn server(env: Env, cluster: ClusterId, id: NodeId, keys: ServerKeys) -> Self {
        let keys = Keys::Server(id, keys);
        Self { party: Arc::new(Party { env, cluster, keys }), session: None }
    }

    pub fn guest(env: Env, cluster: ClusterId, keys: ClientKeys) -> Self {
        let keys = Keys::Client(keys);
        Self { party: Arc::new(Party { env, cluster, keys }), session: None }
    }

    /// The same party, whose connections are those of a session.
    pub fn with_session(&self, session: SessionId, secret: SessionSecret) -> Self {
        Self { party: self.party.clone(), session: Some(Arc::new((session, secret))) }
    }

    pub fn env(&self) -> &Env {
        &self.party.env
    }

    pub fn identity(&self) -> Identity {
        match (&self.session, &self.party.keys) {
            (Some(session), _) => Identity::Session(session.0),
            (None, Keys::Server(id, _)) => Identity::Server(*id),
            (None, Keys::Client(_)) => Identity::Guest,
        }
    }

    pub fn server_keys(&self) -> Option<ServerKeys> {
        match &self.party.keys {
            Keys::Server(_, keys) => Some(keys.clone()),
            Keys::Client(_) => None,
        }
    }
}
