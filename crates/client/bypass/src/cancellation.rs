//! The C library may end a cancelled thread in any `open`, `read` or `close`, by unwinding its stack.
//! Rust's frames do not allow for that, so it is put off while there are any.

use std::ffi::c_int;

const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, before: *mut c_int) -> c_int;
}

/// Lasts until it is dropped. It holds the thread's state from before.
pub struct Uncancellable(c_int);

impl Uncancellable {
    pub fn begin() -> Self {
        Self(exchange_state(PTHREAD_CANCEL_DISABLE))
    }
}

impl Drop for Uncancellable {
    fn drop(&mut self) {
        exchange_state(self.0);
    }
}

fn exchange_state(state: c_int) -> c_int {
    let mut before = 0;
    // SAFETY: there is room for the answer.
    unsafe { pthread_setcancelstate(state, &raw mut before) };
    before
}
