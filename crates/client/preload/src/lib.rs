//! `libshoal_preload.so`: the C library's functions that take a path, sent by way of the bypass.
//!
//! Those that take a descriptor are not here, but for reads and a few more. The descriptor is the kernel's, so they work as
//! they are, and the kernel runs them in parallel.

#![cfg(all(target_env = "gnu", target_pointer_width = "64"))]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::os::fd::BorrowedFd;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use libc::{
    AT_EMPTY_PATH, AT_FDCWD, AT_NO_AUTOMOUNT, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, STATX_BTIME,
    STATX_MNT_ID, mode_t,
};
use shoal_bypass::{Status, c_path, finish, is_addressable};

/// `open` may be called by a signal handler that has interrupted the program's `malloc`.
#[global_allocator]
static HEAP: dlmalloc::GlobalDlmalloc = dlmalloc::GlobalDlmalloc;

/// Runs `$work` when the library is loaded.
macro_rules! on_load {
    ($work:expr) => {
        #[used]
        #[unsafe(link_section = ".init_array")]
        static ON_LOAD: extern "C" fn() = {
            extern "C" fn on_load() {
                $work;
            }
            on_load
        };
    };
}

on_load!({
    // SAFETY: it only registers handlers that hold the heap's lock across a `fork`.
    unsafe { dlmalloc::enable_alloc_after_fork() };
    shoal_bypass::load()
});

/// Defines each function to try `$bypass`, and failing that to call the one that it hides.
///
/// `open`'s last argument is variadic, which on the 64-bit machines that Linux runs on is passed
/// like any other. "C-unwind" lets `pthread_cancel` through. But where panics abort, as in a release,
/// a call of such a function gets a handler that aborts for a cancellation too, and a plain call gets none.
macro_rules! replace {
    ($([$($name:ident),+] $parameters:tt -> $result:ty = $bypass:expr;)*) => {
        $($(replace!(@one $name $parameters -> $result = $bypass);)+)*
    };
    (@one $name:ident ($($parameter:ident: $type:ty),*) -> $result:ty = $bypass:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name($($parameter: $type),*) -> $result {
            static HIDDEN: Hidden = Hidden::new(concat!(stringify!($name), "\0"));
            // A signal's handler may not call `dlsym`.
            on_load!(HIDDEN.look_up());
            // SAFETY: the caller keeps to the C library's contract for this function, and `HIDDEN`
            // is that function.
            unsafe {
                if let Some(result) = $bypass {
                    return result;
                }
                #[cfg(panic = "unwind")]
                type Function = unsafe extern "C-unwind" fn($($type),*) -> $result;
                #[cfg(not(panic = "unwind"))]
                type Function = unsafe extern "C" fn($($type),*) -> $result;
                std::mem::transmute::<*mut c_void, Function>(HIDDEN.find())($($parameter),*)
            }
        }
    };
}

// A read is a point of cancellation, even if it makes no call that is. `replace` tells why there are two forms.
#[cfg(panic = "unwind")]
unsafe extern "C-unwind" {
    fn pthread_testcancel();
}
#[cfg(not(panic = "unwind"))]
unsafe extern "C" {
    fn pthread_testcancel();
}

type Text = *const c_char;
type Offset = *mut libc::off_t;

