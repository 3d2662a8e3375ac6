//! Tells which files a server may write again, so that the last backup keeps their old objects.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use shoal_proto::FileId;
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query};
use shoal_session::Session;

use crate::collect::ask;

/// Those of the files that may be written again now.
///
/// The rewrites that are under way may pass a shard's limit together, and it retains their objects all the same.
pub async fn rewritable(session: &Session, files: BTreeSet<FileId>) -> BTreeSet<FileId> {
    let mut files = Vec::from_iter(files);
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
