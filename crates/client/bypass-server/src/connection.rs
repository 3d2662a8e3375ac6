//! One program's connection, over which it may send anything.
//!
//! A message can carry descriptors, and their last close can take as long as their sender likes: a
//! TCP socket lingers. They are closed by whoever receives the message, or closes the socket that it
//! waits in. So such a message is never received, and connections are closed by a thread of their own.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::mpsc;

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketFlags,
};
use serde::Serialize;
use shoal_client::Charge;
use shoal_process::mount_table::Confinement;
use shoal_proto::codec;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::OwnedSemaphorePermit;

/// From Linux 6.16 on. It has this number everywhere but on SPARC and PA-RISC.
const SO_PASSRIGHTS: libc::c_int = 83;

pub const FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

pub struct Connection {
    socket: AsyncFd<OwnedFd>,
    /// It keeps a namespace of mounts alive, whose end can be slow too.
    pub confinement: Option<Confinement>,
    /// Absent if its user has too many.
    pub charge: Option<Charge>,
    _slot: OwnedSemaphorePermit,
}

/// Drops connections. Each holds its slot until then, which bounds the queue.
#[derive(Clone)]
pub struct Closer(mpsc::Sender<Connection>);

impl Closer {
    pub fn start() -> io::Result<Self> {
        let (closer, ended) = mpsc::channel();
        std::thread::Builder::new()
            .name("closer".into())
            .spawn(|| ended.into_iter().for_each(drop))?;
        Ok(Self(closer))
    }

    /// The program learns of it at once.
    pub fn close(&self, connection: Connection) {
        let _already_gone = net::shutdown(&connection.socket, Shutdown::Both);
        self.0.send(connection).expect("the thread outlives its senders");
    }
}

impl Connection {
    pub fn new(socket: AsyncFd<OwnedFd>, slot: OwnedSemaphorePermit) -> Self {
        Self { socket, confinement: None, charge: None, _slot: slot }
    }

    /// Who made the connection.
    pub fn peer(&self) -> io::Result<u32> {
        Ok(net::sockopt::socket_peercred(&self.socket)?.uid.as_raw())
    }

    /// Never waits: a program that reads its replies has room for them.
    pub fn send(&self, message: &impl Serialize) -> io::Result<usize> {
        Ok(net::send(&self.socket, &codec::encode(message), SendFlags::NOSIGNAL)?)
    }

    /// As [`Self::send`], and passes a descriptor if there is one.
    pub fn send_with(
        &self,
        message: &impl Serialize,
        passed: Option<BorrowedFd>,
    ) -> io::Result<usize> {
        let Some(passed) = passed else { return self.send(message) };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, passed) = (SendAncillaryBuffer::new(&mut space), [passed]);
        control.push(SendAncillaryMessage::ScmRights(&passed));
        let message = codec::encode(message);
        Ok(net::sendmsg(
            &self.socket,
            &[IoSlice::new(&message)],
            &mut control,
            SendFlags::NOSIGNAL,
        )?)
    }

    /// The program's next request fails, and so is known to have done nothing.
    pub fn send_last(&self, message: &impl Serialize) -> io::Result<usize> {
        net::shutdown(&self.socket, Shutdown::Read)?;
        self.send(message)
    }

    /// A message's length, and its sender.
    pub async fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, net::UCred)> {
        let receive = |socket: &OwnedFd| {
            // There is room for credentials alone, which come first.
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC;
            let seen = net::recvmsg(socket, &mut [IoSliceMut::new(buffer)], &mut control, flags)?;
            let has_descriptors = seen.flags.contains(ReturnFlags::CTRUNC);
            match control.drain().next() {
                Some(RecvAncillaryMessage::ScmCredentials(sender)) if !has_descriptors => {
                    net::recv(socket, &mut [0; 0], RecvFlags::empty())?;
                    Ok((seen.bytes, sender))
                }
                _ => Err(io::ErrorKind::UnexpectedEof.into()),
            }
        };
        self.socket.async_io(Interest::READABLE, receive).await
    }
}

pub fn register(socket: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

/// Has the kernel refuse descriptors to the connections of `listener`, if it knows how.
pub fn refuse_descriptors(listener: &OwnedFd) {
    let (no, socket): (libc::c_int, _) = (0, listener.as_raw_fd());
    let (value, length) = ((&raw const no).cast(), size_of_val(&no) as libc::socklen_t);
    // SAFETY: `value` points to `length` bytes.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, value, length) };
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;
    use std::sync::Arc;
    use std::time::Duration;

    use rustix::net::{AddressFamily, SocketType};
    use tokio::sync::Semaphore;

    use super::*;

    /// As on a kernel that cannot refuse descriptors.
    #[tokio::test]
    async fn a_descriptor_that_lingers_holds_up_only_the_closer() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut clogged = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        clogged.set_nonblocking(true).unwrap();
        while clogged.write(&[0; 1 << 16]).is_ok() {}
        net::sockopt::set_socket_linger(&clogged, Some(Duration::from_secs(60))).unwrap();

        let (ours, theirs) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, FLAGS, None).unwrap();
        net::sockopt::set_socket_passcred(&ours, true).unwrap();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, passed) = (SendAncillaryBuffer::new(&mut space), [clogged.as_fd()]);
        control.push(SendAncillaryMessage::ScmRights(&passed));
        net::sendmsg(&theirs, &[IoSlice::new(b"x")], &mut control, SendFlags::empty()).unwrap();
        drop(clogged);

        let slots = Arc::new(Semaphore::new(1));
        let slot = slots.clone().try_acquire_owned().unwrap();
        let connection = Connection::new(register(ours).unwrap(), slot);
        assert!(connection.receive(&mut [0; 8]).await.is_err());
        let unread = rustix::io::ioctl_fionread(&connection.socket);
        assert_eq!(unread, Ok(1), "to take the message is to close its descriptor");
        // This closer has no thread, which could reset the socket before the program has looked.
        let (idle, queued) = mpsc::channel();
        Closer(idle).close(connection);
        assert_eq!(net::recv(&theirs, &mut [0; 8], RecvFlags::empty()), Ok((0, 0)));
        Closer::start().unwrap().close(queued.recv().unwrap());
        assert_eq!(slots.available_permits(), 0, "the close is still under way");

        drop(listener);
        let _given_back = slots.acquire().await.unwrap();
    }
}
