//! The socket. Anybody may connect, and nobody is served before the kernel has vouched for them.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use shoal_bypass::message::{
    Greeting, Known, MESSAGE_BYTES, Nonce, OpenDirectory, Reply, Request, VERSION, user_namespace,
};
use shoal_proto::{Caller, Errno, FileId, HashMap, codec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};

use super::board;
use super::calls::Guest;
use super::confinement::{Confinement, mount_of};
use super::connection::{Closer, Connection, refuse_descriptors};
use crate::caller::Status;
use crate::users;
use crate::volume::Volume;

/// Beyond this, programs go through the kernel. Each takes two of our descriptors.
const MOST_CONNECTIONS: usize = 2 * users::CONNECTIONS;
/// How long a thread has to be vouched for, and how long the file of one that has died is kept.
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long it waits for us to read its mounts. It holds the lock of a directory meanwhile.
const MOUNTS_TIMEOUT: Duration = Duration::from_millis(500);
const DECLINED: (Reply, Vec<Known>) = (Reply::Declined, Vec::new());
pub(super) const FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// What the mount tells of the socket, and hears for it.
pub struct Door {
    address: OnceLock<Bytes>,
    board: OnceLock<OwnedFd>,
    /// One for each connection that we may yet accept.
    slots: Arc<Semaphore>,
    waiting: Mutex<HashMap<Nonce, oneshot::Sender<(Guest, Confinement)>>>,
}

impl Default for Door {
    fn default() -> Self {
        let slots = Arc::new(Semaphore::new(MOST_CONNECTIONS));
        Self { address: OnceLock::new(), board: OnceLock::new(), slots, waiting: Mutex::default() }
    }
}

impl Door {
    /// Nobody is sent to a socket that is full.
    pub fn address(&self) -> Result<Bytes, Errno> {
        let address = self.address.get().filter(|_| self.slots.available_permits() > 0);
        address.cloned().ok_or(Errno::NoAttribute)
    }
}

impl Volume {
    /// The kernel says that `thread` has shown `nonce` at `dir`. Until we answer, it keeps that
    /// mount writable.
    pub async fn vouch(
        &self,
        thread: u32,
        caller: &Caller,
        dir: FileId,
        nonce: &[u8],
    ) -> Result<(), Errno> {
        // Threads outside our namespace of process ids are all 0, and would get each other's files.
        let nonce = Nonce::try_from(nonce).ok().filter(|_| thread != 0).ok_or(Errno::Invalid)?;
        let connection = self.door.waiting.lock().remove(&nonce).ok_or(Errno::Invalid)?;
        if !Status::of(thread).is_ok_and(|status| status.has_rights_of(caller)) {
            return Err(Errno::NotPermitted);
        }
        let user = self.users.get(caller.uid);
        let (is_trusted, device) = (user.is_trusted, self.page_cache().device);
        let confinement = user.run_blocking(move || Confinement::of(thread, is_trusted, device));
        let confinement = timeout(MOUNTS_TIMEOUT, confinement).await.ok().flatten();
        let confinement = confinement.ok_or(Errno::NotPermitted)?;
        let (caller, covered) = (caller.clone(), confinement.covered());
        let guest = Guest { nonce, thread, caller, dir, covered };
        connection.send((guest, confinement)).map_err(|_| Errno::Invalid)
    }
}

