//! Keeps the log as it was before a start cut its end off.
//!
//! An end that fails its checksum may be torn, rotten or only misread, and no reading can tell which.
//! So a start cuts a copy. The original is deleted if the host's mark shows that the cut has lost
//! nothing that was synced, and is otherwise set aside, from where it can be [put back](super::restore).

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use shoal_datadir::mark::{Mark, Verdict};

use super::files::{APPENDED, MOVED, files_of};
use super::folder::{Folder, Part};

fn path(folder: &Folder) -> PathBuf {
    folder.path(Part::Log).with_extension("uncut")
}

/// Puts the first `len` bytes of the log's `newest` file in its place, and says whether it did. It does
/// not in a log that is aside already.
pub fn cut_a_copy(folder: &Folder, newest: &Path, len: u64) -> io::Result<bool> {
    // The engine reads its two queues side by side.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let (log, uncut) = (folder.path(Part::Log), path(folder));
    if !newest.starts_with(&log) {
        return Ok(false);
    }
    let queues = [files_of(&log, APPENDED)?, files_of(&log, MOVED)?];
    // Only these are ever written again, so the two logs can share all others.
    let mut copies = Vec::new();
    for file in queues.iter().filter_map(|queue| queue.values().next_back()) {
        copies.push((file, if file == newest { len } else { file.metadata()?.len() }));
    }
    if !folder.room.can_flush(copies.iter().map(|(_, len)| len).sum(), 2) {
        return Err(nix::errno::Errno::ENOSPC.into());
    }
    fs::create_dir_all(&uncut)?;
    for file in queues.iter().flat_map(|queue| queue.values()) {
        match fs::hard_link(file, uncut.join(file.file_name().unwrap_or_default())) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            linked => linked?,
        }
    }
    [&*uncut, folder.anchor()].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())?;
    let draft = log.with_extension("draft");
    for (file, len) in copies {
        let mut copy = File::create(&draft)?;
        io::copy(&mut File::open(file)?.take(len), &mut copy)?;
        copy.sync_all()?;
        fs::rename(&draft, file)?;
    }
    File::open(log)?.sync_all().map(|()| true)
}

/// The `mark` has just judged the log as it is now.
pub fn settle(folder: &Folder, mark: &Mark) -> io::Result<()> {
    let is_unknown = mark.progress().syncs == 0;
    match path(folder) {
        uncut if !uncut.exists() => Ok(()),
        uncut if is_unknown || mark.verdict() == Verdict::Old => {
            folder.move_aside(&uncut, Part::Log, "its end fails a checksum, and may be synced")
        }
        uncut => fs::remove_dir_all(uncut),
    }
}
