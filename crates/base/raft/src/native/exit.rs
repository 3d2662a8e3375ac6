//! Ends the process without the destructors of RocksDB's static objects.
//!
//! Nobody waits for a disk's threads, and whichever is the last to let go of the table closes it. If `exit` has
//! destroyed RocksDB's mutexes by then, that thread aborts a process that has done its work.

use std::ffi::{c_int, c_void};
use std::sync::Once;

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Call it once a table is open: a handler runs before the destructors of all that was made before it.
pub fn spare_rocksdb() {
    extern "C" fn leave(status: c_int, _: *mut c_void) {
        // SAFETY: it has no preconditions. Rust has flushed its output, and a disk survives a crash at any time.
        unsafe { libc::_exit(status) }
    }
    static ONCE: Once = Once::new();
    // SAFETY: the handler ignores its argument.
    ONCE.call_once(|| _ = unsafe { on_exit(leave, std::ptr::null_mut()) });
}
