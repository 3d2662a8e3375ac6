//! A thread's connections to daemons.
//!
//! The program knows nothing of them. It may close their descriptors, use the numbers for its own
//! files, fork, or become another user, so each use begins by looking for all of that.

use std::cell::RefCell;
use std::ffi::c_void;
use std::io::{IoSlice, IoSliceMut};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::OwnedFd;
use std::ptr;
use std::rc::Rc;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::fs::{Statx, XattrFlags};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, UCred,
};
use rustix::process::{Gid, Pid, Uid};
use serde::de::DeserializeOwned;
use shoal_proto::codec;

use crate::Outcome;
use crate::answers::Answers;
use crate::board::{MappedBoard, now};
use crate::hidden::Hidden;
use crate::inside::Inside;
use crate::loans;
use crate::message::{
    Greeting, Known, Nonce, REMOVE_XATTR, REPLY_BYTES, Reply, Request, VERSION, XATTR,
    connection_name, user_namespace,
};
use crate::places::{self, Place};

/// How many directories a thread stays connected from.
const MOST_LINKS: usize = 4;
/// A daemon that is out of room accepts nobody, and the kernel is the quicker way then.
const GREETING_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Link {
    socket: Socket,
    nonce: Nonce,
    credentials: UCred,
    /// User and group ids mean the same to the daemon as to us.
    pub shares_ids: bool,
    answers: Option<Answers>,
    is_broken: bool,
}

struct Socket {
    descriptor: Hidden,
    /// A thread's stack may be too small for a reply.
    received: Vec<u8>,
}

/// All that a link is good for.
#[derive(PartialEq)]
struct Key {
    owner: Owner,
    start: (u64, u32, u32, u64),
}

#[derive(PartialEq)]
struct Owner {
    thread: Pid,
    uid: Uid,
    gid: Gid,
    groups: Vec<Gid>,
    /// The effective ones, if it is root.
    capabilities: Option<u64>,
}

enum Slot {
    Linked(Link),
    /// In this second, as on a read-only mount.
    Refused(i64),
}

type Slots = RefCell<Vec<(Key, Slot)>>;

