//! The files of a thread that are read at nearly every request. To open one costs twice as much as to read it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;

/// The threads of a job have ids in a row, and so rarely share a slot.
const SLOTS: usize = 128;

/// A thread, and its open file.
type Slot = Mutex<Option<(u32, Arc<File>)>>;

/// One file of `/proc/TID`, kept open for the threads that were looked at last. An open file never shows
/// a later thread of the same id, and the kernel checks the right to look at each read.
pub(crate) struct ThreadFile {
    name: &'static str,
    slots: [Slot; SLOTS],
}

impl ThreadFile {
    pub const fn new(name: &'static str) -> Self {
        Self { name, slots: [const { Mutex::new(None) }; SLOTS] }
    }

    /// As much as `room` takes. This waits while `thread` is in the midst of `execve`.
    pub fn read<'a>(&self, thread: u32, room: &'a mut [u8]) -> io::Result<&'a str> {
        let slot = &self.slots[thread as usize % SLOTS];
        let kept = slot.lock().clone().filter(|(of, _)| *of == thread);
        let length = match kept.and_then(|(_, file)| file.read_at(room, 0).ok()) {
            Some(length) => length,
            None => {
                let file = Arc::new(File::open(format!("/proc/{thread}/{}", self.name))?);
                *slot.lock() = Some((thread, file.clone()));
                file.read_at(room, 0)?
            }
        };
        str::from_utf8(&room[..length]).map_err(io::Error::other)
    }
}
