//! Reads a tree through the kernel, a whole directory at a time, where a scan will not do.

use std::fs::{self, FileType, Metadata};
use std::io;
use std::os::unix::fs::{DirEntryExt, FileTypeExt, MetadataExt};
use std::sync::Arc;

use futures_util::stream::{self, FuturesUnordered, Stream, StreamExt};
use shoal_proto::{Entry, FileId, HashSet, Kind, Timestamp};
use shoal_scan::Storage;

use super::missed::ROUNDS;
use super::{Facts, Held, Item, Listing, Missed, Options, path_of, unless_gone};

const DIRECTORIES_AT_ONCE: usize = 64;

impl Held {
    /// All that is below the top, also in directories that are renamed meanwhile.
    pub(super) fn crawl_all(&self, options: Options) -> impl Stream<Item = Listing> + use<> {
        let listings = self.crawl(std::slice::from_ref(&self.top), options).fuse().boxed_local();
        let start = (self.clone(), listings, Missed::default());
        stream::unfold(start, move |(tree, mut listings, mut missed)| async move {
            let listing = loop {
                match listings.next().await {
                    Some(listing) if missed.note(&listing.dir, &listing.children) => {}
                    Some(listing) => break listing,
                    None => match missed.find(&tree, options.levels).await {
                        Ok(found) if found.is_empty() => return None,
                        Ok(found) => listings = tree.crawl(&found, options).fuse().boxed_local(),
                        failure => {
                            break Listing { dir: tree.top.clone(), depth: 0, children: failure };
                        }
                    },
                }
            };
            Some((listing, (tree, listings, missed)))
        })
    }

    /// What is below these items. A directory is read only after the listing that has it was taken from the
    /// stream. If it is no longer where it was by then, its listing has an error for [`Missed`].
    pub fn crawl(
        &self,
        items: &[Arc<Item>],
        options: Options,
    ) -> impl Stream<Item = Listing> + use<> {
        let below = move |items: &[Arc<Item>], depth: u32| -> Vec<(Arc<Item>, u32)> {
            let dirs = items.iter().filter(|item| item.is_directory() && depth < options.levels);
            dirs.map(|dir| (dir.clone(), depth)).collect()
        };
        let depth = |item: &Item| item.lineage().count() as u32 - 1;
        let waiting = items.iter().flat_map(|it| below(std::slice::from_ref(it), depth(it)));
        let start = (self.clone(), Vec::from_iter(waiting), FuturesUnordered::new());
        stream::unfold(start, move |(tree, mut waiting, mut reading)| async move {
            while reading.len() < DIRECTORIES_AT_ONCE
                && let Some((dir, depth)) = waiting.pop()
            {
                let tree = tree.clone();
                reading.push(tokio::task::spawn_blocking(move || Listing {
                    children: tree.read(&dir, options.with_facts),
                    dir,
                    depth,
                }));
            }
            let listing = reading.next().await?.expect("it neither panics nor is aborted");
            let children = listing.children.as_deref().unwrap_or_default();
            waiting.extend(below(children, listing.depth + 1));
            Some((listing, (tree, waiting, reading)))
        })
    }

    /// What is in `dir`, less whatever goes while it is being read.
    fn read(&self, dir: &Arc<Item>, with_facts: bool) -> io::Result<Vec<Arc<Item>>> {
        let item = |listed: fs::DirEntry| {
            let found = with_facts.then(|| listed.metadata()).transpose()?;
            let (name, facts) = (listed.file_name(), found.as_ref().map(facts));
            let entry = entry(listed.ino(), listed.file_type()?);
            Ok(Arc::new(Item { parent: Some(dir.clone()), name, entry, facts }))
        };
        let Some(open) = self.reach(dir)? else { return Ok(Vec::new()) };
        let (mut items, mut wanted) = (Vec::<Arc<Item>>::new(), HashSet::default());
        // A name that goes before its facts are read may have been changed for another.
        for round in 0..=ROUNDS {
            let mut missed = HashSet::default();
            for listed in fs::read_dir(path_of(&open))? {
                let listed = listed?;
                let inode = listed.ino();
                if round == 0 || wanted.contains(&inode) {
                    match unless_gone(item(listed))? {
                        Some(item) => items.push(item),
                        None => _ = missed.insert(inode),
                    }
                }
            }
            if missed.is_empty() {
                return Ok(items);
            }
            items.retain(|it| !missed.contains(&it.entry.file.0));
            wanted = missed;
        }
        Err(io::Error::other("its names keep changing"))
    }
}

pub fn facts(found: &Metadata) -> Facts {
    let time = |seconds, nanos| Timestamp { seconds, nanos: nanos as u32 };
    Facts {
        size: found.size(),
        links: found.nlink() as u32,
        accessed: time(found.atime(), found.atime_nsec()),
        modified: time(found.mtime(), found.mtime_nsec()),
        changed: time(found.ctime(), found.ctime_nsec()),
        uid: found.uid(),
        gid: found.gid(),
        storage: Some(Storage { mode: found.mode() as u16 & 0o7777, blocks: found.blocks() }),
        placement: None,
    }
}

pub(super) fn entry(inode: u64, kind: FileType) -> Entry {
    let kind = match kind {
        _ if kind.is_file() => Kind::File,
        _ if kind.is_dir() => Kind::Directory,
        _ if kind.is_symlink() => Kind::Symlink,
        _ if kind.is_socket() => Kind::Socket,
        _ if kind.is_char_device() => Kind::CharDevice,
        _ if kind.is_block_device() => Kind::BlockDevice,
        _ => Kind::Fifo,
    };
    Entry { file: FileId(inode), kind }
}
