//! Where processes work. The kernel tells a file system when one enters a directory, but not when it leaves.

use std::io;
use std::path::{Path, PathBuf};

use shoal_proto::HashMap;
use shoal_vfs::Ino;
use shoal_vfs::ports::Search;

use crate::fields::{Device, inode_behind, numbered, threads, unless_out_of_reach};

/// For each directory that the last search found, the folder in `/proc` of one thread that worked there.
#[derive(Default)]
pub struct WorkingDirectories(HashMap<Ino, PathBuf>);

impl WorkingDirectories {
    /// Those below the root of `device`, by the numbers that the kernel shows. May block.
    pub fn find(&mut self, device: Device, search: Search) -> io::Result<Vec<Ino>> {
        let directory_of = |task: &Path| {
            let found = unless_out_of_reach(inode_behind(task.join("cwd")))?;
            let ino = found.filter(|(on, _)| *on == device).map(|(_, ino)| Ino(ino));
            io::Result::Ok(ino.filter(|it| *it != Ino::ROOT))
        };
        let stays = |(dir, task): (&Ino, &PathBuf)| directory_of(task).ok() == Some(Some(*dir));
        if search != Search::Known || !self.0.iter().all(stays) {
            let tasks = if search == Search::Processes { numbered("/proc")? } else { threads()? };
            let mut found = HashMap::default();
            // The oldest thread is the likeliest to stay.
            for task in tasks.into_iter().rev() {
                found.extend(directory_of(&task)?.map(|dir| (dir, task)));
            }
            self.0 = found;
        }
        Ok(self.0.keys().copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Child, Command, Stdio};

    use super::*;

    #[test]
    fn known_directories_cost_no_search_until_one_has_been_left() {
        let top = std::env::temp_dir().join(format!("working-directories-{}", std::process::id()));
        let enter = |name: &str| -> (Child, Ino) {
            let dir = top.join(name);
            std::fs::create_dir_all(&dir).unwrap();
            let cat = Command::new("cat").current_dir(&dir).stdin(Stdio::piped()).spawn().unwrap();
            (cat, Ino(inode_behind(dir).unwrap().1))
        };
        let (mut first, first_dir) = enter("first");
        let (device, mut known) = (inode_behind(&top).unwrap().0, WorkingDirectories::default());
        assert!(known.find(device, Search::Threads).unwrap().contains(&first_dir));
        // Other processes on this device come and go.
        known.0.retain(|dir, _| *dir == first_dir);

        let (mut second, second_dir) = enter("second");
        assert_eq!(known.find(device, Search::Known).unwrap(), [first_dir]);
        first.wait().unwrap();
        let found = known.find(device, Search::Known).unwrap();
        assert!(found.contains(&second_dir) && !found.contains(&first_dir));
        second.wait().and(std::fs::remove_dir_all(top)).unwrap();
    }
}
