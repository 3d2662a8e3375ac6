//! The servers to which this disk has handed fragments over.
//!
//! Restored managers know nothing of a server that was added after the backup. Only these notes tell
//! `fsck --repair` that the fragments which it misses may be there. Each is the name of an empty file.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::NodeId;

use crate::disk::{Disk, on_disk};

const PREFIX: &str = "heir-";
const MOST_NAME_BYTES: usize = 200;

pub struct Heirs {
    disk: Arc<dyn Disk>,
    synced: Mutex<BTreeSet<NodeId>>,
}

impl Heirs {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, synced: Mutex::default() }
    }

    /// A disk that is too full for the note is let off until the next call: the handover gives it room.
    pub async fn note(&self, id: NodeId, name: &str) -> io::Result<()> {
        if self.synced.lock().contains(&id) {
            return Ok(());
        }
        let name = name.chars().filter(|it| it.is_ascii_graphic() && *it != '/');
        let file = format!("{PREFIX}{}-{}", String::from_iter(name.take(MOST_NAME_BYTES)), id.0);
        let create = move |disk: &dyn Disk| match disk.create(&file) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => disk.sync(),
            created => created.map(drop),
        };
        match on_disk(&self.disk, create).await {
            Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
            noted => noted.map(|()| _ = self.synced.lock().insert(id)),
        }
    }

    pub async fn list(&self) -> io::Result<Vec<(NodeId, String)>> {
        let parse = |file: &String| {
            let (name, id) = file.strip_prefix(PREFIX)?.rsplit_once('-')?;
            Some((NodeId(id.parse().ok()?), name.into()))
        };
        Ok(on_disk(&self.disk, |disk| disk.list()).await?.iter().filter_map(parse).collect())
    }
}
