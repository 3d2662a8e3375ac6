//! What a metadata server keeps on its disk beside its replicas.

use std::io::{self, Write};
use std::path::Path;

use bytes::Bytes;
use nix::sys::resource::{UsageWho, getrusage};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_node::Anchor;
use shoal_proto::codec;
use shoal_proto::manager::{Ages, Space};
use shoal_session::Edition;
use shoal_shard::Thresholds;
use tokio::fs;
use tokio::sync::watch;

/// A data directory, or in a simulation a stand-in for one.
pub trait ServerDisk {
    /// Enough for a server to find its peers after a restart while the managers are down. With
    /// none it waits for them, and so learns of the moves that it may have forgotten.
    fn load(&self) -> Option<Edition>;

    /// Must not wait for the disk: a slow one would make the server seem dead.
    fn keep(&self, edition: Edition);

    /// Empty if none were kept.
    fn load_ages(&self) -> Ages;

    /// Must not wait for the disk either.
    fn keep_ages(&self, ages: Ages);

    fn space(&self) -> Space;

    /// Returns once the disk has synced these bytes, and keeps nothing.
    fn write_and_discard(&self, bytes: Bytes) -> impl Future<Output = io::Result<()>>;

    /// All that the server has written since it started. A simulated disk has no work but its log's.
    fn bytes_written(&self) -> u64 {
        0
    }

    /// A simulation shrinks them, to reach with few files what a server reaches with millions.
    fn thresholds(&self) -> Thresholds {
        Thresholds::SHIPPED
    }
}

/// A real data directory.
pub struct Directory {
    path: Anchor,
    editions: watch::Sender<Option<Edition>>,
    ages: watch::Sender<Option<Ages>>,
}

const MAP_FILE: &str = "map";
const AGES_FILE: &str = "ages";
const SCRATCH_FILE: &str = "scratch";

impl Directory {
    pub fn new(path: Anchor) -> Self {
        let (editions, ages) = (writer(path.clone(), MAP_FILE), writer(path.clone(), AGES_FILE));
        Self { path, editions, ages }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let bytes = std::fs::read(self.path.join(name)).ok()?;
        let (sum, value) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        codec::decode(value).ok().filter(|_| blake3::hash(value) == *sum)
    }
}

/// Starts a task that writes the latest value that it is sent.
fn writer<T: Serialize + Clone + Send + Sync + 'static>(
    dir: Anchor,
    file: &'static str,
) -> watch::Sender<Option<T>> {
    let (values, mut latest) = watch::channel(None::<T>);
    tokio::spawn(async move {
        while latest.changed().await.is_ok() {
            let Some(value) = latest.borrow_and_update().clone() else { continue };
            if let Err(error) = write(&dir.join(file), &value).await {
                tracing::warn!(%error, file, "cannot save the managers' word");
            }
        }
    });
    values
}

async fn write(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let (bytes, draft) = (codec::encode(value), path.with_extension("new"));
    fs::write(&draft, [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat()).await?;
    fs::File::open(&draft).await?.sync_all().await?;
    fs::rename(draft, path).await
}

impl ServerDisk for Directory {
    fn load(&self) -> Option<Edition> {
        self.read(MAP_FILE)
    }

    fn keep(&self, edition: Edition) {
        self.editions.send_replace(Some(edition));
    }

    fn load_ages(&self) -> Ages {
        self.read(AGES_FILE).unwrap_or_default()
    }

    fn keep_ages(&self, ages: Ages) {
        self.ages.send_replace(Some(ages));
    }

    fn space(&self) -> Space {
        shoal_node::space(&self.path)
    }

    fn bytes_written(&self) -> u64 {
        getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.block_writes() as u64 * 512)
    }

    async fn write_and_discard(&self, bytes: Bytes) -> io::Result<()> {
        let path = self.path.join(SCRATCH_FILE);
        let write = move || {
            let mut file = std::fs::File::create(&path)?;
            std::fs::remove_file(path)?;
            file.write_all(&bytes)?;
            file.sync_data()
        };
        tokio::task::spawn_blocking(write).await?
    }
}
