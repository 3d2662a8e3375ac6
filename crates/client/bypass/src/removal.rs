//! Removals for `shoal rm` and `shoal purge`.

use std::os::fd::AsFd;

use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;
use rustix::ioctl::{Setter, ioctl};
use shoal_proto::codec;
use shoal_proto::meta::Expiry;

use crate::Outcome;
use crate::link;
use crate::message::{EXPIRE, EXPIRE_BYTES, Removal, Reply, Request, SPARED};
use crate::places::Place;

/// Removes `names` from the directory to which `way` leads from `dir`, and tells what came of each.
pub fn remove(dir: &[u8], way: &[u8], names: &[&[u8]], how: Removal) -> Vec<Option<Outcome<()>>> {
    let request = Request::Remove { dir: way, names: &names.join(&b'/'), how };
    match order(dir, &request) {
        Some(Ok(Reply::Removed(outcomes))) => {
            let convert = |errno: shoal_proto::Errno| Errno::from_raw_os_error(errno.code());
            outcomes.into_iter().map(|outcome| Some(outcome?.map_err(convert))).collect()
        }
        failure => vec![failure.map(|reply| reply.and(Err(Errno::IO))); names.len()],
    }
}

/// Has the servers unlink the files in `dir` by themselves, if they and the daemon will. Any may be left.
pub fn drain(dir: &[u8]) {
    order(dir, &Request::Drain);
}

fn order(dir: &[u8], request: &Request) -> Option<Outcome<Reply>> {
    let place = Place::at(dir)?;
    link::with(&place, |link| link.call(&place, request).or_else(|| link.await_removal(dir)))
}

/// Takes a step of a purge for `name` in `dir`, by way of the kernel and its checks.
pub fn expire_at(dir: impl AsFd, name: &[u8], expiry: Expiry) -> Outcome<()> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let dir = openat(dir, c".", flags, Mode::empty())?;
    let (mut argument, encoded) = ([0; EXPIRE_BYTES], codec::encode(&expiry));
    argument[..encoded.len()].copy_from_slice(&encoded);
    // SAFETY: the argument has the size that the request names.
    unsafe { ioctl(&dir, Setter::<EXPIRE, _>::new(argument)) }?;
    match unlinkat(&dir, name, AtFlags::empty()) {
        Err(errno) if errno.raw_os_error() == SPARED.code() => Ok(()),
        // So a shard answers for whatever is no regular file.
        Err(Errno::ISDIR) => Err(Errno::BUSY),
        outcome => outcome,
    }
}
