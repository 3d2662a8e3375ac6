//! Extended attributes. A few names stand for no attribute, and are ways to the daemon itself.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::{ReplyEmpty, ReplyXattr, Request};
use shoal_bypass::message::{REMOVE_XATTR, XATTR as BYPASS_XATTR};
use shoal_bypass_server::Server;
use shoal_proto::Errno;
use shoal_vfs::Ino;

use super::admission::serve;
use crate::convert;
use crate::dispatch::Dispatcher;
use crate::linux::BARRIER_XATTR;
use crate::replies::Reply;

/// Shows those of a mount's options that the kernel's table omits, as `shoal mount -o` takes them.
pub const UNLISTED_XATTR: &str = "system.shoal.options";

pub struct Xattrs {
    pub names: Dispatcher,
    pub bypass: Arc<OnceLock<Arc<Server>>>,
    pub unlisted_options: Bytes,
}

impl Xattrs {
    pub fn get(&self, request: &Request, ino: Ino, name: &OsStr, buffer: u32, reply: ReplyXattr) {
        if name == BYPASS_XATTR {
            let address = self.bypass.get().and_then(|it| it.address());
            return reply.send(address.map(|it| (it, buffer)).ok_or(Errno::NoAttribute));
        }
        if name == UNLISTED_XATTR {
            return reply.send(Ok((self.unlisted_options.clone(), buffer)));
        }
        if let Some(connection) = name.as_bytes().strip_prefix(REMOVE_XATTR.as_bytes()) {
            let bypass = self.bypass.get().cloned().ok_or(Errno::NoAttribute);
            let connection = Vec::from(connection);
            return serve!(self.names, request, reply, |_vfs, thread| {
                Ok((bypass?.remove(thread, &connection).await?, buffer))
            });
        }
        if let Err(unknown) = shoal_vfs::Xattrs::check_name(name.as_bytes()) {
            return reply.send(Err(unknown));
        }
        let name = Vec::from(name.as_bytes());
        serve!(self.names, request, reply, |vfs, thread| {
            let get = || vfs.xattrs.get(thread, ino, &name);
            Ok((vfs.with_new_powers(thread, get).await?, buffer))
        });
    }

    pub fn set(
        &self,
        request: &Request,
        ino: Ino,
        name: &OsStr,
        value: &[u8],
        flags: i32,
        reply: ReplyEmpty,
    ) {
        let value = Bytes::copy_from_slice(value);
        if name != BYPASS_XATTR {
            return self.change(request, ino, name, Some(value), flags, reply);
        }
        let bypass = self.bypass.get().cloned().ok_or(Errno::NotPermitted);
        serve!(self.names, request, reply, |_vfs, thread| {
            bypass?.authenticate(thread, ino, &value).await
        });
    }

    pub fn remove(&self, request: &Request, ino: Ino, name: &OsStr, reply: ReplyEmpty) {
        if name == BARRIER_XATTR {
            self.names.vfs().writes.barrier(ino);
            return reply.send(Err(Errno::Unsupported));
        }
        self.change(request, ino, name, None, libc::XATTR_REPLACE, reply);
    }

    fn change(
        &self,
        request: &Request,
        ino: Ino,
        name: &OsStr,
        value: Option<Bytes>,
        flags: i32,
        reply: ReplyEmpty,
    ) {
        let name = Bytes::copy_from_slice(name.as_bytes());
        serve!(self.names, request, reply, |vfs, thread| {
            let ino = vfs.claim_inode(ino).await?;
            let mode = convert::xattr_mode(flags)?;
            let set = || vfs.xattrs.set(thread, ino, name.clone(), value.clone(), mode);
            vfs.with_new_powers(thread, set).await
        });
    }
}
