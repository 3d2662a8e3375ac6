//! Who is at each end of a connection, and what it is for.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_config::{ClientConfig, ClientKeys, ClusterId, NodeConfig, ServerKeys, SessionSecret};
use shoal_proto::level::Levels;
use shoal_proto::{NodeId, SessionId};

use crate::keyring::{Keyring, Keys};
use crate::{Env, Pledge, Rejection};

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
    /// Raft's entries and snapshots.
    RaftEntries,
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
    /// To a metadata server, for it to ask the managers: from clients, and from other
    /// servers that cannot reach them.
    ManagerProxy,
    /// From a server that cannot reach the managers to one that may have a later map.
    Gossip,
    /// Raft's answers to entries.
    Receipt,
    /// Between servers, to try their links.
    Probe,
    /// Between relays, from level 6 on: the lookups of steady readers, and their replies.
    Express,
}

impl Lane {
    /// Whether no file operation, and no server, waits for such a connection.
    pub(crate) fn can_wait(self, peer: Identity) -> bool {
        matches!(self, Self::Manager | Self::ManagerProxy) && !matches!(peer, Identity::Server(_))
    }

    /// Whether a dialer's other threads may write to its socket, and spare its task a wake-up. Not if
    /// that task gathers messages, nor if it must be prompt: a writer may lose its core in the act.
    pub(crate) fn lets_senders_write(self) -> bool {
        !matches!(self, Self::Session | Self::Consensus)
    }

    /// Whether it carries the messages of Raft groups.
    pub(crate) fn is_raft(self) -> bool {
        matches!(self, Self::Consensus | Self::RaftEntries | Self::Receipt)
    }

    pub(crate) fn admits(self, peer: Identity) -> bool {
        match self {
            Self::Consensus
            | Self::RaftEntries
            | Self::Receipt
            | Self::Control
            | Self::Forward
            | Self::Bulk
            | Self::Express
            | Self::Gossip
            | Self::Probe => {
                matches!(peer, Identity::Server(_))
            }
            Self::Session => matches!(peer, Identity::Session(_)),
            Self::Manager | Self::Object | Self::ManagerProxy => true,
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
    /// Whether it has those who dial it encrypt. A dialer does as the server asks.
    pub(crate) requires_tls: bool,
    pub(crate) pledge: Arc<Pledge>,
}

pub(crate) struct Party {
    env: Env,
    pub cluster: ClusterId,
    pub keyring: Keyring,
}

impl Endpoint {
    /// It follows changes to the key file, as does [`Self::for_client`].
    pub fn for_node(config: &NodeConfig) -> Result<Self, shoal_config::Error> {
        let keys = Keys::Server(config.id, config.keys()?);
        let keyring = Keyring::new(keys, Some(config.key_file.clone()));
        let env = Env::on_networks(config.source, &config.networks, &config.fallback_networks);
        let endpoint = Self::new(env, config.cluster, keyring);
        Ok(Self { requires_tls: config.tls, ..endpoint })
    }

    /// Bound by the pledges in a server's data directory, and making its own there.
    pub fn pledged_in(self, data_dir: &shoal_datadir::Anchor) -> Self {
        Self { pledge: Arc::new(Pledge::of(data_dir.clone())), ..self }
    }

    pub fn for_client(config: &ClientConfig) -> Result<Self, shoal_config::Error> {
        let keyring = Keyring::new(Keys::Client(config.keys()?), Some(config.key_file.clone()));
        let env = Env::on_networks(config.source, &config.networks, &config.fallback_networks);
        Ok(Self::new(env, config.cluster, keyring))
    }

    pub fn server(env: Env, cluster: ClusterId, id: NodeId, keys: ServerKeys) -> Self {
        Self::new(env, cluster, Keyring::new(Keys::Server(id, keys), None))
    }

    pub fn guest(env: Env, cluster: ClusterId, keys: ClientKeys) -> Self {
        Self::new(env, cluster, Keyring::new(Keys::Client(keys), None))
    }

    pub(crate) fn new(env: Env, cluster: ClusterId, keyring: Keyring) -> Self {
        Self {
            party: Arc::new(Party { env, cluster, keyring }),
            session: None,
            requires_tls: false,
            pledge: Arc::default(),
        }
    }

    /// The same party, whose connections are those of a session.
    pub fn with_session(&self, session: SessionId, secret: SessionSecret) -> Self {
        Self { session: Some(Arc::new((session, secret))), ..self.clone() }
    }

    /// For a server whose disk is simulated.
    #[cfg(feature = "fakes")]
    pub fn with_pledge(self, pledge: Arc<Pledge>) -> Self {
        Self { pledge, ..self }
    }

    pub fn env(&self) -> &Env {
        &self.party.env
    }

    pub fn pledge(&self) -> &Arc<Pledge> {
        &self.pledge
    }

    /// Those at which this end can work on a connection that `dialer` has made. A server is sent
    /// whatever the cluster's level allows, but a client only what it has asked for.
    pub(crate) fn levels(&self, dialer: Identity) -> Levels {
        match dialer {
            Identity::Server(_) => self.pledge.levels(),
            Identity::Guest | Identity::Session(_) => Levels::SERVED,
        }
    }

    /// Whether one who is of formation `theirs` may use a lane here. One who names none is a new
    /// client, an empty server or an earlier release.
    pub(crate) fn vet_formation(
        &self,
        lane: Lane,
        dialer: Identity,
        theirs: Option<u64>,
    ) -> Result<(), Rejection> {
        match (self.pledge.formation(), theirs) {
            // The managers vet a server by its heartbeats, and must learn of those that they refuse.
            _ if lane == Lane::Manager && matches!(dialer, Identity::Server(_)) => Ok(()),
            (Some(ours), Some(theirs)) if ours != theirs => Err(Rejection::OtherFormation),
            // It may yet join another, and must hold nothing of this one then. But an empty manager
            // has no leader to hear from until it has answered the others.
            (None, Some(_)) if !lane.is_raft() && lane != Lane::Probe => Err(Rejection::NotServed),
            _ => Ok(()),
        }
    }

    pub fn identity(&self) -> Identity {
        match (&self.session, &*self.party.keyring.current()) {
            (Some(session), _) => Identity::Session(session.0),
            (None, Keys::Server(id, _)) => Identity::Server(*id),
            (None, Keys::Client(_)) => Identity::Guest,
        }
    }

    pub fn server_keys(&self) -> Option<ServerKeys> {
        match &*self.party.keyring.current() {
            Keys::Server(_, keys) => Some(keys.clone()),
            Keys::Client(_) => None,
        }
    }
}
