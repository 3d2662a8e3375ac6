//! A thread's mapping of a daemon's board.

use std::os::fd::OwnedFd;
use std::ptr;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::time::{ClockId, clock_gettime};
use shoal_proto::Time;
use shoal_proto::board::{Board, Proof};

pub struct MappedBoard(*const Board);

pub fn now() -> Time {
    Time(clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted"))
}

impl MappedBoard {
    pub fn new(file: OwnedFd) -> Option<Self> {
        let bytes = size_of::<Board>();
        // SAFETY: the kernel chooses the address.
        let board =
            unsafe { mmap(ptr::null_mut(), bytes, ProtFlags::READ, MapFlags::SHARED, file, 0) };
        Some(Self(board.ok()?.cast()))
    }

    pub fn upholds(&self, proof: &Proof, now: Time) -> bool {
        // SAFETY: it is mapped for as long as we live, cannot shrink, and is a board whatever it holds.
        unsafe { &*self.0 }.upholds(proof, now)
    }
}

impl Drop for MappedBoard {
    fn drop(&mut self) {
        // SAFETY: this is its last use.
        let _cannot_fail = unsafe { munmap(self.0.cast_mut().cast(), size_of::<Board>()) };
    }
}
