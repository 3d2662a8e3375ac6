//! Whether SELinux may refuse a thread what a file's mode allows.

use std::fs;
use std::sync::LazyLock;

/// Without a policy no thread has a context.
static HAS_POLICY: LazyLock<bool> = LazyLock::new(|| domain(std::process::id()).is_some());

pub(crate) fn is_unconfined(thread: u32) -> bool {
    !*HAS_POLICY || domain(thread).is_some_and(|it| it.starts_with("unconfined_"))
}

/// The third part of a context such as `system_u:system_r:container_t:s0`.
fn domain(thread: u32) -> Option<String> {
    let context = fs::read_to_string(format!("/proc/{thread}/attr/current")).ok()?;
    context.split(':').nth(2).map(String::from)
}
