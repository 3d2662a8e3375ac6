use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use shoal_proto::{Errno, FileId};

use crate::output::{Output, escaped, for_json, printed};
use crate::reach;

/// Print the paths of inodes, one to a line. Only root may.
///
/// A file does not know its names, so the servers read theirs until all are found. Ask for many files at once.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal fid2path /scratch 7340033 8388610")]
pub struct Args {
    /// Any path on a mount.
    mount: PathBuf,
    /// Inode numbers, as `shoal changelog` and `ls -i` show them.
    #[arg(required = true, value_name = "FID")]
    fids: Vec<u64>,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { mount, fids, output }: Args) -> anyhow::Result<()> {
    let files = fids.iter().copied().map(FileId).collect();
    let mountpoint = reach::mount_of(&mount)?.mountpoint;
    // The kernel's path of a mounted subdirectory is out of date once another node has renamed it.
    let top =
        FileId(mountpoint.metadata().with_context(|| mountpoint.display().to_string())?.ino());
    let found = reach::as_root(&mount, async |client, caller| {
        let found = shoal_scan::paths_of(client, caller, top, &files).await;
        found.context("not all shards have answered; see `shoal status`")
    })?;
    let (mut listed, mut failed) = (BTreeMap::new(), 0);
    for fid in fids {
        let below = found[&FileId(fid)].iter().flatten();
        let paths = Vec::from_iter(below.map(|it| mountpoint.iter().chain(it).collect()));
        if paths.is_empty() {
            let why = match found[&FileId(fid)] {
                Ok(_) => "its names lie outside this mount",
                Err(Errno::Busy) => "not all of its names were found; try again, or `shoal fsck`",
                Err(_) => "no file with a name has that number",
            };
            eprintln!("shoal: {fid}: {why}");
            failed += 1;
        }
        for path in paths.iter().map(PathBuf::as_path).filter(|_| !output.json) {
            printed(writeln!(stdout(), "{}", escaped(path)))?;
        }
        listed.insert(fid, Vec::from_iter(paths.iter().map(|it| for_json(it))));
    }
    if output.json {
        output.print(&serde_json::json!({ "paths": listed }))?;
    }
    ensure!(failed == 0, "{failed} of the inodes have no path here");
    Ok(())
}
