//! Which pools a file's bytes are in, and moving them to another.

use serde::{Deserialize, Serialize};
use shoal_file_data::Link;
use shoal_proto::data::SEGMENT_BYTES;
use shoal_proto::meta::{Intent, Query};
use shoal_proto::pool::{BytesByPool, PoolName, Pools};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno, FileId, Rights};
use tokio::sync::Mutex;

use crate::Client;
use crate::file::Permit;
use crate::request::{errno, unpack};
use crate::session_state::SessionState;

/// Each holds a segment in memory. A prime, so that files with evenly spaced ids get different turns.
const MIGRATIONS_AT_ONCE: usize = 11;

/// A second session, since each commit of the first one's writes to a file would give up the copies that
/// are under way.
pub struct Migrator {
    pub client: Client,
    /// A file always takes the same one. Two migrations of it would give up each other's copies too.
    turns: [Mutex<()>; MIGRATIONS_AT_ONCE],
}

/// What one call of [`Client::migrate`] has done.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Migrated {
    pub bytes: u64,
    /// The segment to go on from, unless that was the file's last.
    pub next: Option<u64>,
}

impl Client {
    /// Those that take data.
    pub fn pools(&self) -> Vec<PoolName> {
        Pools::of(&self.map()).iter().map(|pool| pool.name).collect()
    }

    /// As the managers have them now, since the session's map may be a heartbeat old. If they are silent, that map
    /// can show that the file system has named pools, but not that it has none: then this gives `ETIMEDOUT`.
    pub async fn latest_pools(&self) -> Result<Vec<PoolName>, Errno> {
        let has_named = || !self.pools().iter().all(PoolName::is_default);
        let patience = if has_named() { LEASE } else { crate::MAP_PATIENCE };
        let is_latest = Box::pin(self.session().latest_map(patience)).await.is_some();
        (is_latest || has_named()).then(|| self.pools()).ok_or(Errno::TimedOut)
    }

    /// Gives `EINVAL` unless a pool of this name takes data.
    pub async fn check_pool(&self, pool: PoolName) -> Result<(), Errno> {
        let epoch = self.map().epoch;
        if !self.pools().contains(&pool) {
            self.session().refresh_map(epoch + 1).await;
        }
        self.pools().contains(&pool).then_some(()).ok_or(Errno::Invalid)
    }

    /// Of the committed bytes. Those that live with the inode are in no pool.
    pub async fn bytes_by_pool(&self, caller: &Caller, file: FileId) -> Result<BytesByPool, Errno> {
        let caller = &Caller { leaves_atimes: true, ..caller.clone() };
        let open = Query::Inode { file, intent: Intent::Open(Rights::READ), silent: Vec::new() };
        let node = unpack!(self.query(file.shard(), caller, open).await?, Node(node) => node)?;
        let (mut sums, mut first) = (BytesByPool::new(), 0);
        let Some(capability) = node.opened.map(|it| it.capability) else { return Ok(sums) };
        while first < node.attr.size.div_ceil(SEGMENT_BYTES) {
            let query = Query::Segments { capability, first, count: u32::MAX };
            let page = self.query(file.shard(), caller, query).await?;
            let (segments, next) =
                unpack!(page, Segments { segments, next, .. } => (segments, next))?;
            let (mut map, extents) =
                (self.map(), Vec::from_iter(segments.into_iter().flat_map(|it| it.extents)));
            if extents.iter().any(|it| !it.is_inline() && map.groups.pool_of_extent(it).is_none()) {
                map = self.session().refresh_map(map.epoch + 1).await;
            }
            map.groups.count_by_pool(&extents, &mut sums);
            first = next;
        }
        Ok(sums)
    }

    /// Moves the first segment from `first` on that has bytes into `pool`. Only the file's owner may.
    pub async fn migrate(
        &self,
        caller: &Caller,
        file: FileId,
        first: u64,
        pool: PoolName,
    ) -> Result<Migrated, Errno> {
        self.check_pool(pool).await?;
        let start = async || {
            let started = Self::start(self.0.endpoint.clone(), self.0.options.clone()).await;
            started.map(|client| Box::new(Migrator { client, turns: Default::default() }))
        };
        let migrator = self.0.migrator.get_or_try_init(start).await.map_err(|_| Errno::TimedOut)?;
        let _turn = migrator.turns[file.0 as usize % MIGRATIONS_AT_ONCE].lock().await;
        loop {
            let state = migrator.client.session_state().await?;
            state.session.refresh_map(self.map().epoch).await;
            match migrate_in(&state, caller, file, first, pool).await {
                Err(_) if state.session.is_ended() => {}
                outcome => return outcome,
            }
        }
    }
}

async fn migrate_in(
    state: &SessionState,
    caller: &Caller,
    file: FileId,
    first: u64,
    pool: PoolName,
) -> Result<Migrated, Errno> {
    let answer = state.query(file.shard(), caller, Query::Migrate(file)).await.map_err(errno)?;
    let permit =
        Permit::new(state.session.id(), caller.clone(), unpack!(answer, Capability(it) => it)?);
    let link = state.files.link(&permit);
    // A wide page skips a hole of any size in one step, but is a waste in a file that has none.
    let mut page = link.segments(first, 1).await?;
    if page.segments.is_empty() {
        page = link.segments(first, u32::MAX).await?;
    }
    let (bytes, next) = match page.segments.first() {
        Some(segment) => (state.data.migrate(&link, segment.index, pool).await?, segment.index + 1),
        None => (0, page.next),
    };
    Ok(Migrated { bytes, next: (next < page.attr.size.div_ceil(SEGMENT_BYTES)).then_some(next) })
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Migrated, BytesByPool)>("mount: pools");
}
