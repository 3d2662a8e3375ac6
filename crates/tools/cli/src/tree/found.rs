//! What a search has met, with the attributes that not every scan tells.
//!
//! A scan by the daemon tells them all. For the top, below a covered mount, and from a daemon of 0.5, the mount is
//! asked for each file.

use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use shoal_proto::Kind;
use shoal_proto::data::Layout;
use shoal_scan::{Placement, Storage};
use shoal_vfs::{LAYOUT_XATTR, PROJECT_XATTR};

use super::crawl::facts;
use super::{Facts, Held, Item, path_of};

pub struct Found<'a> {
    pub item: &'a Item,
    /// `None` without a mount.
    pub tree: Option<&'a Held>,
}

impl Found<'_> {
    pub fn facts(&self) -> Facts {
        self.item.facts.expect("facts are fetched if they are needed")
    }

    pub fn storage(&self) -> io::Result<Storage> {
        let ask = || {
            self.ask(|file| facts(&file.metadata()?).storage.ok_or(ErrorKind::InvalidData.into()))
        };
        self.facts().storage.map_or_else(ask, Ok)
    }

    pub fn placement(&self) -> io::Result<Placement> {
        let read = |file: &fs::File| {
            let get = |name| xattr::get_deref(path_of(file), name).map(Option::unwrap_or_default);
            let project = String::from_utf8_lossy(&get(PROJECT_XATTR)?).parse().ok();
            let both = project.zip(Layout::parse(&get(LAYOUT_XATTR)?));
            both.map(|(project, layout)| Placement { project, layout })
                .ok_or(ErrorKind::NotFound.into())
        };
        self.facts().placement.map_or_else(|| self.ask(read), Ok)
    }

    /// Empty for all but a symlink.
    pub fn target(&self) -> io::Result<PathBuf> {
        if self.item.entry.kind != Kind::Symlink {
            return Ok(PathBuf::new());
        }
        let target = self.ask(|file| Ok(rustix::fs::readlinkat(file, "", [])?))?;
        Ok(OsString::from_vec(target.into_bytes()).into())
    }

    fn ask<T>(&self, read: impl FnOnce(&fs::File) -> io::Result<T>) -> io::Result<T> {
        let tree =
            self.tree.ok_or_else(|| io::Error::other("that takes a mount, and no --config"))?;
        read(&*tree.reach(self.item)?.ok_or_else(|| io::Error::other("another mount covers it"))?)
    }
}
