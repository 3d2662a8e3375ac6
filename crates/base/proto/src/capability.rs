//! A metadata server's signed word that a session has opened a file.

use serde::{Deserialize, Serialize};

use crate::data::ShareKey;
use crate::{Errno, FileId, Rights, SessionId};

/// What an open file descriptor is to the kernel: permission checked once, and good from then on,
/// whatever becomes of the file's mode. No other session can use it, but to open the file again after an
/// eviction, so it must be kept as secret as the file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability {
    pub file: FileId,
    pub rights: Rights,
    seal: [u8; 16],
}

impl Capability {
    /// A key for this file's share of its session's pack of this `serial`. No other client can work
    /// it out, since none knows the seal.
    pub fn share_key(&self, serial: u64) -> ShareKey {
        let secret = [&self.seal[..], &serial.to_le_bytes()].concat();
        let key = blake3::derive_key("shoal: the key of a file's share of a pack", &secret);
        ShareKey(*key.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Seals and checks capabilities. Every server has it, and no client.
#[derive(Clone)]
pub struct CapabilityKey(pub [u8; 32]);

impl CapabilityKey {
    pub fn issue(&self, session: SessionId, file: FileId, rights: Rights) -> Capability {
        let mut claim = [rights.0; 17];
        claim[..8].copy_from_slice(&session.0.to_le_bytes());
        claim[8..16].copy_from_slice(&file.0.to_le_bytes());
        let hash = blake3::keyed_hash(&self.0, &claim);
        let seal = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Capability { file, rights, seal }
    }

    /// The first serial of a server's own session, whose objects may use the room that is kept for
    /// [freeing more](crate::data::ObjectId::FIRST_FREEING_SERIAL). No client can work out its own.
    pub fn freeing_serial(&self, session: SessionId) -> u64 {
        let secret = blake3::keyed_hash(&self.0, &session.0.to_le_bytes());
        let bits = u32::from_le_bytes(*secret.as_bytes().first_chunk().expect("it has 32 bytes"));
        1 << 62 | u64::from(bits >> 2) << 32
    }

    /// Whether `shown` was issued to `session`, and gives it all of `wanted`.
    pub fn check(
        &self,
        session: SessionId,
        shown: &Capability,
        wanted: Rights,
    ) -> Result<(), Errno> {
        let genuine = self.issue(session, shown.file, shown.rights);
        // One wide comparison, whose time does not tell how many leading bytes were right.
        let sealed = u128::from_le_bytes(genuine.seal) == u128::from_le_bytes(shown.seal);
        (sealed && shown.rights.contains(wanted)).then_some(()).ok_or(Errno::Denied)
    }
}
