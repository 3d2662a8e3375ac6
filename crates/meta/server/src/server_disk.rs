//! What a metadata server keeps on its disk beside its replicas.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use shoal_proto::codec;
use shoal_proto::manager::Space;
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

    fn space(&self) -> Space;

    /// Returns once the disk has synced these bytes, and keeps nothing.
    fn write_and_discard(&self, bytes: Bytes) -> impl Future<Output = io::Result<()>>;

    /// A simulation shrinks them, to reach with few files what a server reaches with millions.
    fn thresholds(&self) -> Thresholds {
        Thresholds::SHIPPED
    }
}

/// A real data directory.
pub struct Directory {
    path: PathBuf,
    /// To a task that writes the latest.
    editions: watch::Sender<Option<Edition>>,
}

const FILE: &str = "map";
const SCRATCH_FILE: &str = "scratch";

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        let (editions, mut latest) = watch::channel(None);
        let file = path.join(FILE);
        tokio::spawn(async move {
            while latest.changed().await.is_ok() {
                let Some(edition) = latest.borrow_and_update().clone() else { continue };
                if let Err(error) = write(&file, &edition).await {
                    tracing::warn!(%error, "cannot save the cluster map");
                }
            }
        });
        Self { path, editions }
    }
}

async fn write(path: &Path, edition: &Edition) -> io::Result<()> {
    let (bytes, draft) = (codec::encode(edition), path.with_extension("new"));
    fs::write(&draft, [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat()).await?;
    fs::File::open(&draft).await?.sync_all().await?;
    fs::rename(draft, path).await
}

impl ServerDisk for Directory {
    fn load(&self) -> Option<Edition> {
        let bytes = std::fs::read(self.path.join(FILE)).ok()?;
        let (sum, edition) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        codec::decode(edition).ok().filter(|_| blake3::hash(edition) == *sum)
    }

    fn keep(&self, edition: Edition) {
        self.editions.send_replace(Some(edition));
    }

    fn space(&self) -> Space {
        shoal_node::space(&self.path)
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
