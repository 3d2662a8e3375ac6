//! The bytes of writes that the kernel has handed over, and that are not done.
//!
//! They cannot be left with the kernel: to stop taking requests would stop everybody's, and those that
//! the writes wait for. So what a user has no memory for waits in a file, as does what a limit delays.

use std::sync::Arc;
use std::time::Duration;

use shoal_client::{Overflow, Spilled};
use shoal_proto::Errno;
use shoal_vfs::{IO_BYTES, PendingWrite, User, WriteMemory};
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
    /// Copies `bytes` to where there is room, and never waits for that.
    pub fn take(user: Arc<User>, write: &PendingWrite, bytes: &[u8]) -> Result<Self, Errno> {
        let is_sequel = write.is_sequel();
        let in_memory = || {
            let _memory = user.try_write_memory(bytes.len(), is_sequel)?;
            Some(Self::InMemory(Loaded { bytes: bytes.into(), _memory }))
        };
        let on_disk = || {
            let spilled = Overflow::get()?.put(bytes, user.charge_overflow(bytes.len())?)?;
            Some(Self::OnDisk { spilled, user: user.clone(), is_sequel })
        };
        let taken = if write.is_delayed() {
            on_disk().or_else(in_memory)
        } else {
            in_memory().or_else(on_disk)
        };
        taken.ok_or(Errno::NoMemory)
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
