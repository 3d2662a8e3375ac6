//! The memory in which programs see whether their answers still hold.

use std::hash::RandomState;
use std::io;
use std::os::fd::OwnedFd;
use std::ptr;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use shoal_client::{Client, Publisher};
use shoal_proto::board::Board;

/// Has `client` keep a board. Returns a descriptor that anybody may have: its seals leave the daemon's own
/// mapping as the only way to change it.
pub fn publish(client: &Client) -> io::Result<OwnedFd> {
    let file = memfd_create("shoal-board", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    let (bytes, rights) = (size_of::<Board>(), ProtFlags::READ | ProtFlags::WRITE);
    ftruncate(&file, bytes as u64)?;
    // SAFETY: the kernel chooses the address, it is never unmapped, and zeros are a board.
    let board =
        unsafe { &*mmap(ptr::null_mut(), bytes, rights, MapFlags::SHARED, &file, 0)?.cast() };
    let seals = SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
    fcntl_add_seals(&file, seals)?;
    client.publish(Publisher { board, secret: RandomState::new() });
    Ok(file)
}