thread_local! {
    /// Most recently used last. To register a destructor would call the program's `malloc`, perhaps
    /// from a signal's handler, so [`exit_key`] empties it.
    static SLOTS: ManuallyDrop<Slots> = const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

static EXIT_KEY: OnceLock<Option<libc::pthread_key_t>> = OnceLock::new();

/// A thread that gives this key a value has its links closed when it ends.
pub fn exit_key() -> Option<libc::pthread_key_t> {
    extern "C" fn at_exit(_: *mut c_void) {
        if let Some(_inside) = Inside::enter() {
            SLOTS.with(|slots| slots.take());
            loans::clear();
        }
    }
    *EXIT_KEY.get_or_init(|| {
        let mut key = 0;
        // SAFETY: there is room for the key, and `ON_UNLOAD` deletes it before `at_exit` is unmapped.
        (unsafe { libc::pthread_key_create(&raw mut key, Some(at_exit)) } == 0).then_some(key)
    })
}

#[used]
#[unsafe(link_section = ".fini_array")]
static ON_UNLOAD: extern "C" fn() = {
    extern "C" fn on_unload() {
        // SAFETY: a thread that uses it later only gets an error.
        EXIT_KEY.get().copied().flatten().map(|key| unsafe { libc::pthread_key_delete(key) });
    }
    on_unload
};

/// Runs `call` on the link that serves `place`, if there can be one.
pub fn with<T>(place: &Place, call: impl FnOnce(&mut Link) -> Option<T>) -> Option<T> {
    // Open directories are many, and all are served from the root.
    let place =
        &if place.open_directory().is_some() { Place::root_beside(&place.start)? } else { *place };
    let key = Key::current(&place.start)?;
    // SAFETY: the value is never read.
    (unsafe { libc::pthread_setspecific(exit_key()?, ptr::dangling()) } == 0).then_some(())?;
    SLOTS.with(|slots| {
        let mut slots = slots.borrow_mut();
        slots.retain(|(other, _)| other.owner == key.owner);
        let known = slots.iter().position(|(other, _)| *other == key).map(|at| slots.remove(at).1);
        let mut slot = known.filter(Slot::is_current).unwrap_or_else(|| {
            // Links that the program has closed must not take the new one's descriptors for theirs.
            slots.retain(|(_, slot)| slot.is_current());
            Link::connect(place, &key).map_or_else(|| Slot::Refused(places::second()), Slot::Linked)
        });
        let result = if let Slot::Linked(link) = &mut slot { call(link) } else { None };
        if slots.len() == MOST_LINKS {
            slots.remove(0);
        }
        slots.push((key, slot));
        result
    })
}

/// Closes those of the thread's links that are `due`.
pub fn end_if(due: impl Fn(&Link) -> bool) {
    let is_due = |slot: &Slot| matches!(slot, Slot::Linked(link) if due(link));
    SLOTS.with(|slots| slots.borrow_mut().retain(|(_, slot)| !is_due(slot)));
}

/// The first that `ask` finds among the answers that the thread has been given.
pub fn known<T>(ask: impl Fn(&mut Answers) -> Option<T>) -> Option<T> {
    let owner = Owner::current()?;
    SLOTS.with(|slots| {
        slots.borrow_mut().iter_mut().rev().find_map(|(key, slot)| match slot {
            Slot::Linked(link) if key.owner == owner => ask(link.answers.as_mut()?),
            _ => None,
        })
    })
}

impl Key {
    fn current(start: &Statx) -> Option<Self> {
        let start = (start.stx_mnt_id, start.stx_dev_major, start.stx_dev_minor, start.stx_ino);
        Some(Self { owner: Owner::current()?, start })
    }
}

impl Owner {
    fn current() -> Option<Self> {
        // SAFETY: these have no preconditions, and with an id that is invalid they only report.
        let (uid, gid) = unsafe { (libc::setfsuid(u32::MAX), libc::setfsgid(u32::MAX)) };
        let (uid, gid) = (Uid::from_raw(uid as u32), Gid::from_raw(gid as u32));
        let powers = uid.is_root().then(|| rustix::thread::capabilities(None)).transpose().ok()?;
        let (thread, groups) = (rustix::thread::gettid(), rustix::process::getgroups().ok()?);
        Some(Self { thread, uid, gid, groups, capabilities: powers.map(|it| it.effective.bits()) })
    }
}

impl Slot {
    fn is_current(&self) -> bool {
        match self {
            Self::Linked(link) => !link.is_broken && link.socket.descriptor.is_ours(),
            Self::Refused(second) => *second == places::second(),
        }
    }
}

impl Link {
    fn connect(place: &Place, key: &Key) -> Option<Self> {
        // A symlink on the way may move, and another thread may change the working directory.
        let start = Hidden::directory(place.at, place.lead)?;
        Key::current(&places::look_into(start.number())?).filter(|now| now == key)?;
        let lead = format!("/proc/thread-self/fd/{}", start.number());
        let mut address = [0; 108];
        let length = rustix::fs::getxattr(&lead, XATTR, &mut address).ok()?;
        let mut socket = Socket::new()?;
        let address = SocketAddrUnix::new(&address[..length]).ok()?;
        socket.limit_waits(Some(GREETING_TIMEOUT))?;
        let began = now();
        rustix::net::connect(&socket.descriptor, &address).ok()?;
        let greeting = socket.receive().filter(|it: &Greeting| it.version == VERSION)?;
        let shares_clock = (began.0..=now().0).contains(&greeting.now);
        socket.limit_waits(None)?;

        rustix::fs::setxattr(&lead, XATTR, &greeting.nonce, XattrFlags::empty()).ok()?;
        let board = socket.receive_descriptor()?;
        let shares_ids = greeting.user_namespace == user_namespace();
        Some(Self {
            socket,
            nonce: greeting.nonce,
            credentials: UCred {
                pid: rustix::process::getpid(),
                uid: key.owner.uid,
                gid: key.owner.gid,
            },
            shares_ids,
            answers: board.filter(|_| shares_clock && shares_ids).and_then(Answers::new),
            is_broken: false,
        })
    }

    pub fn descriptors(&self) -> impl Iterator<Item = &Hidden> {
        let mounts = self.answers.as_ref().map(|answers| &answers.mounts);
        mounts.into_iter().chain([&self.socket.descriptor])
    }

    /// `None` if the daemon has done nothing. If it dies with the request, that may have been
    /// applied and must not be repeated, so the call fails as one through the kernel would.
    pub fn call(&mut self, place: &Place, request: &Request) -> Option<Outcome<Reply>> {
        self.is_broken = true;
        self.socket.send(&codec::encode(request), self.credentials).ok()?;
        let Some((reply, known)) = self.socket.receive::<(Reply, Vec<Known>)>() else {
            return Some(Err(Errno::CONNABORTED));
        };
        self.is_broken = false;
        if let Some(answers) = &mut self.answers {
            answers.keep(place, known);
        }
        outcome(reply)
    }

    /// Has the daemon, of the mount that `path` is on, carry out the removal that it was last sent. `None` as for a call.
    pub fn await_removal(&self, path: &[u8]) -> Option<Outcome<Reply>> {
        let name = format!("{REMOVE_XATTR}{}", connection_name(&self.nonce));
        let mut value = vec![0; REPLY_BYTES];
        match rustix::fs::getxattr(path, name, &mut value[..]) {
            Ok(length) => codec::decode(&value[..length]).map_or(Some(Err(Errno::IO)), outcome),
            Err(Errno::NODATA | Errno::NOTSUP) => None,
            Err(errno) => Some(Err(errno)),
        }
    }

    /// As [`Answers::note_opened`].
    pub fn note_opened(&mut self, place: &Place) -> Option<u64> {
        self.answers.as_mut()?.note_opened(place)
    }

    pub fn board(&self) -> Option<Rc<MappedBoard>> {
        Some(self.answers.as_ref()?.board.clone())
    }

    /// For a request that is answered with a descriptor.
    pub fn fetch(&mut self, request: &Request) -> Option<OwnedFd> {
        self.is_broken = true;
        self.socket.send(&codec::encode(request), self.credentials).ok()?;
        let file = self.socket.receive_descriptor()?;
        self.is_broken = false;
        file
    }
}

fn outcome(reply: Reply) -> Option<Outcome<Reply>> {
    match reply {
        Reply::Declined => None,
        Reply::Failed(errno) => Some(Err(Errno::from_raw_os_error(errno.code()))),
        reply => Some(Ok(reply)),
    }
}

impl Socket {
    fn new() -> Option<Self> {
        let (family, kind) = (AddressFamily::UNIX, SocketType::SEQPACKET);
        let low = rustix::net::socket_with(family, kind, SocketFlags::CLOEXEC, None).ok()?;
        Some(Self { descriptor: Hidden::lasting(low)?, received: vec![0; REPLY_BYTES] })
    }

    fn limit_waits(&self, limit: Option<Duration>) -> Option<()> {
        let limit = |wait| set_socket_timeout(&self.descriptor, wait, limit).ok();
        limit(Timeout::Send).and(limit(Timeout::Recv))
    }

    /// The kernel lets only true credentials through.
    fn send(&self, message: &[u8], credentials: UCred) -> Outcome<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmCredentials(credentials));
        let (socket, message) = (&self.descriptor, [IoSlice::new(message)]);
        retry_on_intr(|| rustix::net::sendmsg(socket, &message, &mut control, SendFlags::NOSIGNAL))
    }

    fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        let Self { descriptor, received } = self;
        let receive = || rustix::net::recv(&*descriptor, &mut received[..], RecvFlags::empty());
        let (length, _) = retry_on_intr(receive).ok()?;
        codec::decode(&received[..length]).ok()
    }

    /// Awaits a bare [`Reply::Done`], and the descriptor that may come with it.
    fn receive_descriptor(&self) -> Option<Option<OwnedFd>> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, mut done) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let (mut room, flags) = ([IoSliceMut::new(&mut done)], RecvFlags::CMSG_CLOEXEC);
        let receive = || rustix::net::recvmsg(&self.descriptor, &mut room, &mut control, flags);
        retry_on_intr(receive).ok().filter(|received| received.bytes > 0)?;
        Some(match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(mut descriptors)) => descriptors.next(),
            _ => None,
        })
    }
}
