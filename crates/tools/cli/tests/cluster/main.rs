//! Tests of real processes and real mounts. They are one program, so that they link once and
//! share the machine's cores. Run one topic with `cargo test --test cluster TOPIC`.
//!
//! Every process that a test starts inherits its descriptors for a moment, and under `cargo test` every other test's too.
//! Its closing them flushes them. So a test that pauses a mount or its servers, or counts on writes staying
//! unflushed, holds its files open in a child process or under `with_own_descriptors`.

mod checkpoint;
mod data;
mod library;
mod like_mount;
mod local;
mod mistakes;
mod objects;
mod operations;
mod posix;
mod preload;
mod promises;
mod security;

use std::path::{Path, PathBuf};

/// The program of the release before this one.
fn previous_release() -> PathBuf {
    let previous = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("previous/debug/shoal");
    assert!(previous.exists(), "run `make previous`, which builds {previous:?}");
    previous
}
