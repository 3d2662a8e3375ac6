//! The bytes of writes that the kernel has handed over, and that are not done.
//!
//! They cannot be left with the kernel: to stop taking requests would stop everybody's, and those that
//! the writes wait for. So what a user has no memory for waits in a file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};
use shoal_client::Charge;
use shoal_proto::Errno;
use shoal_vfs::{IO_BYTES, User, WriteMemory};
use tokio::time::timeout;

/// As long as a call that no server answers. Otherwise, in an outage, the writes that fill the memory
/// would add their own wait to that of the next.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(120);
/// No write is larger.
const SLOT_BYTES: u64 = IO_BYTES as u64;

/// A sparse file without a name, on the local disk. It has a slot for each write that is in it at once.
pub struct Overflow {
    file: File,
    /// Where the free slots begin, and where the last slot ends.
    slots: Mutex<(Vec<u64>, u64)>,
}

/// The bytes of one write.
pub enum Payload {
    InMemory(Loaded),
    OnDisk { spilled: Spilled, user: Arc<User>, is_sequel: bool },
}

pub struct Loaded {
    bytes: Vec<u8>,
    _memory: WriteMemory,
}

pub struct Spilled {
    overflow: Arc<Overflow>,
    offset: u64,
    len: usize,
    _charge: Charge,
}

impl Overflow {
    pub fn new() -> std::io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let open = |dir| rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR);
        let file = open("/var/tmp".into()).or_else(|_| open(std::env::temp_dir()))?;
        Ok(Self { file: file.into(), slots: Mutex::default() })
    }

    fn put(self: &Arc<Self>, bytes: &[u8], _charge: Charge) -> Option<Spilled> {
        let offset = {
            let (free, end) = &mut *self.slots.lock();
            free.pop().unwrap_or_else(|| std::mem::replace(end, *end + SLOT_BYTES))
        };
        let spilled = Spilled { overflow: self.clone(), offset, len: bytes.len(), _charge };
        self.file.write_all_at(bytes, offset).ok().and(Some(spilled))
    }
}

impl Spilled {
    fn read(&self) -> std::io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len];
        self.overflow.file.read_exact_at(&mut bytes, self.offset).and(Ok(bytes))
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let Overflow { file, slots } = &*self.overflow;
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _used_again_in_the_end = fallocate(file, hole, self.offset, SLOT_BYTES);
        slots.lock().0.push(self.offset);
    }
}

impl Payload {
    /// Copies `bytes` to where there is room, and never waits for that. A request that `is_sequel` goes on
    /// with a long write.
    pub fn take(
        user: Arc<User>,
        is_sequel: bool,
        overflow: Option<&Arc<Overflow>>,
        bytes: &[u8],
    ) -> Result<Self, Errno> {
        if let Some(_memory) = user.try_write_memory(bytes.len(), is_sequel) {
            return Ok(Self::InMemory(Loaded { bytes: bytes.into(), _memory }));
        }
        let charge = user.charge_overflow(bytes.len());
        let spilled = overflow.zip(charge).and_then(|(file, charge)| file.put(bytes, charge));
        Ok(Self::OnDisk { spilled: spilled.ok_or(Errno::NoMemory)?, user, is_sequel })
    }

    pub async fn load(self) -> Result<Loaded, Errno> {
        match self {
            Self::InMemory(loaded) => Ok(loaded),
            Self::OnDisk { spilled, user, is_sequel } => {
                let memory = timeout(MEMORY_TIMEOUT, user.write_memory(spilled.len, is_sequel));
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

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use shoal_client::Budget;

    use super::*;

    #[test]
    fn a_backlog_that_never_empties_keeps_its_bytes_in_a_file_of_its_own_length() {
        let overflow = Arc::new(Overflow::new().unwrap());
        let bytes = |number: u8| vec![number; IO_BYTES as usize >> (number % 3)];
        let mut waiting = VecDeque::new();
        for number in 0..30 {
            let charge = Budget::unlimited().charge(0).unwrap();
            waiting.push_back((number, overflow.put(&bytes(number), charge).unwrap()));
            if waiting.len() == 3 {
                let (number, oldest) = waiting.pop_front().unwrap();
                assert!(oldest.read().unwrap() == bytes(number));
            }
        }
        assert!(overflow.file.metadata().unwrap().len() <= 3 * u64::from(IO_BYTES));
    }
}
