//! The socket, to which anybody may connect.

use std::fs::{self, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketType};
use shoal_bypass::message::Nonce;
use shoal_process::machine::runtime_directory;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::connection::{FLAGS, refuse_descriptors, register};

/// A younger socket may only be about to listen.
const YOUTH: Duration = Duration::from_secs(60);

/// Removes its path when dropped.
pub struct Listener {
    socket: AsyncFd<OwnedFd>,
    path: PathBuf,
}

impl Listener {
    /// It has a path, since an abstract address could not be reached from a job that has a network
    /// namespace of its own.
    pub fn bind(backlog: usize) -> io::Result<Self> {
        let dir = runtime_directory()?.unwrap_or_else(std::env::temp_dir);
        remove_dead_sockets(&dir)?;
        let path = dir.join(format!("shoal-{:032x}.sock", u128::from_le_bytes(nonce()?)));
        let socket = new_socket()?;
        net::sockopt::set_socket_passcred(&socket, true)?;
        refuse_descriptors(&socket);
        net::bind(&socket, &SocketAddrUnix::new(&path)?)?;
        net::listen(&socket, backlog as i32)?;
        fs::set_permissions(&path, Permissions::from_mode(0o666))?;
        Ok(Self { socket: register(socket)?, path })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub async fn accept(&self) -> io::Result<AsyncFd<OwnedFd>> {
        let accept = |socket: &OwnedFd| Ok(net::accept_with(socket, FLAGS)?);
        self.socket.async_io(Interest::READABLE, accept).await.and_then(register)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _already_gone = fs::remove_file(&self.path);
    }
}

fn new_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, FLAGS, None)?)
}

pub fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(nonce)
}

/// Clears away what killed daemons have left.
fn remove_dead_sockets(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)?.flatten() {
        let name = entry.file_name();
        let is_ours = name.as_bytes().starts_with(b"shoal-") && name.as_bytes().ends_with(b".sock");
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if is_ours && age() > Some(YOUTH) {
            let knock = net::connect(new_socket()?, &SocketAddrUnix::new(entry.path())?);
            if knock == Err(rustix::io::Errno::CONNREFUSED) {
                let _another_users = fs::remove_file(entry.path());
            }
        }
    }
    Ok(())
}
