//! How the two ends of a connection prove who they are, in one round trip.
//!
//! 1. The dialer says who it is, at which levels it can work, which generations of keys it holds,
//!    and a fresh nonce.
//! 2. The acceptor answers with a nonce of its own and its proof, or says why not. If it wants
//!    TLS, it asks for that first, and the rest goes on inside.
//! 3. The dialer sends its proof, and frames right behind it.
//!
//! A proof is a keyed hash of all that was said and of which end gives it, so none can be replayed
//! or reflected. Each message starts with the protocol's name and version, in a form that is fixed
//! for good, and ends with a checksum. The proofs would catch corruption too, but would take it for a
//! wrong key, and a dialer does not try again after that.
//!
//! An end that has a [formation](crate::Pledge) names it behind its message of step 1 or 2, where
//! a release that knows of none does not look. So the check needs no level.

use std::io;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_config::{ClusterId, Fingerprint, Key, SessionSecret};
use shoal_proto::level::Levels;
use shoal_proto::{NodeId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::datagrams::Track;
use crate::keyring::Keys;
use crate::tls::{self, Binding};
use crate::turnstile::Turnstile;
use crate::{Corrupt, Endpoint, Identity, Lane, Stream};

const MAGIC: [u8; 5] = *b"Shoal";
/// Fixed: what is sent changes by [levels](shoal_proto::level). Other versions had none.
const VERSION: u16 = 11;

/// Why there is no connection.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error("{0}")]
    Io(#[source] io::Error),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
    #[error("it does not answer")]
    Silent,
    #[error("it does not speak Shoal's protocol")]
    Garbled,
    #[error("it speaks version {0} of the protocol, and this program version {VERSION}")]
    Version(u16),
    #[error("{0}")]
    Rejected(#[from] Rejection),
    #[error("it does not hold this cluster's keys")]
    Unproven,
}

impl From<io::Error> for DialError {
    fn from(error: io::Error) -> Self {
        if tls::is_corruption(&error) { Corrupt::found().into() } else { Self::Io(error) }
    }
}

impl DialError {
    /// Whether an operator should hear of it.
    pub fn is_news(&self) -> bool {
        self.is_misconfiguration() || matches!(self, Self::Rejected(Rejection::OtherFormation))
    }

    /// Whether only an operator can put it right.
    pub fn is_misconfiguration(&self) -> bool {
        !matches!(
            self,
            Self::Io(_)
                | Self::Corrupt(_)
                | Self::Silent
                // The server may come back on its own disk, and its clients wait for that.
                | Self::Rejected(Rejection::NotServed | Rejection::OtherFormation)
        )
    }
}

/// Why a server has turned a dialer away, in words for the dialer's operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("it belongs to another cluster; check `cluster` and the address")]
    OtherCluster,
    #[error("the key is wrong or has been revoked; check `key_file`")]
    UnknownKey,
    #[error("the address now belongs to server {0}")]
    OtherServer(NodeId),
    #[error("this key may not use that service")]
    NotAdmitted,
    #[error("it is still starting, or has another role")]
    NotServed,
    #[error("it works at {0}, and this program cannot; install a release that can")]
    OtherLevels(Levels),
    /// Only to a dialer that has named its own.
    #[error("its disk is of another file system; was it started before that was mounted?")]
    OtherFormation,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub cluster: ClusterId,
    pub lane: Lane,
    pub identity: Identity,
    pub expected: Option<NodeId>,
    /// Newest first. During a rotation the acceptor may not have the newest yet.
    pub keys: Vec<Fingerprint>,
    pub nonce: [u8; 16],
    pub levels: Levels,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Greeting {
    Rejected(Rejection),
    Encrypt,
    Challenge(Challenge, Vec<u8>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Challenge {
    pub server: NodeId,
    pub key: Fingerprint,
    pub nonce: [u8; 16],
}

/// A dialer that has proved what it said.
pub(crate) struct Admitted {
    pub stream: Box<dyn Stream>,
    pub lane: Lane,
    pub identity: Identity,
    pub key: Fingerprint,
    pub track: Option<Arc<Track>>,
}

/// A server that has done so.
pub(crate) struct Introduced {
    pub stream: Box<dyn Stream>,
    pub server: NodeId,
    pub track: Option<Arc<Track>>,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) enum End {
    Dialer,
    Acceptor,
}

/// All that the two ends have said, and what else they must both know.
#[derive(Serialize)]
pub(crate) struct Transcript<'a> {
    pub hello: &'a Hello,
    pub challenge: Challenge,
    pub secret: Option<SessionSecret>,
    /// `None` without TLS. So nobody in between can talk a dialer out of encrypting either.
    pub binding: Option<Binding>,
}

impl Transcript<'_> {
    fn claim(&self, by: End) -> Vec<u8> {
        codec::encode(&(by, self))
    }

    pub fn proof(&self, by: End, key: &Key) -> [u8; 32] {
        key.tag(&self.claim(by)).into()
    }

    fn is_proven(&self, by: End, key: &Key, proof: &[u8]) -> bool {
        key.tag(&self.claim(by)) == *proof
    }

    /// For the datagrams of a session, as this `end` has them. Their key is never sent.
    fn track(&self, end: End, key: &Key, stream: &dyn Stream) -> Option<Arc<Track>> {
        let path = (self.hello.lane == Lane::Session).then(|| stream.path())??;
        let key = key.tag(&codec::encode(&("datagrams", self))).into();
        Some(match end {
            End::Dialer => Track::new(key, Identity::Server(self.challenge.server), path, true),
            End::Acceptor => Track::new(key, self.hello.identity, path, false),
        })
    }
}

/// The dialer's part.
pub(crate) async fn introduce(
    mut stream: Box<dyn Stream>,
    endpoint: &Endpoint,
    lane: Lane,
    expected: Option<NodeId>,
) -> Result<Introduced, DialError> {
    let (keys, identity) = (endpoint.party.keyring.current(), endpoint.identity());
    let (cluster, nonce) = (endpoint.party.cluster, endpoint.env().draw());
    let levels = endpoint.levels(identity);
    let hello =
        Hello { cluster, lane, identity, expected, keys: keys.fingerprints(), nonce, levels };
    send_naming(&mut *stream, &hello, endpoint.pledge.formation()).await?;

    let mut binding = None;
    let (challenge, proof, formation) = loop {
        let (greeting, formation) = receive_named(&mut *stream).await?;
        match greeting {
            Greeting::Rejected(rejection) => return Err(rejection.into()),
            Greeting::Encrypt if binding.is_some() => return Err(DialError::Garbled),
            Greeting::Encrypt => {
                let (encrypted, session) = Box::pin(tls::connect(stream)).await?;
                (stream, binding) = (encrypted, Some(session));
            }
            Greeting::Challenge(challenge, proof) => break (challenge, proof, formation),
        }
    };
    let key = match &*keys {
        Keys::Server(_, keys) => {
            shared_key(keys.find(challenge.key).ok_or(DialError::Unproven)?, identity)
        }
        Keys::Client(keys) => keys.key.clone(),
    };
    let secret = endpoint.session.as_ref().map(|session| session.1);
    let transcript = Transcript { hello: &hello, challenge, secret, binding };
    let is_proven = match (identity, &*keys) {
        (Identity::Guest, Keys::Client(keys)) => {
            keys.is_signed_by_server(&transcript.claim(End::Acceptor), &proof)
        }
        _ => transcript.is_proven(End::Acceptor, &key, &proof),
    };
    if !is_proven {
        return Err(DialError::Unproven);
    }
    // A client belongs to the file system that first serves it, also after an eviction.
    if lane == Lane::Session && matches!(*keys, Keys::Client(_)) {
        endpoint.pledge.assume(formation);
    }
    send(&mut *stream, &transcript.proof(End::Dialer, &key)).await?;
    let track = transcript.track(End::Dialer, &key, &*stream);
    Ok(Introduced { stream, server: challenge.server, track })
}

/// The acceptor's part.
pub(crate) async fn admit(
    mut stream: Box<dyn Stream>,
    endpoint: &Endpoint,
    turnstile: &Turnstile,
    is_served: impl FnOnce(Lane) -> bool,
) -> Result<Admitted, DialError> {
    let (hello, formation): (Hello, _) = match receive_named(&mut *stream).await {
        Err(DialError::Version(theirs)) => {
            // Any message will do: it starts with our version.
            send(&mut *stream, &()).await?;
            return Err(DialError::Version(theirs));
        }
        other => other?,
    };
    let keys = endpoint.party.keyring.current();
    let Keys::Server(server, keys) = &*keys else { return Err(Rejection::NotServed.into()) };
    let levels = endpoint.levels(hello.identity);
    let verdict = match hello.keys.iter().find_map(|key| Some((*key, keys.find(*key)?))) {
        _ if hello.cluster != endpoint.party.cluster => Err(Rejection::OtherCluster),
        None => Err(Rejection::UnknownKey),
        _ if hello.expected.is_some_and(|id| id != *server) => Err(Rejection::OtherServer(*server)),
        _ if !hello.levels.overlaps(levels) => Err(Rejection::OtherLevels(levels)),
        _ if !hello.lane.admits(hello.identity) => Err(Rejection::NotAdmitted),
        _ if !is_served(hello.lane) => Err(Rejection::NotServed),
        Some(generation) => {
            endpoint.vet_formation(hello.lane, hello.identity, formation).map(|()| generation)
        }
    };
    let (fingerprint, generation) = match verdict {
        Ok(generation) => generation,
        Err(rejection) => {
            send(&mut *stream, &Greeting::Rejected(rejection)).await?;
            return Err(rejection.into());
        }
    };

    if hello.lane.can_wait(hello.identity) {
        turnstile.pass(&mut *stream).await?;
    }

    let mut binding = None;
    if endpoint.requires_tls {
        send(&mut *stream, &Greeting::Encrypt).await?;
        let (encrypted, session) = Box::pin(tls::accept(stream)).await?;
        (stream, binding) = (encrypted, Some(session));
    }
    let secret = match hello.identity {
        Identity::Session(session) => Some(keys.session_secret(session)),
        Identity::Server(_) | Identity::Guest => None,
    };
    let challenge = Challenge { server: *server, key: fingerprint, nonce: endpoint.env().draw() };
    let transcript = Transcript { hello: &hello, challenge, secret, binding };
    let key = shared_key(generation, hello.identity);
    let proof = match hello.identity {
        // A guest has no secret that other clients lack, so only a signature can convince it.
        Identity::Guest => generation.sign(&transcript.claim(End::Acceptor)),
        _ => transcript.proof(End::Acceptor, &key).into(),
    };
    let greeting = Greeting::Challenge(challenge, proof);
    send_naming(&mut *stream, &greeting, endpoint.pledge.formation()).await?;

    let proof: [u8; 32] = receive(&mut *stream).await?;
    if !transcript.is_proven(End::Dialer, &key, &proof) {
        return Err(DialError::Unproven);
    }
    // A server's entries may hold whatever it is pledged to, and come before any orders do.
    if hello.lane.is_raft() {
        endpoint.pledge.raise(hello.levels.oldest).await?;
    }
    let track = transcript.track(End::Acceptor, &key, &*stream);
    let Hello { lane, identity, .. } = hello;
    Ok(Admitted { stream, lane, identity, key: fingerprint, track })
}

/// The key of this generation that `dialer` must hold.
fn shared_key(generation: &Key, dialer: Identity) -> Key {
    match dialer {
        Identity::Server(_) => generation.clone(),
        Identity::Guest | Identity::Session(_) => generation.client_key(),
    }
}

/// How every message of a handshake begins.
pub fn lead_in() -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes()].concat()
}

