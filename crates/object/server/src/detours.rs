//! The addresses of a few metadata servers, for a start at which the managers cannot be reached directly.
//!
//! Each is the name of an empty file. They are only hints, so a disk that refuses them is no fault.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use shoal_proto::NodeId;
use shoal_proto::map::{ClusterMap, Role};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::disk::{Disk, on_disk};

const PREFIX: &str = "detour-";
const MOST_DETOURS: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_secs(30);

pub struct Detours {
    disk: Arc<dyn Disk>,
    wanted: watch::Sender<BTreeSet<String>>,
}

impl Detours {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, wanted: watch::Sender::default() }
    }

    pub async fn kept(&self) -> BTreeSet<String> {
        on_disk(&self.disk, list).await.unwrap_or_default()
    }

    /// Picks some from all over the map, by `me`. Returns at once, since no heartbeat may wait for the disk.
    pub fn follow(&self, map: &ClusterMap, me: NodeId) {
        let metas = map.nodes.values().filter(|node| node.role == Role::Meta && !node.gone);
        let step = metas.clone().count().div_ceil(MOST_DETOURS).max(1);
        let chosen = metas.skip(me.0 as usize % step).step_by(step);
        let chosen = BTreeSet::from_iter(chosen.map(|node| node.address.clone()));
        if *self.wanted.borrow() != chosen {
            self.wanted.send_replace(chosen);
        }
    }

    pub async fn run(&self) {
        let mut changes = self.wanted.subscribe();
        // The first map may have come already.
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let wanted = changes.borrow_and_update().clone();
            if !wanted.is_empty()
                && on_disk(&self.disk, move |disk| write(disk, &wanted)).await.is_err()
            {
                sleep(RETRY_PAUSE).await;
                changes.mark_changed();
            }
        }
    }
}

fn list(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    Ok(disk.list()?.iter().filter_map(|name| Some(name.strip_prefix(PREFIX)?.into())).collect())
}

fn write(disk: &dyn Disk, wanted: &BTreeSet<String>) -> io::Result<()> {
    let (kept, name) = (list(disk)?, |address| format!("{PREFIX}{address}"));
    wanted.difference(&kept).try_for_each(|it| disk.create(&name(it)).map(drop))?;
    kept.difference(wanted).try_for_each(|it| disk.remove(&name(it)))
}
