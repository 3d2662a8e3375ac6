//! The file that a thread has opened last. Most programs `fstat` it at once, and read it until a read gives nothing.
//! What the thread knows of its path answers both.

use std::cell::Cell;
use std::os::fd::RawFd;

use crate::inside::Inside;
use crate::stat::Status;
use crate::{link, places};

thread_local! {
    /// Its descriptor and its size. This is only a hint, which spares all other descriptors a look.
    static FRESH: Cell<Option<(RawFd, u64)>> = const { Cell::new(None) };
}

pub fn note(descriptor: RawFd, size: u64) {
    FRESH.set(Some((descriptor, size)));
}

/// As `fstat(2)`.
pub fn fstat(descriptor: RawFd) -> Option<Status> {
    FRESH.get().filter(|(fresh, _)| *fresh == descriptor)?;
    let (_inside, hint) = (Inside::enter()?, FRESH.take());
    let open = places::look_into(descriptor)?;
    let stat = link::known(|answers| answers.get_opened(&open))?;
    FRESH.set(hint);
    Some(Status::new(open, &stat))
}

/// Whether the file surely has no byte at `offset`, which is worked out only for the fresh descriptor.
pub fn ends_by(descriptor: RawFd, offset: impl FnOnce() -> Option<u64>) -> bool {
    FRESH.get().is_some_and(|(fresh, size)| {
        fresh == descriptor
            && offset() == Some(size)
            && fstat(descriptor).is_some_and(|it| it.to_statx(libc::STATX_SIZE).stx_size <= size)
    })
}
