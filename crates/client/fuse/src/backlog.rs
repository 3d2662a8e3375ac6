//! The bytes of writes that the kernel has handed over, and that are not done.
//!
//! They cannot be left with the kernel: to stop taking requests would stop everybody's, and those that
//! the writes wait for. So what a user has no memory for waits in a file.

use std::sync::Arc;
use std::time::Duration;

use shoal_client::{Overflow, Spilled};
use shoal_proto::Errno;
use shoal_vfs::{IO_BYTES, User, WriteMemory};
use tokio::time::timeout;

/// As long as a call that no server answers. Otherwise, in an outage, the writes that fill the memory
/// would add their own wait to that of the next.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(120);
const _: () = assert!(IO_BYTES as usize <= Overflow::SLOT_BYTES);

/// The bytes of one write.
pub enum Payload {
    InMemory(Loaded),
    OnDisk { spilled: Spilled, user: Arc<User>, is_sequel: bool },
}

pub struct Loaded {
    bytes: Vec<u8>,
    _memory: WriteMemory,
}

impl Payload {
    /// Copies `bytes` to where there is room, and never waits for that. A request that `is_sequel` goes on
    /// with a long write.
    pub fn take(user: Arc<User>, is_sequel: bool, bytes: &[u8]) -> Result<Self, Errno> {
        if let Some(_memory) = user.try_write_memory(bytes.len(), is_sequel) {
            return Ok(Self::InMemory(Loaded { bytes: bytes.into(), _memory }));
        }
        let charge = user.charge_overflow(bytes.len());
        let spilled =
            Overflow::get().zip(charge).and_then(|(file, charge)| file.put(bytes, charge));
        Ok(Self::OnDisk { spilled: spilled.ok_or(Errno::NoMemory)?, user, is_sequel })
    }

    pub async fn load(self) -> Result<Loaded, Errno> {
        match self {
            Self::InMemory(loaded) => Ok(loaded),
            Self::OnDisk { spilled, user, is_sequel } => {
                let memory = timeout(MEMORY_TIMEOUT, user.write_memory(spilled.bytes(), is_sequel));
                let _memory = memory.await.map_err(|_| Errno::TimedOut)?;
                Ok(Loaded { bytes: spilled.read().map_err(|_| Errno::Io)?, _memory })
            }
        }
    }
}

impl AsRef<[u8]> for Loaded {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
