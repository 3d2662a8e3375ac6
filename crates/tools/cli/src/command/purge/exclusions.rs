//! What a purge is told to spare.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, ensure};
use shoal_proto::{FileId, HashSet};

use crate::tree::{Found, Held, Item};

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
        let (device, mut inodes) = (tree.top_file().metadata()?.dev(), HashSet::default());
        for given in &self.exclude {
            let about = || format!("--exclude {}", given.display());
            let path = fs::canonicalize(given).with_context(about)?;
            let found = path.metadata().with_context(about)?;
            ensure!(!tree.top.path().starts_with(&path), "{} spares the whole tree", about());
            ensure!(found.dev() == device, "{} is on another mount than the tree", about());
            inodes.insert(FileId(found.ino()));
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
