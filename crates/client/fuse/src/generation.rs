//! What tells this file system's file handles from those that it gave out before its last restore.
//!
//! A restore forgets inode numbers, and may give them out again. The kernel puts the generation into each handle, and
//! answers `ESTALE` to one that has another.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use fuser::{Generation, INodeNo};

/// A daemon serves one file system.
static GENERATION: AtomicU32 = AtomicU32::new(0);

/// Call it before any lookup is served: the kernel gives up an inode whose generation changes.
pub fn set(generation: u32) {
    GENERATION.store(generation, Relaxed);
}

/// The kernel makes the root's inode by itself, with a generation of zero.
pub fn of(inode: INodeNo) -> Generation {
    Generation(if inode == INodeNo::ROOT { 0 } else { GENERATION.load(Relaxed).into() })
}
