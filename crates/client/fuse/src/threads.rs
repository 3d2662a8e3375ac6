//! What the kernel's requests leave out about the threads behind them, and `/proc` tells.

use std::ffi::CStr;
use std::fs::{self, File};
use std::future::ready;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use procfs::ProcResult;
use procfs::process::{Process, Syscall};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_bypass::message::PATH_BYTES;
use shoal_proto::Name;
use tokio::time::timeout;

use crate::users::User;
use crate::volume::Volume;
use crate::walks::NOTICE_PERIOD;

/// A thread has no stack to show until it has left its processor. That takes it microseconds after
/// it has sent its request, unless its processor is virtual and has been taken away.
const QUICK_LOOKS: usize = 4;
const SLOW_LOOKS: usize = 50;
const SLOW_PERIOD: Duration = Duration::from_millis(1);
/// How often, and how far apart, we look for a thread to have gone to sleep in its call.
const SLEEP_POLLS: usize = 50_000;
const SLEEP_POLL_PERIOD: Duration = Duration::from_micros(100);
/// A longer table of mounts costs more to read than the lookup that it could save.
const MOST_TABLE_BYTES: u64 = 32 << 10;
/// A table tells of every change, but for a remount of the whole file system in another namespace.
const TABLE_KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_SUBMITTED: u64 = 128;

/// The kernel calls the first through a pointer, so no compiler can inline it. It may end by a jump to the second.
pub const WRITE_FRAMES: [&str; 2] = [" fuse_file_write_iter", " fuse_direct_write_iter"];

/// The number and the arguments of a system call.
pub type Registers = (i64, [u64; 6]);

/// Major and minor.
type Device = (u32, u32);

/// What a thread has made its request for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It may be any of these.
    Unknown,
    /// Or any lookup but those below.
    Stat,
    /// A check of permissions that is all of its call, as in `access`.
    Access,
    /// The same in `chdir` and `fchdir`.
    Chdir,
    /// A check of a directory that a path leads through. The thread holds no lock.
    Walk,
    /// Any other check of permissions on the way to other requests.
    Step,
    /// A lookup in an `open` that only reads.
    Read,
    /// The lookup that comes just before the create, in an `open` with `O_CREAT | O_EXCL`.
    ExclusiveCreate,
    /// The same without `O_EXCL`.
    Create,
    /// In such an `open`, a lookup of a name that the kernel has cached.
    Recheck,
}

/// What a thread may be seen to do in the kernel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    /// Any part of a `rename`, from the walk of its paths on.
    Rename,
    /// The part of an `unlink` or a `rename` that asks us, and then counts the file's links down.
    Removal,
    /// Any of the calls that set an owner.
    Chown,
    /// Any write to one of our files.
    Write,
}

/// A system call that takes a path. Its program may say anything here, so this is good only for hints.
#[derive(Clone)]
pub struct PathCall {
    pub path: Vec<u8>,
    pub aim: Aim,
}

/// What a [`PathCall`] will do with its last name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Ask about it, or open it other than below.
    Look,
    /// Open it, only to read.
    Read,
    /// Make or remove it, after a lookup.
    Change,
    /// Create it, which needs no lookup.
    CreateNew,
}

impl Aim {
    pub fn of_open(flags: i32) -> Self {
        const UNUSUAL: i32 = libc::O_PATH | libc::O_DIRECTORY | libc::O_TRUNC;
        match (flags & libc::O_CREAT != 0, flags & libc::O_EXCL != 0) {
            (true, true) => Self::CreateNew,
            (true, false) => Self::Change,
            _ if flags & (libc::O_ACCMODE | UNUSUAL) == libc::O_RDONLY => Self::Read,
            _ => Self::Look,
        }
    }
}

impl PathCall {
    pub fn last_name(&self) -> Option<Name> {
        Name::new(self.components().next_back()?).ok()
    }

    /// If `name` occurs twice, the deeper directory is the less likely to be cached.
    pub fn name_after(&self, name: &Name) -> Option<Name> {
        let components = Vec::from_iter(self.components());
        Name::new(components.windows(2).rfind(|pair| pair[0] == name.as_bytes())?[1]).ok()
    }

    fn components(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.path.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."))
    }
}

/// The threads that use a mount.
pub trait Threads: Send + Sync {
    /// `thread` must be waiting for us. `None` if it is too early to tell.
    fn purpose(&self, thread: u32) -> Option<Purpose>;

