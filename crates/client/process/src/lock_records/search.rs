//! Looks for what keeps a dead mount. A stuck process can hold these looks up for ever.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::descriptors::share_descriptors;
use crate::fields::{Device, Fields, inode_behind, threads, unless_out_of_reach};

/// Whether the mount of `device` is in the table of any namespace, as a container's copy of it is.
pub fn is_still_mounted(device: Device) -> io::Result<bool> {
    let mut seen = BTreeSet::new();
    for task in threads()? {
        if unless_out_of_reach(fs::read_link(task.join("ns/mnt")))?
            .is_some_and(|it| seen.insert(it))
            && let Some(table) = unless_out_of_reach(fs::read(task.join("mountinfo")))?
            && shoal_mounts::mounts_in(&table).any(|it| it.device == device)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The processes that have a file of `device` open or mapped, or whose `links`, such as `cwd`, lead there.
pub fn processes_using(device: Device, links: &[&str]) -> io::Result<BTreeSet<u32>> {
    let (mut found, mut last) = (BTreeSet::new(), None);
    for task in threads()? {
        let Some(thread) = task.file_name().and_then(|it| it.to_str()?.parse().ok()) else {
            continue;
        };
        let mut links = Vec::from_iter(links.iter().map(|it| task.join(it)));
        // A process's first thread shows nothing once it has ended, and another may have a table of its own.
        if !last.is_some_and(|last| share_descriptors(last, thread)) {
            links.extend(entries(task.join("fd"))?);
            links.extend(entries(format!("/proc/{thread}/map_files"))?);
            last = Some(thread);
        }
        for link in links {
            if unless_out_of_reach(inode_behind(link))?.is_some_and(|it| it.0 == device) {
                let process =
                    Fields::read(task.join("status")).ok().and_then(|it| it.number("Tgid"));
                found.insert(process.unwrap_or(thread));
                break;
            }
        }
    }
    Ok(found)
}

fn entries(dir: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(dir).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    Ok(unless_out_of_reach(entries)?.unwrap_or_default())
}
