//! The bytes of writes that the kernel has handed us, and that are not done.
//!
//! They cannot be left with the kernel: to stop taking requests would stop everybody's, and those that
//! the writes wait for. So what a user has no room for in our memory waits in a file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};
use shoal_client::Charge;
use shoal_proto::Errno;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::convert::IO_BYTES;
use crate::users::User;

/// As long as a call that no server answers. Otherwise, in an outage, each roomful of writes would
/// add its own wait to that of the next.
const ROOM_TIMEOUT: Duration = Duration::from_secs(120);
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
    InMemory(Bytes, Room),
    /// With the rooms that it waits for.
    OnDisk(Vec<Arc<Semaphore>>, Spilled),
}

/// Of a user's room, and of that of all users.
pub type Room = Vec<OwnedSemaphorePermit>;

pub struct Spilled {
    overflow: Arc<Overflow>,
    offset: u64,
    len: usize,
    _charge: Charge,
}

impl Overflow {
    /// Call it before mounting, so that it cannot be on our own mount.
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
        user: &User,
        is_sequel: bool,
        overflow: Option<&Arc<Overflow>>,
        bytes: &[u8],
    ) -> Result<Self, Errno> {
        let take = |rooms: &[Arc<Semaphore>]| -> Option<Room> {
            let rooms = rooms.iter().cloned();
            rooms.map(|room| room.try_acquire_many_owned(bytes.len() as u32).ok()).collect()
        };
        let reserved = is_sequel.then_some(&user.reserved);
        if let Some(room) = take(&user.writing).or_else(|| take(reserved?)) {
            return Ok(Self::InMemory(Bytes::copy_from_slice(bytes), room));
        }
        let charge = user.overflow.charge(bytes.len());
        let spilled = overflow.zip(charge).and_then(|(file, charge)| file.put(bytes, charge));
        Ok(Self::OnDisk(reserved.unwrap_or(&user.writing).clone(), spilled.ok_or(Errno::NoMemory)?))
    }

    /// Keep the room until the write is done.
    pub async fn load(self) -> Result<(Bytes, Room), Errno> {
        let (rooms, spilled) = match self {
            Self::InMemory(bytes, room) => return Ok((bytes, room)),
            Self::OnDisk(rooms, spilled) => (rooms, spilled),
        };
        let mut room = Room::new();
        for part in rooms {
            let part = timeout(ROOM_TIMEOUT, part.acquire_many_owned(spilled.len as u32));
            room.push(part.await.map_err(|_| Errno::TimedOut)?.expect("it is never closed"));
        }
        let mut bytes = vec![0; spilled.len];
        spilled.overflow.file.read_exact_at(&mut bytes, spilled.offset).map_err(|_| Errno::Io)?;
        Ok((bytes.into(), room))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use shoal_client::Budget;

    use super::*;
    use crate::users::Users;

    #[tokio::test]
    async fn a_backlog_that_never_empties_keeps_its_bytes_in_a_file_of_its_own_length() {
        let (overflow, user) = (Arc::new(Overflow::new().unwrap()), Users::new(true, 0).get(0));
        let bytes = |number: u8| vec![number; IO_BYTES as usize >> (number % 3)];
        let mut waiting = VecDeque::new();
        for number in 0..30 {
            let charge = Budget::unlimited().charge(0).unwrap();
            waiting.push_back((number, overflow.put(&bytes(number), charge).unwrap()));
            if waiting.len() == 3 {
                let (number, oldest) = waiting.pop_front().unwrap();
                let (loaded, _) =
                    Payload::OnDisk(user.writing.clone(), oldest).load().await.unwrap();
                assert!(loaded == bytes(number));
            }
        }
        assert!(overflow.file.metadata().unwrap().len() <= 3 * u64::from(IO_BYTES));
    }
}