    /// Whether the call that `thread` waits in surely names a path, which the kernel will walk again
    /// after `ESTALE`. `None` if it is too early to tell.
    fn has_path(&self, thread: u32) -> Option<bool>;

    /// `None` while `thread` is on a processor.
    fn is_in(&self, thread: u32, activity: Activity) -> Option<bool>;

    /// Whether `thread` surely has no read-only mount of the file system on `device`.
    fn may_write(&self, user: Arc<User>, thread: u32, device: Device) -> BoxFuture<'static, bool>;

    /// The calls that `threads` are blocked in, as far as can be told soon.
    fn path_calls(&self, user: Arc<User>, threads: Vec<u32>) -> BoxFuture<'static, Vec<PathCall>>;
}

impl Volume {
    /// `thread` must be waiting for us.
    pub async fn purpose(&self, thread: u32) -> Purpose {
        // One of ours.
        if self.moves.caller(thread).is_some() {
            return Purpose::Stat;
        }
        once_off_processor(|| self.threads.purpose(thread)).await.unwrap_or(Purpose::Unknown)
    }

    /// No such activity keeps a thread on its processor for long.
    pub async fn is_in(&self, thread: u32, activity: Activity) -> bool {
        once_off_processor(|| self.threads.is_in(thread, activity)).await.unwrap_or(false)
    }

    /// As [`Self::is_in`], but sure on a busy machine too. `thread` must be waiting for us.
    pub async fn waits_in(&self, thread: u32, activity: Activity) -> bool {
        loop {
            // A stack is cut short if its thread gets a processor while we read.
            match [(); 2].map(|()| self.threads.is_in(thread, activity)) {
                [Some(first), Some(second)] => return first || second,
                _ => tokio::time::sleep(SLOW_PERIOD).await,
            }
        }
    }

    /// `thread` must be waiting for us, so it goes to sleep as soon as it gets a processor.
    pub async fn has_path(&self, thread: u32) -> bool {
        loop {
            match self.threads.has_path(thread) {
                Some(has_path) => return has_path,
                None => tokio::time::sleep(SLOW_PERIOD).await,
            }
        }
    }
}

/// Repeats a look at a thread's stack until there is one to see.
async fn once_off_processor<T>(look: impl Fn() -> Option<T>) -> Option<T> {
    for turn in 0..QUICK_LOOKS + SLOW_LOOKS {
        match look() {
            None if turn < QUICK_LOOKS => std::thread::yield_now(),
            None => tokio::time::sleep(SLOW_PERIOD).await,
            seen => return seen,
        }
    }
    None
}

/// The threads of this machine.
#[derive(Default)]
pub struct Procfs {
    own_table: Mutex<Option<OwnTable>>,
}

/// The mounts of our own namespace, of which there may be thousands.
struct OwnTable {
    file: File,
    read_at: Instant,
    is_writable: bool,
}

impl OwnTable {
    fn read(device: Device) -> Option<Self> {
        let (mut file, mut table) = (File::open("/proc/self/mountinfo").ok()?, Vec::new());
        file.read_to_end(&mut table).ok()?;
        let is_writable = shoal_mounts::is_writable(&table, device);
        Some(Self { file, read_at: Instant::now(), is_writable })
    }

    fn is_current(&self) -> bool {
        let mut change = [PollFd::new(&self.file, PollFlags::PRI)];
        self.read_at.elapsed() < TABLE_KEPT_FOR
            && poll(&mut change, Some(&Timespec::default())) == Ok(0)
    }
}

impl Threads for Procfs {
    /// The kernel calls `fuse_permission` and `fuse_atomic_open` through pointers, so no compiler can
    /// inline them.
    fn purpose(&self, thread: u32) -> Option<Purpose> {
        let Ok(stack) = kernel_stack(thread) else { return Some(Purpose::Unknown) };
        let shows = |function| stack.contains(function);
        // The first may end by a jump to the second, which asks for the ACL.
        match shows(" fuse_permission") || shows(" generic_permission") {
            false if shows(" fuse_") && shows("_sys_open") => Some(match aim(thread) {
                Some(Aim::CreateNew) if shows(" fuse_atomic_open") => Purpose::ExclusiveCreate,
                Some(Aim::Change) if shows(" fuse_atomic_open") => Purpose::Create,
                Some(Aim::Change) if shows(" fuse_dentry_revalidate") => Purpose::Recheck,
                Some(Aim::Read) => Purpose::Read,
                _ => Purpose::Stat,
            }),
            false => shows(" fuse_").then_some(Purpose::Stat),
            true if shows("path_walk") || shows("path_lookupat") => Some(Purpose::Walk),
            true if shows("faccessat") => Some(Purpose::Access),
            true if shows("chdir") => Some(Purpose::Chdir),
            true => Some(Purpose::Step),
        }
    }

