//! An open directory: a stream of names, which the kernel reads by position.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use bytes::Bytes;
use fuser::{INodeNo, ReplyDirectory};
use shoal_client::{Client, Listing};
use shoal_proto::{Caller, Entry, Errno, FileId, Kind, Rights};

use crate::convert;

pub struct OpenDirectory {
    dir: FileId,
    opener: Caller,
    /// Absent until the first read, as many open a directory only to name files relative to it.
    snapshot: Option<Snapshot>,
}

struct Snapshot {
    rest: Listing,
    /// The names from position `first` on. The kernel drops those that do not fit its reader's
    /// buffer and asks for them again, so a name is kept until it asks for a later one.
    window: VecDeque<(Bytes, Entry)>,
    first: u64,
}

impl OpenDirectory {
    pub async fn open(client: &Client, opener: Caller, dir: FileId) -> Result<Self, Errno> {
        match client.access(&opener, dir, Rights::READ).await {
            // Removed since its lookup. It will read as empty, as it was just before.
            Ok(()) | Err(Errno::Stale) => Ok(Self { dir, opener, snapshot: None }),
            Err(errno) => Err(errno),
        }
    }

    /// Fills `page` from `position` on. Going back, as `rewinddir` does, takes a new snapshot.
    pub async fn read(
        &mut self,
        client: &Client,
        position: u64,
        page: &mut ReplyDirectory,
    ) -> Result<(), Errno> {
        let snapshot = match self.snapshot.take() {
            Some(snapshot) if position > 0 && position >= snapshot.first => snapshot,
            _ => Snapshot::take(client, &self.opener, self.dir).await?,
        };
        self.snapshot.insert(snapshot).fill(position, page).await
    }
}

impl Snapshot {
    async fn take(client: &Client, caller: &Caller, dir: FileId) -> Result<Self, Errno> {
        // The attributes go into the client's cache, where they answer the `stat`s of `ls -l`.
        let rest = match client.list(caller, dir, true).await {
            // The C library takes ENOENT for the end of a directory that was removed while open.
            Err(Errno::Stale) if client.parent(caller, dir).await == Err(Errno::Stale) => {
                return Err(Errno::NotFound);
            }
            listing => listing?,
        };
        let dots = [(".", dir), ("..", rest.parent())];
        let dots = dots.map(|(name, file)| (name.into(), Entry { file, kind: Kind::Directory }));
        Ok(Self { rest, window: dots.into(), first: 0 })
    }

    async fn fill(&mut self, position: u64, page: &mut ReplyDirectory) -> Result<(), Errno> {
        while self.first < position && self.reach(0).await? {
            self.window.pop_front();
            self.first += 1;
        }
        let mut index = 0;
        while self.reach(index).await? {
            let (name, Entry { file, kind }) = &self.window[index];
            index += 1;
            let (next, name) = (self.first + index as u64, OsStr::from_bytes(name));
            let is_full = page.add(INodeNo(file.0), next, convert::file_type(*kind), name);
            if is_full {
                break;
            }
        }
        Ok(())
    }

    /// Extends the window to `index`. False if there are not so many names.
    async fn reach(&mut self, index: usize) -> Result<bool, Errno> {
        while index >= self.window.len()
            && let Some(listed) = self.rest.next().await?
        {
            self.window.push_back((Bytes::copy_from_slice(listed.name.as_bytes()), listed.entry));
        }
        Ok(index < self.window.len())
    }
}
