//! The answers that a link has been given, for as long as the daemon's board upholds them.
//!
//! They are the thread's own, so nobody else can read or plant one. All that is shared is the board,
//! which only the daemon can write.

use std::os::fd::OwnedFd;
use std::rc::Rc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, Statx};
use rustix::io::Errno;
use shoal_proto::timeouts::RENEWAL_NOTICE;
use shoal_proto::{HashMap, Time};

use crate::Outcome;
use crate::board::{MappedBoard, now};
use crate::hidden::Hidden;
use crate::message::{Known, Stat};
use crate::places::Place;

/// With paths of so many bytes, or with so many answers, it starts afresh.
const MOST_PATH_BYTES: usize = 4 << 20;
const MOST_ANSWERS: usize = 1 << 15;

pub struct Answers {
    pub board: Rc<MappedBoard>,
    /// The thread's `mountinfo`. Something may be mounted on a name that an answer has passed.
    pub mounts: Hidden,
    known: HashMap<(Start, Vec<u8>), Known>,
    path_bytes: usize,
    last_asked: Time,
    /// The path that was opened last.
    opened: Option<(Start, Vec<u8>)>,
}

/// Where a path begins: a mount's id, and a directory's inode number.
type Start = (u64, u64);

fn start(dir: &Statx) -> Start {
    (dir.stx_mnt_id, dir.stx_ino)
}

impl Answers {
    pub fn new(board: OwnedFd) -> Option<Self> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let mounts = rustix::fs::open(c"/proc/thread-self/mountinfo", flags, Mode::empty()).ok();
        let (mounts, board) =
            (mounts.and_then(Hidden::lasting)?, Rc::new(MappedBoard::new(board)?));
        let (known, path_bytes, last_asked) = Default::default();
        Some(Self { board, mounts, known, path_bytes, last_asked, opened: None })
    }

    /// What `lstat` gives now, if that is known.
    pub fn get(&mut self, place: &Place) -> Option<Outcome<Stat>> {
        self.look_up(&(start(&place.start), place.rest.into()))
    }

    /// What `fstat` gives now for the file that the kernel says is `open`, if it is the one that was opened last.
    pub fn get_opened(&mut self, open: &Statx) -> Option<Stat> {
        let path = self.opened.clone().filter(|((mount, _), _)| *mount == open.stx_mnt_id)?;
        self.look_up(&path)?.ok().filter(|stat| stat.inode == open.stx_ino)
    }

    /// Returns the size that the file was last known to have.
    pub fn note_opened(&mut self, place: &Place) -> Option<u64> {
        let path = self.opened.insert((start(&place.start), place.rest.into()));
        Some(self.known.get(path)?.answer.ok()?.size)
    }

    fn look_up(&mut self, path: &(Start, Vec<u8>)) -> Option<Outcome<Stat>> {
        // The daemon renews only the leases that it sees being used.
        let now = Some(now()).filter(|now| *now < self.last_asked + RENEWAL_NOTICE)?;
        let answer = self.known.get(path).filter(|it| self.board.upholds(&it.proof, now))?.answer;
        if self.may_have_new_mounts() {
            self.clear();
            return None;
        }
        Some(answer.map_err(|errno| Errno::from_raw_os_error(errno.code())))
    }

    /// Takes what came with the reply to a request about `place`.
    pub fn keep(&mut self, place: &Place, known: Vec<Known>) {
        self.last_asked = now();
        let last = place.rest.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1);
        for known in known {
            if self.known.len() == MOST_ANSWERS || self.path_bytes > MOST_PATH_BYTES {
                self.clear();
            }
            let path = [&place.rest[..last], known.name.as_bytes()].concat();
            let bytes = path.len();
            if self.known.insert((start(&place.start), path), known).is_none() {
                self.path_bytes += bytes;
            }
        }
    }

    /// The kernel says so once.
    fn may_have_new_mounts(&self) -> bool {
        let mut table = [PollFd::new(&self.mounts, PollFlags::PRI)];
        !self.mounts.is_ours() || poll(&mut table, Some(&Timespec::default())) != Ok(0)
    }

    fn clear(&mut self) {
        (self.known, self.path_bytes) = Default::default();
    }
}