    fn has_path(&self, thread: u32) -> Option<bool> {
        let Ok(call) = Process::new(thread as i32).and_then(|it| registers(&it)) else {
            return Some(false);
        };
        Some(match call? {
            (libc::SYS_newfstatat | libc::SYS_faccessat2, [_, _, _, flags, ..])
            | (libc::SYS_statx | libc::SYS_open_tree, [_, _, flags, ..]) => {
                flags as i32 & libc::AT_EMPTY_PATH == 0
            }
            (libc::SYS_io_uring_enter, _) => {
                kernel_stack(thread).is_ok_and(|it| it.contains(" io_openat"))
            }
            (libc::SYS_openat | libc::SYS_openat2 | libc::SYS_chdir | libc::SYS_faccessat, _)
            | (libc::SYS_getxattr | libc::SYS_lgetxattr, _)
            | (libc::SYS_listxattr | libc::SYS_llistxattr, _) => true,
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_open | libc::SYS_stat | libc::SYS_lstat | libc::SYS_access, _) => true,
            _ => false,
        })
    }

    fn is_in(&self, thread: u32, activity: Activity) -> Option<bool> {
        let Ok(stack) = kernel_stack(thread) else { return Some(false) };
        let functions: &[_] = match activity {
            Activity::Rename => &["_sys_rename", " io_renameat"],
            Activity::Removal => &[" fuse_unlink", " fuse_rename"],
            Activity::Chown => &["chown"],
            Activity::Write => &WRITE_FRAMES,
        };
        (!stack.is_empty()).then(|| functions.iter().any(|it| stack.contains(it)))
    }

    fn may_write(&self, user: Arc<User>, thread: u32, device: Device) -> BoxFuture<'static, bool> {
        let namespace = |of: &str| fs::read_link(format!("/proc/{of}/ns/mnt")).ok();
        if namespace(&thread.to_string()).is_some_and(|it| Some(it) == namespace("self")) {
            let mut kept = self.own_table.lock();
            *kept = kept.take().filter(OwnTable::is_current).or_else(|| OwnTable::read(device));
            return Box::pin(ready(kept.as_ref().is_some_and(|it| it.is_writable)));
        }
        // Its user may have made it as slow as they like. To keep it open would keep its mounts busy.
        let read = move || {
            let (file, mut table) = (File::open(format!("/proc/{thread}/mountinfo")), Vec::new());
            let bytes = file.ok()?.take(MOST_TABLE_BYTES).read_to_end(&mut table).ok()?;
            Some((bytes as u64) < MOST_TABLE_BYTES && shoal_mounts::is_writable(&table, device))
        };
        Box::pin(
            async move { timeout(NOTICE_PERIOD, user.run_blocking(read)).await == Ok(Some(true)) },
        )
    }

    fn path_calls(&self, user: Arc<User>, threads: Vec<u32>) -> BoxFuture<'static, Vec<PathCall>> {
        // A process's memory cannot be read while it is in `execve`, which may be waiting for us.
        let read = move || Some(Vec::from_iter(threads.into_iter().filter_map(path_call)));
        Box::pin(async move {
            timeout(NOTICE_PERIOD, user.run_blocking(read)).await.ok().flatten().unwrap_or_default()
        })
    }
}

/// One line for each frame, innermost first. Nothing in it is of a program's choosing.
fn kernel_stack(thread: u32) -> io::Result<String> {
    let mut frames = [0; 2048];
    let length = File::open(format!("/proc/{thread}/stack"))?.read(&mut frames)?;
    Ok(String::from_utf8_lossy(&frames[..length]).into())
}

/// Those of the call that `process` is blocked in, if it is.
pub fn registers(process: &Process) -> ProcResult<Option<Registers>> {
    let Syscall::Blocked { syscall_number, argument_registers, program_counter, .. } =
        process.syscall()?
    else {
        return Ok(None);
    };
    // A worker of io_uring's runs no program, and has the registers of whatever call its maker was in.
    let number = if program_counter == 0 { libc::SYS_io_uring_enter } else { syscall_number };
    Ok(Some((number, argument_registers)))
}

