//! `libshoal.so`, whose functions `shoal.h` describes. It replaces none of the C library's.

use std::ffi::{c_char, c_int};

use shoal_bypass::{c_path, finish, is_addressable};

#[unsafe(no_mangle)]
unsafe extern "C" fn shoal_open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: the caller keeps to the contract of `open`.
    unsafe {
        let bypassed = c_path(path).and_then(|path| shoal_bypass::open(path, flags));
        bypassed.map_or_else(|| libc::open(path, flags, mode), finish)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shoal_stat(path: *const c_char, to: *mut libc::stat) -> c_int {
    // SAFETY: the caller keeps to the contract of `stat`.
    unsafe { try_stat(path, true, to).unwrap_or_else(|| libc::stat(path, to)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shoal_lstat(path: *const c_char, to: *mut libc::stat) -> c_int {
    // SAFETY: the caller keeps to the contract of `lstat`.
    unsafe { try_stat(path, false, to).unwrap_or_else(|| libc::lstat(path, to)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shoal_unlink(path: *const c_char) -> c_int {
    // SAFETY: the caller keeps to the contract of `unlink`.
    unsafe { libc::unlink(path) }
}

unsafe fn try_stat(path: *const c_char, follows: bool, to: *mut libc::stat) -> Option<c_int> {
    // SAFETY: passed on from the caller.
    let path = unsafe { c_path(path) }.filter(|_| is_addressable(to))?;
    let status = shoal_bypass::stat(path, follows)?;
    // SAFETY: as is the room at `to`.
    Some(finish(status.map(|status| unsafe { to.write(status.to_stat()) }).and(Ok(0))))
}
