//! The secrets of a cluster. `docs/admin/security.md` says who holds which, and what each allows.

use std::fmt;
use std::path::Path;

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use shoal_proto::{CapabilityKey, SessionId};

use crate::file::{self, Error};

/// A handshake names them all, and is short.
const MAX_GENERATIONS: usize = 8;

/// Proves that a connection is a certain session's. Only that session and the servers know it.
pub type SessionSecret = [u8; 32];

/// Names a generation of keys without giving them away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// 32 secret bytes. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key(#[serde(with = "hex")] [u8; 32]);

impl Key {
    /// A tag that only a holder of this key can compute. Comparing two takes constant time.
    pub fn tag(&self, message: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.0, message)
    }

    /// Signs as a server, for [`ClientKeys::is_signed_by_server`].
    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.signer().sign(message).as_ref().to_vec()
    }

    /// The key that a server key's clients hold. There is no way back.
    pub fn client_key(&self) -> Self {
        self.derive("shoal 1 client key")
    }

    /// A generation goes by the fingerprint of its [`Self::client_key`].
    pub fn fingerprint(&self) -> Fingerprint {
        let Self(hash) = self.derive("shoal 1 fingerprint");
        Fingerprint(*hash.first_chunk().expect("a key has 32 bytes"))
    }

    fn signer(&self) -> Ed25519KeyPair {
        let Self(seed) = self.derive("shoal 1 signing key");
        Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed")
    }

    fn derive(&self, purpose: &str) -> Self {
        Self(blake3::derive_key(purpose, &self.0))
    }
}

/// What every server holds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerKeys {
    /// Seals capabilities and session secrets. Rotation leaves it alone, so that sessions and open
    /// files outlive one; without a current key it opens no connection.
    seal: Key,
    /// Every generation that is still accepted, newest first. Never empty.
    generations: Vec<Key>,
}

impl ServerKeys {
    pub fn generate() -> Self {
        Self { seal: Key(random_bytes()), generations: vec![Key(random_bytes())] }
    }

    /// Keys that anyone can guess, for simulations.
    #[cfg(feature = "fakes")]
    pub fn from_seed(seed: u64) -> Self {
        let seal = Key(blake3::hash(&seed.to_le_bytes()).into());
        Self { generations: vec![seal.derive("shoal 1 simulation")], seal }
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let keys: Self = file::read_secret(path, "server")?;
        if !(1..=MAX_GENERATIONS).contains(&keys.generations.len()) {
            let reason = format!("it must hold from 1 to {MAX_GENERATIONS} generations of keys");
            return Err(Error::Invalid { path: path.into(), reason });
        }
        Ok(keys)
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::write_secret(path, self)
    }

    /// Adds a generation, and goes on accepting the others. Returns whether there was room.
    pub fn rotate(&mut self) -> bool {
        let has_room = self.generations.len() < MAX_GENERATIONS;
        if has_room {
            self.generations.insert(0, Key(random_bytes()));
        }
        has_room
    }

    /// Stops accepting all generations but the newest.
    pub fn revoke_old(&mut self) {
        self.generations.truncate(1);
    }

    /// Of each generation, newest first.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.generations.iter().map(|key| key.client_key().fingerprint())
    }

    pub fn find(&self, wanted: Fingerprint) -> Option<&Key> {
        self.fingerprints().position(|found| found == wanted).map(|index| &self.generations[index])
    }

    /// What to give to clients: the newest generation.
    pub fn client(&self) -> ClientKeys {
        let newest = &self.generations[0];
        let server = newest.signer().public_key().as_ref().try_into();
        ClientKeys { key: newest.client_key(), server: server.expect("a public key has 32 bytes") }
    }

    pub fn capability_key(&self) -> CapabilityKey {
        CapabilityKey(self.seal.derive("shoal 1 capability key").0)
    }

    pub fn session_secret(&self, session: SessionId) -> SessionSecret {
        self.seal.derive("shoal 1 session secret").tag(&session.0.to_le_bytes()).into()
    }
}

/// What every client machine holds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientKeys {
    pub key: Key,
    /// The servers' public key. All clients share `key`, so it could not tell a server from a
    /// client that poses as one.
    #[serde(with = "hex")]
    server: [u8; 32],
}

impl ClientKeys {
    pub fn load(path: &Path) -> Result<Self, Error> {
        file::read_secret(path, "client")
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::write_secret(path, self)
    }

    pub fn is_signed_by_server(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.server).verify(message, signature).is_ok()
    }
}

/// From the kernel, and fit for a secret.
pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}
