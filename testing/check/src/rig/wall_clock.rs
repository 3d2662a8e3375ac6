//! Wall clocks that can be set for one node alone, through libfaketime.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use shoal_local::Node;

use super::run;
use crate::Error;

/// Writes a program that runs `shoal`, under libfaketime if the node has been given a clock.
pub fn wrap(shoal: &Path, dir: &Path) -> Result<PathBuf, Error> {
    isolate_shared_memory(dir)?;
    let script = format!(
        r#"#!/bin/sh
clock="{dir}/clock/${{3##*/}}"
if [ -f "$clock" ]; then
    export LD_PRELOAD="{library}" FAKETIME_TIMESTAMP_FILE="$clock"
    export FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
fi
exec "{shoal}" "$@"
"#,
        dir = dir.display(),
        library = library()?.display(),
        shoal = shoal.display(),
    );
    let path = dir.join("shoal-with-a-clock");
    fs::create_dir_all(dir.join("clock"))?;
    fs::write(&path, script)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755))?;
    Ok(path)
}

/// libfaketime makes files in `/dev/shm` that a killed process leaves behind. So the sandbox gets
/// one of its own, which ends with it. `dir` is put back, in case it lay there.
fn isolate_shared_memory(dir: &Path) -> Result<(), Error> {
    let script = r#"mount -t tmpfs clocks /dev/shm && mkdir -p "$0" && mount -c --bind . "$0""#;
    run(Command::new("sh").args(["-c", script]).arg(dir).current_dir(dir))
}

fn library() -> Result<PathBuf, Error> {
    let path = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    let missing =
        |_| Error::Tool { command: "libfaketime".into(), why: format!("{path} is missing") };
    fs::canonicalize(&path).map_err(missing)
}

/// Takes effect within a second on a node that was given a clock before it started.
pub fn set(dir: &Path, node: &Node, ahead_seconds: i64) -> Result<(), Error> {
    let draft = dir.join("clock").join(&node.name);
    fs::write(&draft, format!("{ahead_seconds:+}\n"))?;
    Ok(fs::rename(&draft, draft.with_file_name(node.config.file_name().unwrap_or_default()))?)
}