/// The first argument of the system call that `thread` is blocked in, which is often a descriptor.
pub fn first_argument(thread: u32) -> Option<u64> {
    let (_, [first, ..]) = registers(&Process::new(thread as i32).ok()?).ok()??;
    Some(first)
}

/// Whether `thread` is already seen to wait in a `write` or `pwrite`. It is asked at nearly every such call.
pub fn writes_one_buffer(thread: u32) -> bool {
    let mut text = [0; 4];
    let read = File::open(format!("/proc/{thread}/syscall")).and_then(|mut it| it.read(&mut text));
    let number =
        read.ok().and_then(|_| str::from_utf8(&text).ok()?.split(' ').next()?.parse().ok());
    matches!(number, Some(libc::SYS_write | libc::SYS_pwrite64))
}

/// The system call in which `thread` waits for us. This may block.
pub fn blocked_call(thread: u32) -> Option<Registers> {
    let process = Process::new(thread as i32).ok()?;
    // Its call shows only once it has gone to sleep, which it does straight after asking us.
    for _ in 0..SLEEP_POLLS {
        match registers(&process).ok()? {
            Some(call) => return Some(call),
            None => std::thread::sleep(SLEEP_POLL_PERIOD),
        }
    }
    None
}

/// The buffers of a call such as `readv`, whose arguments these are. This may block.
pub fn pieces(thread: u32, address: u64, count: u64) -> Option<Vec<Range<u64>>> {
    let memory = Process::new(thread as i32).ok()?.mem().ok()?;
    let words = words(&memory, address, 2 * count.min(libc::UIO_MAXIOV as u64))?;
    Some(words.chunks(2).map(|piece| piece[0]..piece[0].saturating_add(piece[1])).collect())
}

/// One request of an `io_submit`.
pub struct Submitted {
    pub kind: u16,
    /// As for `preadv2` or `pwritev2`.
    pub arguments: [u64; 6],
}

/// The batch of an `io_submit` with these arguments, unless it is very long. This may block.
pub fn submitted(thread: u32, arguments: [u64; 6]) -> Option<Vec<Submitted>> {
    submitted_up_to(MOST_SUBMITTED, thread, arguments)
}

/// The same for a batch of at `most` so many requests.
pub fn submitted_up_to(
    most: u64,
    thread: u32,
    [_, count, address, ..]: [u64; 6],
) -> Option<Vec<Submitted>> {
    let memory = Process::new(thread as i32).ok()?.mem().ok().filter(|_| count <= most)?;
    let read = |block| {
        let [_, flags, kind, buffer, len, offset] = words(&memory, block, 6)?.try_into().ok()?;
        let arguments = [kind >> 32, buffer, len, offset, 0, flags >> 32];
        Some(Submitted { kind: kind as u16, arguments })
    };
    words(&memory, address, count)?.into_iter().map(read).collect()
}

fn words(memory: &File, address: u64, count: u64) -> Option<Vec<u64>> {
    let mut bytes = vec![0; count as usize * 8];
    memory.read_exact_at(&mut bytes, address).ok()?;
    Some(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
}

/// Where the call that `process` is blocked in has its path, and what it is for.
fn call_in_progress(process: &Process) -> Option<(u64, Aim)> {
    match registers(process).ok()?? {
        (libc::SYS_openat, [_, path, flags, ..]) => Some((path, Aim::of_open(flags as i32))),
        (libc::SYS_mkdirat | libc::SYS_unlinkat, [_, path, ..]) => Some((path, Aim::Change)),
        (
            libc::SYS_newfstatat | libc::SYS_statx | libc::SYS_faccessat | libc::SYS_faccessat2,
            [_, path, ..],
        ) => Some((path, Aim::Look)),
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_creat | libc::SYS_mkdir | libc::SYS_unlink, [path, ..]) => {
            Some((path, Aim::Change))
        }
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_stat | libc::SYS_lstat | libc::SYS_access, [path, ..]) => {
            Some((path, Aim::Look))
        }
        _ => None,
    }
}

/// It comes from registers, which no other thread can change.
fn aim(thread: u32) -> Option<Aim> {
    Some(call_in_progress(&Process::new(thread as i32).ok()?)?.1)
}

fn path_call(thread: u32) -> Option<PathCall> {
    let process = Process::new(thread as i32).ok()?;
    let (address, aim) = call_in_progress(&process)?;
    let mut path = [0; PATH_BYTES];
    process.mem().ok()?.read_at(&mut path, address).ok()?;
    Some(PathCall { path: CStr::from_bytes_until_nul(&path).ok()?.to_bytes().into(), aim })
}
