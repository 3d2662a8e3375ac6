//! Tells which files a server may write again, so that the last backup keeps their old objects.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::level::Level;
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query};
use shoal_proto::recovery::Retention;
use shoal_proto::{FileId, Timestamp};
use shoal_session::Session;

use crate::collect::ask;

/// Files, and how many more bytes their shards would retain once they were written again.
pub type Costs = BTreeMap<FileId, u64>;

#[derive(Default)]
pub struct Allowance {
    /// Below level 5: the last backup's time, and what this server has had it retain.
    spent: Mutex<(Option<Timestamp>, u64)>,
}

impl Allowance {
    /// Those of the files that may be written again now.
    pub async fn admit(&self, session: &Session, costs: Costs) -> BTreeSet<FileId> {
        if costs.is_empty() || session.map().has_level(Level::FIVE) {
            return ask_shards(session, costs.into_keys().collect()).await;
        }
        match session.recovery().await.map(|it| it.backup) {
            Some(Some(backup)) => self.estimate(session, backup, costs),
            // The managers also know of no backup while they hear no shard's leader.
            Some(None) if self.spent.lock().0.is_none() => costs.into_keys().collect(),
            _ => BTreeSet::new(),
        }
    }

    /// Below level 5 no shard retains beyond its limit. So this assumes the worst: that all servers do as much
    /// as this one, and all to one shard.
    fn estimate(&self, session: &Session, backup: Retention, costs: Costs) -> BTreeSet<FileId> {
        let (map, (began, spent)) = (session.map(), &mut *self.spent.lock());
        if began.replace(backup.began) != Some(backup.began) {
            *spent = 0;
        }
        let (servers, shards) = (map.groups.servers.len() as u64, map.shards.len().max(1) as u64);
        let fits = |&(_, cost): &(FileId, u64)| {
            let bytes = backup.bytes.max((*spent + cost).saturating_mul(servers));
            let after = Retention { bytes, limit: backup.limit / shards, ..backup };
            *spent += if after.holds_up_rewrites() { 0 } else { cost };
            !after.holds_up_rewrites()
        };
        costs.into_iter().filter(fits).map(|(file, _)| file).collect()
    }
}

/// The rewrites that are under way may pass a shard's limit together, and it retains their objects all the same.
async fn ask_shards(session: &Session, mut files: Vec<FileId>) -> BTreeSet<FileId> {
    files.sort_by_key(|file| file.shard());
    let by_shard = files.chunk_by(|one, next| one.shard() == next.shard());
    let answers =
        by_shard.flat_map(|files| files.chunks(PAGE_ITEMS)).map(async |page| {
            match ask(session, page[0].shard(), Query::Rewritable(page.to_vec())).await {
                Some(Answer::Files(files)) => files,
                _ => Vec::new(),
            }
        });
    join_all(answers).await.into_iter().flatten().collect()
}
