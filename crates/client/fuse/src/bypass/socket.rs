//! The socket. Anybody may connect, and nobody is served before the kernel has vouched for them.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags,
    SocketAddrUnix, SocketFlags, SocketType,
};
use serde::Serialize;
use shoal_bypass::message::{Greeting, MESSAGE_BYTES, Nonce, Reply, VERSION, user_namespace};
use shoal_proto::{Caller, Errno, FileId, HashMap, codec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::calls::Guest;
use crate::volume::Volume;

/// Beyond this, connections are closed at once, and their programs go through the kernel.
const MOST_CONNECTIONS: usize = 4096;
/// How long a thread has to be vouched for, and to fetch a file that it has opened.
const PATIENCE: Duration = Duration::from_secs(60);
const FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// What the mount tells of the socket, and hears for it.
#[derive(Default)]
pub struct Door {
    address: OnceLock<Bytes>,
    waiting: Mutex<HashMap<Nonce, oneshot::Sender<Guest>>>,
}

impl Door {
    pub fn address(&self) -> Result<Bytes, Errno> {
        self.address.get().cloned().ok_or(Errno::NoAttribute)
    }

    /// The kernel says that `thread` has shown `nonce` at `dir`.
    pub fn vouch(
        &self,
        thread: u32,
        caller: Caller,
        dir: FileId,
        nonce: &[u8],
    ) -> Result<(), Errno> {
        // Threads outside our namespace of process ids are all 0, and would get each other's files.
        let nonce = Nonce::try_from(nonce).ok().filter(|_| thread != 0).ok_or(Errno::Invalid)?;
        let connection = self.waiting.lock().remove(&nonce).ok_or(Errno::Invalid)?;
        connection.send(Guest { nonce, thread, caller, dir }).map_err(|_| Errno::Invalid)
    }
}

/// Removes its path when dropped.
pub struct Listener {
    socket: AsyncFd<OwnedFd>,
    path: PathBuf,
    volume: Arc<Volume>,
}

impl Listener {
    /// It has a path, since an abstract address could not be reached from a job that has a network
    /// namespace of its own.
    pub fn bind(volume: Arc<Volume>) -> io::Result<Self> {
        let dir = match rustix::process::geteuid().is_root() {
            true => PathBuf::from("/run/shoal"),
            false => {
                std::env::var_os("XDG_RUNTIME_DIR").map_or_else(std::env::temp_dir, Into::into)
            }
        };
        DirBuilder::new().recursive(true).mode(0o755).create(&dir)?;
        remove_dead_sockets(&dir)?;
        let path = dir.join(format!("shoal-{:032x}.sock", u128::from_le_bytes(nonce()?)));
        let socket = new_socket()?;
        net::sockopt::set_socket_passcred(&socket, true)?;
        net::bind(&socket, &SocketAddrUnix::new(&path)?)?;
        net::listen(&socket, MOST_CONNECTIONS as i32)?;
        fs::set_permissions(&path, Permissions::from_mode(0o666))?;
        volume.door.address.get_or_init(|| Bytes::copy_from_slice(path.as_os_str().as_bytes()));
        Ok(Self { socket: register(socket)?, path, volume })
    }

    pub async fn run(self) {
        let mut connections = JoinSet::new();
        loop {
            let accept = |socket: &OwnedFd| Ok(net::accept_with(socket, FLAGS)?);
            let accepted = self.socket.async_io(Interest::READABLE, accept).await;
            while connections.try_join_next().is_some() {}
            match accepted.and_then(register) {
                Ok(socket) if connections.len() < MOST_CONNECTIONS => {
                    connections.spawn(Connection(socket).serve(self.volume.clone()));
                }
                Ok(_) => {}
                Err(_out_of_descriptors) => sleep(Duration::from_millis(100)).await,
            }
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _already_gone = fs::remove_file(&self.path);
    }
}

struct Connection(AsyncFd<OwnedFd>);

impl Connection {
    /// Whatever ends it, the program gets an error or goes through the kernel.
    async fn serve(self, volume: Arc<Volume>) -> io::Result<()> {
        let guest = self.admit(&volume.door).await?;
        self.send(&Reply::Done)?;
        let ended = self.converse(&volume, &guest).await;
        volume.handoffs.withdraw(&guest);
        ended
    }

    async fn admit(&self, door: &Door) -> io::Result<Guest> {
        let (nonce, (voucher, vouched)) = (nonce()?, oneshot::channel());
        door.waiting.lock().insert(nonce, voucher);
        let admitted = async {
            self.send(&Greeting { version: VERSION, nonce, user_namespace: user_namespace() })?;
            tokio::select! {
                biased;
                guest = timeout(PATIENCE, vouched) => guest?.map_err(io::Error::other),
                _gone_or_rude = self.receive(&mut []) => Err(io::ErrorKind::ConnectionAborted.into()),
            }
        };
        let admitted = admitted.await;
        door.waiting.lock().remove(&nonce);
        admitted
    }

    async fn converse(&self, volume: &Volume, guest: &Guest) -> io::Result<()> {
        let mut buffer = vec![0; MESSAGE_BYTES];
        loop {
            // A killed thread's connection stays open if a child has inherited it.
            let Ok(received) = timeout(PATIENCE, self.receive(&mut buffer)).await else {
                volume.handoffs.withdraw(guest);
                continue;
            };
            let (length, sender) = received?;
            // A process that has dropped its privileges does not keep them here.
            if sender != (guest.caller.uid, guest.caller.gid) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let request = codec::decode(&buffer[..length]).map_err(io::Error::other)?;
            self.send(&volume.answer(guest, request).await)?;
        }
    }

    /// Never waits: a program that reads its replies has room for them.
    fn send(&self, message: &impl Serialize) -> io::Result<usize> {
        Ok(net::send(&self.0, &codec::encode(message), SendFlags::NOSIGNAL)?)
    }

    /// A message's length, and its sender's user and group. There is room for credentials alone,
    /// which come first, so the kernel discards any descriptors.
    async fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, (u32, u32))> {
        let receive = |socket: &OwnedFd| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let buffers = &mut [IoSliceMut::new(buffer)];
            let length =
                net::recvmsg(socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
            match control.drain().next() {
                Some(RecvAncillaryMessage::ScmCredentials(sender)) => {
                    Ok((length, (sender.uid.as_raw(), sender.gid.as_raw())))
                }
                _ => Err(io::ErrorKind::UnexpectedEof.into()),
            }
        };
        self.0.async_io(Interest::READABLE, receive).await
    }
}

fn new_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, FLAGS, None)?)
}

fn register(socket: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(nonce)
}

/// Clears away what killed daemons have left. A young socket may only be about to listen.
fn remove_dead_sockets(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)?.flatten() {
        let name = entry.file_name();
        let is_ours = name.as_bytes().starts_with(b"shoal-") && name.as_bytes().ends_with(b".sock");
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if is_ours && age() > Some(PATIENCE) {
            let knock = net::connect(new_socket()?, &SocketAddrUnix::new(entry.path())?);
            if knock == Err(rustix::io::Errno::CONNREFUSED) {
                let _another_users = fs::remove_file(entry.path());
            }
        }
    }
    Ok(())
}