/// Removes its path when dropped.
pub struct Listener {
    socket: AsyncFd<OwnedFd>,
    path: PathBuf,
    closer: Closer,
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
        refuse_descriptors(&socket);
        net::bind(&socket, &SocketAddrUnix::new(&path)?)?;
        net::listen(&socket, MOST_CONNECTIONS as i32)?;
        fs::set_permissions(&path, Permissions::from_mode(0o666))?;
        match board::publish(volume.client()) {
            Ok(board) => _ = volume.door.board.set(board),
            Err(error) => tracing::warn!(%error, "no board: preloaded programs will ask each time"),
        }
        volume.door.address.get_or_init(|| Bytes::copy_from_slice(path.as_os_str().as_bytes()));
        Ok(Self { socket: register(socket)?, path, closer: Closer::start()?, volume })
    }

    pub async fn run(self) {
        let mut connections = JoinSet::new();
        loop {
            let slot = self.volume.door.slots.clone().acquire_owned().await;
            let slot = slot.expect("the semaphore is never closed");
            let accept = |socket: &OwnedFd| Ok(net::accept_with(socket, FLAGS)?);
            let accepted = self.socket.async_io(Interest::READABLE, accept).await;
            while connections.try_join_next().is_some() {}
            match accepted.and_then(register) {
                Ok(socket) => {
                    let mut connection = Connection::new(socket, slot);
                    let (volume, closer) = (self.volume.clone(), self.closer.clone());
                    connections.spawn(async move {
                        let _goes_through_the_kernel = connection.serve(&volume).await;
                        closer.close(connection);
                    });
                }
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

impl Connection {
    async fn serve(&mut self, volume: &Volume) -> io::Result<()> {
        let charge = volume.users.get(self.peer()?).connections.charge(1);
        self.charge = Some(charge.ok_or(io::ErrorKind::QuotaExceeded)?);
        let (mut guest, confinement) = self.admit(volume).await?;
        self.confinement = Some(confinement);
        match volume.door.board.get() {
            Some(board) => self.send_with(&Reply::Done, board.as_fd())?,
            None => self.send(&Reply::Done)?,
        };
        let ended = self.converse(volume, &mut guest).await;
        volume.listed.forget(&guest);
        volume.handoffs.withdraw(&guest);
        ended
    }

    async fn admit(&self, volume: &Volume) -> io::Result<(Guest, Confinement)> {
        let (door, now) = (&volume.door, volume.client().session().env().now().0);
        let (nonce, (voucher, vouched)) = (nonce()?, oneshot::channel());
        door.waiting.lock().insert(nonce, voucher);
        let admitted = async {
            let user_namespace = user_namespace();
            self.send(&Greeting { version: VERSION, nonce, user_namespace, now })?;
            tokio::select! {
                biased;
                guest = timeout(TIMEOUT, vouched) => guest?.map_err(io::Error::other),
                _gone_or_rude = self.receive(&mut []) => Err(io::ErrorKind::ConnectionAborted.into()),
            }
        };
        let admitted = admitted.await;
        door.waiting.lock().remove(&nonce);
        admitted
    }

    async fn converse(&mut self, volume: &Volume, guest: &mut Guest) -> io::Result<()> {
        let (mut buffer, mut last_opened) = (vec![0; MESSAGE_BYTES], None);
        loop {
            // A killed thread's connection stays open if a child has inherited it. One that is only
            // stopped is still owed its file.
            let Ok(received) = timeout(TIMEOUT, self.receive(&mut buffer)).await else {
                if !Path::new(&format!("/proc/{}", guest.thread)).exists() {
                    volume.handoffs.withdraw(guest);
                }
                continue;
            };
            let (length, sender) = received?;
            // A process that has dropped its privileges does not keep them here.
            if (sender.uid.as_raw(), sender.gid.as_raw()) != (guest.caller.uid, guest.caller.gid) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            if !self.is_as_vouched(volume, guest, sender.pid.as_raw_pid() as u32).await {
                return self.send_last(&DECLINED).map(drop);
            }
            let request = codec::decode(&buffer[..length]).map_err(io::Error::other)?;
            let start = match request {
                Request::Stat { from: Some(open), .. } => {
                    if last_opened != Some(open.inode) {
                        last_opened =
                            self.has_open(volume, guest, open).await.then_some(open.inode);
                    }
                    last_opened.map(|inode| volume.file(INodeNo(inode)))
                }
                Request::Reach { descriptor } => {
                    match volume.reach(guest, descriptor).await {
                        Some(file) => self.send_with(&Reply::Done, file.as_fd())?,
                        None => self.send(&Reply::Done)?,
                    };
                    continue;
                }
                _ => Some(guest.dir),
            };
            match start {
                Some(dir) => {
                    self.send(&volume.answer(&Guest { dir, ..guest.clone() }, request).await)?
                }
                None => self.send(&DECLINED)?,
            };
            // A program that sends without waiting gets no more turns than the others.
            yield_now().await;
        }
    }

    /// Whether the kernel says that the thread has this directory open, through a mount that its table shows.
    async fn has_open(&self, volume: &Volume, guest: &Guest, open: OpenDirectory) -> bool {
        let (thread, uid) = (guest.thread, guest.caller.uid);
        let mount = volume.users.get(uid).run_blocking(move || mount_of(open, thread, uid)).await;
        self.confinement.as_ref().zip(mount).is_some_and(|(table, id)| table.mounts().contains(&id))
    }

    /// Whether the thread's rights, and its mounts of this file system, are still those that the kernel
    /// went by. Other mounts come and go all the time, and only change which names are covered.
    async fn is_as_vouched(&mut self, volume: &Volume, guest: &mut Guest, sender: u32) -> bool {
        if let Some(outdated) = self.confinement.take_if(|mounts| mounts.has_changed()) {
            let user = volume.users.get(guest.caller.uid);
            self.confinement = user.run_blocking(move || outdated.refresh()).await;
        }
        let Some(confinement) = &self.confinement else { return false };
        guest.covered = confinement.covered();
        // No kernel checks behind us, so nothing remembered will do. Another process may have inherited
        // the connection, and have fewer rights.
        let caller = volume.as_servers_see(guest.caller.clone());
        let look = |id| Status::of(id).ok().filter(|status| status.has_rights_of(&caller));
        look(guest.thread).is_some_and(|it| it.process() == Some(sender) || look(sender).is_some())
    }
}

fn new_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, FLAGS, None)?)
}

pub(super) fn register(socket: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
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
        if is_ours && age() > Some(TIMEOUT) {
            let knock = net::connect(new_socket()?, &SocketAddrUnix::new(entry.path())?);
            if knock == Err(rustix::io::Errno::CONNREFUSED) {
                let _another_users = fs::remove_file(entry.path());
            }
        }
    }
    Ok(())
}
