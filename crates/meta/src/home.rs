//! What a metadata server keeps on its disk beside its replicas.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_proto::manager::Space;
use shoal_proto::map::ClusterMap;
use tokio::fs;
use tokio::sync::watch;

/// Enough for a server to find its peers after a restart while the managers are down. It is only
/// a hint: an old one, or none, costs time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Memo {
    pub formation: Option<u64>,
    pub map: Arc<ClusterMap>,
}

/// A data directory, or in a simulation a stand-in for one.
pub trait Home {
    fn recall(&self) -> Option<Memo>;

    /// Must not wait for the disk: a slow one would make the server seem dead.
    fn keep(&self, memo: Memo);

    fn space(&self) -> Space;
}

/// A real data directory.
pub struct Directory {
    path: PathBuf,
    /// To a task that writes the latest.
    memos: watch::Sender<Option<Memo>>,
}

const FILE: &str = "map";

impl Directory {
    pub fn new(path: PathBuf) -> Self {
        let (memos, mut latest) = watch::channel(None);
        let file = path.join(FILE);
        tokio::spawn(async move {
            while latest.changed().await.is_ok() {
                let Some(memo) = latest.borrow_and_update().clone() else { continue };
                if let Err(error) = write(&file, &memo).await {
                    tracing::warn!(%error, "cannot save the cluster map");
                }
            }
        });
        Self { path, memos }
    }
}

async fn write(path: &Path, memo: &Memo) -> io::Result<()> {
    let (bytes, draft) = (codec::encode(memo), path.with_extension("new"));
    fs::write(&draft, [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat()).await?;
    fs::File::open(&draft).await?.sync_all().await?;
    fs::rename(draft, path).await
}

impl Home for Directory {
    fn recall(&self) -> Option<Memo> {
        let bytes = std::fs::read(self.path.join(FILE)).ok()?;
        let (sum, memo) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        codec::decode(memo).ok().filter(|_| blake3::hash(memo) == *sum)
    }

    fn keep(&self, memo: Memo) {
        self.memos.send_replace(Some(memo));
    }

    fn space(&self) -> Space {
        shoal_node::space(&self.path)
    }
}
