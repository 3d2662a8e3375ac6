//! The commands that tools and the preload library give through a descriptor.

use bytes::Bytes;
use fuser::{ReplyIoctl, Request};
use shoal_proto::{Errno, codec};
use shoal_vfs::{Handle, Ino};

use super::admission::{admit, serve};
use crate::dispatch::Dispatcher;

pub struct Ioctl<'a> {
    pub ino: Ino,
    pub handle: Handle,
    pub is_directory: bool,
    pub command: u32,
    pub argument: &'a [u8],
}

impl Ioctl<'_> {
    pub fn serve(
        self,
        names: &Dispatcher,
        data: &Dispatcher,
        request: &Request,
        reply: ReplyIoctl,
    ) {
        let Self { ino, handle, is_directory, command, argument } = self;
        match (command, is_directory) {
            (shoal_scan::ioctl::BEGIN, true) => {
                let options = codec::decode(argument).or(Err(Errno::Invalid));
                serve!(names, request, reply, |vfs, thread| {
                    vfs.directories.begin_scan(thread, handle, options?).await.and(Ok(Bytes::new()))
                });
            }
            (shoal_scan::ioctl::UNDELETE, true) => {
                let wanted = codec::decode(argument).or(Err(Errno::Invalid));
                serve!(names, request, reply, |vfs, thread| {
                    let begun = vfs.directories.begin_undelete(thread, handle, wanted?);
                    begun.await.and(Ok(Bytes::new()))
                });
            }
            (shoal_scan::ioctl::READ, true) => {
                serve!(names => None, request, reply, |vfs| vfs.directories.read_scan(handle).await)
            }
            (shoal_bypass::message::EXPIRE, true) => {
                let terms = codec::decode(argument).or(Err(Errno::Invalid));
                serve!(names, request, reply, |vfs, thread| {
                    vfs.directories.begin_purge(thread, handle, terms?).and(Ok(Bytes::new()))
                });
            }
            (shoal_bypass::message::LEND, false) => {
                let bytes = codec::decode(argument).or(Err(Errno::Invalid));
                let id = request.pid();
                serve!(data => None, request, reply, |vfs| {
                    admit(id)?;
                    let terms = vfs.bypass.lend(handle, bytes?).await.ok_or(Errno::WouldBlock)?;
                    Ok(Bytes::from(codec::encode(&terms)))
                });
            }
            _ if shoal_vfs::Flags::IOCTLS.contains(&command) => {
                let argument = Bytes::copy_from_slice(argument);
                serve!(names, request, reply, |vfs, thread| {
                    vfs.flags.ioctl(thread, vfs.claim_inode(ino).await?, command, argument).await
                });
            }
            _ => reply.error(fuser::Errno::ENOTTY),
        }
    }
}
