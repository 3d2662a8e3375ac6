//! Whether SELinux may refuse a thread what a file's mode allows.

use std::sync::OnceLock;
use std::{fs, io};

pub(crate) fn is_unconfined(thread: u32) -> bool {
    has_policy().is_ok_and(|it| !it)
        || domain(thread).is_ok_and(|it| it.is_some_and(|it| it.starts_with("unconfined_")))
}

/// Without a policy no thread has a context.
fn has_policy() -> io::Result<bool> {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    if let Some(known) = KNOWN.get() {
        return Ok(*known);
    }
    let found = match domain(std::process::id()) {
        // The kernel has no security modules, or none that gives contexts.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EINVAL)) => false,
        domain => domain?.is_some(),
    };
    Ok(*KNOWN.get_or_init(|| found))
}

/// The third part of a context such as `system_u:system_r:container_t:s0`.
fn domain(thread: u32) -> io::Result<Option<String>> {
    let context = fs::read(format!("/proc/{thread}/attr/current"))?;
    Ok(String::from_utf8_lossy(&context).split(':').nth(2).map(String::from))
}
