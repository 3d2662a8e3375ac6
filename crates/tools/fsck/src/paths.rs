//! Finds the paths of inodes, which do not know their names.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use shoal_client::Client;
use shoal_proto::{Entry, FileId, Kind};
use shoal_scan::{Item, Scan};

use crate::Progress;

/// Every path from the root that leads to one of `files`. That takes a scan of all names.
pub async fn paths_of(
    client: &Client,
    files: &BTreeSet<FileId>,
    progress: Progress<'_>,
) -> BTreeMap<PathBuf, FileId> {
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
        let wanted = children.iter().filter(|item| files.contains(&item.entry.file));
        paths.extend(wanted.map(|item| (item.path(), item.entry.file)));
    }
    paths
}