replace! {
    [open, open64](path: Text, flags: c_int, mode: mode_t) -> c_int = try_open(AT_FDCWD, path, flags);
    [openat, openat64](at: c_int, path: Text, flags: c_int, mode: mode_t) -> c_int = try_open(at, path, flags);
    // What `_FORTIFY_SOURCE` makes of an open without a mode.
    [__open_2, __open64_2](path: Text, flags: c_int) -> c_int = try_open(AT_FDCWD, path, flags);

    [stat, stat64](path: Text, to: *mut libc::stat) -> c_int =
        try_stat(AT_FDCWD, path, 0, to, Status::to_stat);
    [lstat, lstat64](path: Text, to: *mut libc::stat) -> c_int =
        try_stat(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, to, Status::to_stat);
    [fstat, fstat64](descriptor: c_int, to: *mut libc::stat) -> c_int =
        try_stat(descriptor, c"".as_ptr(), AT_EMPTY_PATH, to, Status::to_stat);
    // What programs built before glibc 2.33 call instead.
    [__xstat, __xstat64](version: c_int, path: Text, to: *mut libc::stat) -> c_int =
        try_stat(AT_FDCWD, path, 0, to, Status::to_stat);
    [__lxstat, __lxstat64](version: c_int, path: Text, to: *mut libc::stat) -> c_int =
        try_stat(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, to, Status::to_stat);
    [__fxstat, __fxstat64](version: c_int, descriptor: c_int, to: *mut libc::stat) -> c_int =
        try_stat(descriptor, c"".as_ptr(), AT_EMPTY_PATH, to, Status::to_stat);
    [__fxstatat, __fxstatat64](version: c_int, at: c_int, path: Text, to: *mut libc::stat, flags: c_int) -> c_int =
        try_stat(at, path, flags, to, Status::to_stat);
    [fstatat, fstatat64](at: c_int, path: Text, to: *mut libc::stat, flags: c_int) -> c_int =
        try_stat(at, path, flags, to, Status::to_stat);
    [statx](at: c_int, path: Text, flags: c_int, wanted: c_uint, to: *mut libc::statx) -> c_int =
        match wanted & !(STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID) {
            0 => try_stat(at, path, flags, to, |it| it.to_statx(wanted)),
            _ => None,
        };

    [read](descriptor: c_int, to: *mut u8, len: usize) -> isize = {
        pthread_testcancel();
        try_read(descriptor, to, len)
    };
    [pread, pread64](descriptor: c_int, to: *mut u8, len: usize, at: libc::off_t) -> isize = {
        pthread_testcancel();
        try_pread(descriptor, to, len, at as u64)
    };
    // What `_FORTIFY_SOURCE` makes of those.
    [__read_chk](descriptor: c_int, to: *mut u8, len: usize, room: usize) -> isize = {
        pthread_testcancel();
        if len <= room { try_read(descriptor, to, len) } else { None }
    };
    [__pread_chk, __pread64_chk](descriptor: c_int, to: *mut u8, len: usize, at: libc::off_t, room: usize) -> isize = {
        pthread_testcancel();
        if len <= room { try_pread(descriptor, to, len, at as u64) } else { None }
    };

    [getxattr, lgetxattr](path: Text, name: Text, to: *mut c_void, room: usize) -> isize =
        c_path(path).zip(c_path(name)).filter(|it| shoal_bypass::lacks_acl(it.0, it.1)).map(|_| {
            *libc::__errno_location() = libc::ENODATA;
            -1
        });

    [isatty](descriptor: c_int) -> c_int = shoal_bypass::is_regular_file(descriptor).then(|| {
        *libc::__errno_location() = libc::ENOTTY;
        0
    });

    [fcntl, fcntl64](descriptor: c_int, command: c_int, argument: usize) -> c_int = {
        if command == libc::F_GETFD {
            shoal_bypass::make_way(descriptor);
        }
        None
    };

    [sendfile, sendfile64](to: c_int, from: c_int, at: Offset, len: usize) -> isize = catch_up(from);
    [splice, copy_file_range](from: c_int, at: Offset, to: c_int, to_at: Offset, len: usize, flags: c_uint) -> isize =
        catch_up(from);

    // The kernel's part comes first, as it writes mapped pages back.
    [syncfs](descriptor: c_int) -> c_int = (libc::syscall(libc::SYS_syncfs, descriptor) == 0)
        .then(|| finish(shoal_bypass::sync(Some(BorrowedFd::borrow_raw(descriptor))).and(Ok(0))))
        .or(Some(-1));
    [sync]() -> () = {
        libc::syscall(libc::SYS_sync);
        shoal_bypass::sync(None).ok()
    };
}

/// The call then goes to the kernel.
fn catch_up(source: c_int) -> Option<isize> {
    shoal_bypass::catch_up(source);
    None
}

unsafe fn try_open(at: c_int, path: Text, flags: c_int) -> Option<c_int> {
    // SAFETY: passed on from the caller.
    shoal_bypass::open_at(at, unsafe { c_path(path) }?, flags).map(finish)
}

unsafe fn try_stat<T>(
    at: c_int,
    path: Text,
    flags: c_int,
    to: *mut T,
    form: impl FnOnce(&Status) -> T,
) -> Option<c_int> {
    if flags & !(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH) != 0 || !is_addressable(to)
    {
        return None;
    }
    // SAFETY: passed on from the caller.
    let path = unsafe { c_path(path) }?;
    let status = match path.is_empty() && flags & AT_EMPTY_PATH != 0 {
        true => Ok(shoal_bypass::fstat(at)?),
        false => shoal_bypass::stat_at(at, path, flags & AT_SYMLINK_NOFOLLOW == 0)?,
    };
    // SAFETY: as is the room at `to`.
    Some(finish(status.map(|status| unsafe { to.write(form(&status)) }).and(Ok(0))))
}

fn try_read(descriptor: c_int, to: *mut u8, len: usize) -> Option<isize> {
    (is_buffer(to, len) && shoal_bypass::is_at_end(descriptor)).then_some(0)
}

unsafe fn try_pread(descriptor: c_int, to: *mut u8, len: usize, at: u64) -> Option<isize> {
    // SAFETY: passed on from the caller. The bytes are only written.
    let to = is_buffer(to, len).then(|| unsafe { std::slice::from_raw_parts_mut(to, len) })?;
    shoal_bypass::pread(descriptor, to, at).map(|count| count as isize)
}

fn is_buffer(start: *mut u8, len: usize) -> bool {
    is_addressable(start) && isize::try_from(len).is_ok()
}

/// The next function of this name: the C library's, or another preloaded library's.
struct Hidden {
    /// Ends in NUL.
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl Hidden {
    const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(ptr::null_mut()) }
    }

    /// Finds nothing if the C library is too old for the function, which then nobody calls.
    fn look_up(&self) -> *mut c_void {
        if self.address.load(Relaxed).is_null() {
            // SAFETY: `name` is a C string. The failure is not the program's to see in `dlerror`.
            unsafe {
                self.address
                    .store(libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()), Relaxed);
                libc::dlerror();
            }
        }
        self.address.load(Relaxed)
    }

    /// Other libraries may call us before we are done loading.
    fn find(&self) -> *mut c_void {
        let address = self.look_up();
        assert!(!address.is_null(), "the C library has no {}", self.name);
        address
    }
}
