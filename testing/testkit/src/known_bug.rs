//! Tests that are expected to fail, for the bugs in `docs/known-issues.md`.
//!
//! `bug` is the name of a file in `journal/bugs`. `required` stages the bug, and returns `Err` with
//! what it saw if the required behaviour does not hold. A panic in it fails the test as ever, so a
//! test that can no longer stage its bug does not pass for one that shows it.

use std::io::Write;
use std::path::Path;

/// The bug must show every time. The test fails once the bug is gone.
#[track_caller]
pub fn always(bug: &str, required: impl FnOnce() -> Result<(), String>) {
    match required() {
        Ok(()) => panic!("{bug} is gone: make this a plain test, and drop its known issue"),
        Err(seen) => report(bug, &seen),
    }
}

#[track_caller]
fn report(bug: &str, seen: &str) {
    let file = format!("journal/bugs/{bug}.md");
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    assert!(root.join(&file).exists(), "there is no {file}");
    // The harness swallows what a test that passes prints with `eprintln!`.
    let line = format!("expected failure, {bug}: {seen}\n");
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