pub(crate) async fn send(stream: &mut dyn Stream, message: &impl Serialize) -> io::Result<()> {
    send_naming(stream, message, None).await
}

/// A length of one byte bounds what a stranger can make us hold.
async fn send_naming(
    stream: &mut dyn Stream,
    message: &impl Serialize,
    formation: Option<u64>,
) -> io::Result<()> {
    let mut body = codec::encode(message);
    body.extend(formation.into_iter().flat_map(u64::to_le_bytes));
    body.extend(checksum(&body));
    let length = u8::try_from(body.len()).expect("handshake messages are short");
    stream.write_all(&[lead_in(), vec![length], body].concat()).await?;
    stream.flush().await
}

pub(crate) async fn receive<T: DeserializeOwned>(stream: &mut dyn Stream) -> Result<T, DialError> {
    Ok(receive_named(stream).await?.0)
}

/// A message, and its sender's formation.
async fn receive_named<T: DeserializeOwned>(
    stream: &mut dyn Stream,
) -> Result<(T, Option<u64>), DialError> {
    let mut preamble = [0; 8];
    stream.read_exact(&mut preamble).await?;
    let [magic @ .., low, high, length] = preamble;
    match magic.iter().zip(&MAGIC).filter(|(theirs, ours)| theirs != ours).count() {
        0 => {}
        // Another protocol would not come so close.
        1 => return Err(Corrupt::found().into()),
        _ => return Err(DialError::Garbled),
    }
    let mut body = vec![0; length.into()];
    stream.read_exact(&mut body).await?;
    let verified = body.split_last_chunk().filter(|(message, sum)| checksum(message) == **sum);
    match (u16::from_le_bytes([low, high]), verified) {
        (VERSION, Some((message, _))) => {
            let (message, rest) = codec::decode_prefix(message).map_err(|_| DialError::Garbled)?;
            Ok((message, rest.first_chunk().copied().map(u64::from_le_bytes)))
        }
        (VERSION, None) | (_, Some(_)) => Err(Corrupt::found().into()),
        (other, None) => Err(DialError::Version(other)),
    }
}

/// It depends on our version, so it tells a peer of another from a version that was corrupted.
fn checksum(message: &[u8]) -> [u8; 4] {
    let mut checksum = crc32fast::Hasher::new_with_initial(VERSION.into());
    checksum.update(message);
    checksum.finalize().to_le_bytes()
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Hello, Greeting)>("wire: handshake");
}
