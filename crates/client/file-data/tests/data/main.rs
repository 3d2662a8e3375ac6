//! The data path on simulated time, against a shard and object servers that the tests play.

mod caching;
mod damage;
mod faults;
mod model;
mod packs;
mod reading;
mod servers;
mod shard;
mod writing;

use bytes::Bytes;
use shoal_file_data::{Caching, Data, FileData, Settings};
use shoal_proto::Errno;

use servers::Servers;
use shard::Shard;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// One client's handle on a file.
struct Handle {
    file: FileData,
    shard: Shard,
}

impl Handle {
    /// Opens the file of `shard` in a new session.
    fn open(servers: &Servers, shard: &Shard) -> Self {
        Self::of(&servers.client(Settings::default()), shard)
    }

    fn of(client: &Data, shard: &Shard) -> Self {
        Self { file: FileData::new(client, &shard.attr(), None), shard: shard.clone() }
    }

    async fn write(&self, offset: usize, bytes: &[u8]) -> Result<(), Errno> {
        self.file.write(&self.shard, offset as u64, bytes).await
    }

    async fn commit(&self) -> Result<(), Errno> {
        self.file.commit(&self.shard).await.map(drop)
    }

    async fn save(&self, offset: usize, bytes: &[u8]) {
        self.write(offset, bytes).await.unwrap();
        self.commit().await.unwrap();
    }

    async fn read(&self, offset: usize, len: usize) -> Result<Bytes, Errno> {
        self.file.read(&self.shard, Caching::Cached, offset as u64, len).await
    }

    /// Reads to the end of the file as the kernel would, and compares.
    async fn assert_holds(&self, expected: &[u8]) {
        self.file.refresh(&self.shard.attr(), None);
        assert_eq!(self.file.size(), expected.len() as u64);
        for (index, chunk) in expected.chunks(128 * KIB).enumerate() {
            let offset = index * 128 * KIB;
            assert!(self.read(offset, 128 * KIB).await.unwrap() == chunk, "wrong at {offset}");
        }
    }
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}
