//! What a purge is told to spare.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use shoal_proto::{FileId, HashSet};

use crate::tree::{Found, Held, Item, path_of};

#[derive(clap::Args)]
#[group(id = "exclusions")]
pub struct Args {
    /// Spare this file, or this directory and all below it. It must exist, and is no pattern. May be repeated.
    #[arg(long, value_name = "PATH")]
    exclude: Vec<PathBuf>,
    /// Spare the files and directories of this project. May be repeated.
    #[arg(long, value_name = "ID")]
    exclude_project: Vec<u32>,
}

/// It goes by inodes, so a directory is spared also if it is renamed meanwhile.
pub struct Exclusions<'a> {
    tree: &'a Held,
    inodes: HashSet<FileId>,
    projects: &'a [u32],
}

impl Args {
    /// The `tree` must be canonical. A path that is mistyped must not cost the files that it was meant to spare.
    pub fn resolve<'a>(&'a self, tree: &'a Held) -> anyhow::Result<Exclusions<'a>> {
        let look =
            |path: &Path| statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::MNT_ID);
        let (top, mut inodes) = (look(&path_of(tree.top_file()))?, HashSet::default());
        for given in &self.exclude {
            let about = || format!("--exclude {}", given.display());
            let path = fs::canonicalize(given).with_context(about)?;
            let found = look(&path).with_context(about)?;
            ensure!(!tree.top.path().starts_with(&path), "{} spares the whole tree", about());
            // Across a bind mount, no path tells whether the tree lies in what is to be spared.
            ensure!(
                found.stx_mnt_id == top.stx_mnt_id,
                "{} is on another mount than the tree",
                about()
            );
            inodes.insert(FileId(found.stx_ino));
        }
        Ok(Exclusions { tree, inodes, projects: &self.exclude_project })
    }
}

impl Exclusions<'_> {
    pub fn spare(&self, item: &Item) -> io::Result<bool> {
        let project = || Found { item, tree: Some(self.tree) }.placement().map(|it| it.project);
        Ok(!self.inodes.is_empty() && item.lineage().any(|it| self.inodes.contains(&it.entry.file))
            || !self.projects.is_empty() && self.projects.contains(&project()?))
    }
}
