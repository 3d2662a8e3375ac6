//! Keeps the program out while one of its threads is in here.
//!
//! A signal's handler could call us again, or jump away from a call that is half done. The C library
//! may end a cancelled thread in any `open`, `read` or `close`, by unwinding its stack, which Rust's
//! frames do not allow for. So both are put off.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::{mem, ptr};

const PTHREAD_CANCEL_DISABLE: c_int = 1;
/// The thread brings these on itself, and would be killed if they were blocked.
const FAULTS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGSYS];

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, before: *mut c_int) -> c_int;
}

/// The process whose memory this is, once [`follow_forks`] has been called. A child of `vfork` is another,
/// and must leave its parent's links alone.
static OWNER: AtomicI32 = AtomicI32::new(0);

thread_local! {
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
    static WAS_INSIDE_BEFORE_FORK: Cell<bool> = const { Cell::new(false) };
}

/// Lasts until it is dropped. It holds the thread's state from before.
pub struct Inside {
    blocked: libc::sigset_t,
    cancel_state: c_int,
}

impl Inside {
    /// `None` for a call of our own, in a child of `vfork`, and on a signal stack, which may be too small.
    pub fn enter() -> Option<Self> {
        let is_owner = [0, process()].contains(&OWNER.load(Relaxed));
        (is_owner && !IS_INSIDE.get() && !is_on_signal_stack()).then(Self::begin)
    }

    fn begin() -> Self {
        // SAFETY: zeros are a set, and there is room for each answer.
        unsafe {
            let (mut all, mut inside): (libc::sigset_t, Self) = mem::zeroed();
            libc::sigfillset(&raw mut all);
            FAULTS.iter().for_each(|&signal| _ = libc::sigdelset(&raw mut all, signal));
            libc::pthread_sigmask(libc::SIG_BLOCK, &raw const all, &raw mut inside.blocked);
            pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &raw mut inside.cancel_state);
            IS_INSIDE.set(true);
            inside
        }
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        IS_INSIDE.set(false);
        // SAFETY: both are as the C library gave them.
        unsafe {
            pthread_setcancelstate(self.cancel_state, &raw mut self.cancel_state);
            libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.blocked, ptr::null_mut());
        }
    }
}

/// A thread counts as inside during a `fork`.
pub fn follow_forks() {
    extern "C" fn before_fork() {
        WAS_INSIDE_BEFORE_FORK.set(IS_INSIDE.replace(true));
    }
    extern "C" fn after_fork() {
        OWNER.store(process(), Relaxed);
        IS_INSIDE.set(WAS_INSIDE_BEFORE_FORK.get());
    }
    OWNER.store(process(), Relaxed);
    // SAFETY: the handlers only set variables.
    unsafe { libc::pthread_atfork(Some(before_fork), Some(after_fork), Some(after_fork)) };
}

fn process() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

fn is_on_signal_stack() -> bool {
    // SAFETY: zeros are a `stack_t`, which is only written.
    unsafe {
        let mut stack: libc::stack_t = mem::zeroed();
        libc::sigaltstack(ptr::null(), &raw mut stack);
        stack.ss_flags & libc::SS_ONSTACK != 0
    }
}
