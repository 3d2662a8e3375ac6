//! Finds the paths of inodes, which do not know their names.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use shoal_client::Client;
use shoal_proto::recovery::Link;
use shoal_proto::{Entry, FileId, Kind, Name};
use shoal_scan::{Item, Scan};

use crate::Progress;

/// Every path from the root that leads to one of `files`. That takes a scan of all names.
pub async fn paths_of(
    client: &Client,
    files: &BTreeSet<FileId>,
    progress: Progress<'_>,
) -> BTreeMap<PathBuf, Link> {
    let mut paths = BTreeMap::new();
    if files.is_empty() {
        return paths;
    }
    let entry = Entry { file: FileId::ROOT, kind: Kind::Directory };
    let root = Arc::new(Item { parent: None, name: "/".into(), entry, facts: None });
    let mut listings = pin!(Scan::of_everything(client).listings(&root));
    while let Some(listing) = listings.next().await {
        let children = listing.children.unwrap_or_default();
        progress(children.len());
        for item in children.iter().filter(|item| files.contains(&item.entry.file)) {
            let name = Name::new(item.name.as_bytes()).expect("a shard has listed it");
            paths.insert(
                item.path(),
                Link { dir: listing.dir.entry.file, name, file: item.entry.file },
            );
        }
    }
    paths
}
