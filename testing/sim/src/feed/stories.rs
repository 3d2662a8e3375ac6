//! What a reader of the feed is told when the cluster grows, and when it goes back.

use std::pin::pin;

use futures_util::future::{join_all, select};
use shoal_backup::Operator;
use shoal_client::OpenFlags;
use shoal_proto::map::Role;
use shoal_proto::meta::RenameMode;
use shoal_scan::feed::{Batch, Cursor};

use super::*;
use crate::backups::stories::back_up;
use crate::backups::{operate, repair, restore};
use crate::user::tell_of;

const DIRS: usize = 20;

fn tape() -> Name {
    Name::new("tape").unwrap()
}

fn with_feed<T: 'static>(
    cluster: &mut Cluster,
    work: impl AsyncFn(&Feed<'_>) -> Result<T, Errno> + 'static,
) -> T {
    let work = async move |client: &Client, _: &Operator| {
        work(&Feed::of(client, &Caller::root()).await?).await
    };
    operate(cluster, work).unwrap().unwrap()
}

fn register(cluster: &mut Cluster) {
    cluster.world.run_for(15_000);
    let registered = Timestamp::default();
    let reader = Reader { name: tape(), project: None, most_bytes: u64::MAX, registered };
    with_feed(cluster, async move |feed| feed.register(reader.clone()).await);
}

fn read(cluster: &mut Cluster) -> Batch {
    with_feed(cluster, async |feed| feed.read(&tape()).await)
}

fn clear(cluster: &mut Cluster, cursor: Cursor) {
    with_feed(cluster, async move |feed| feed.clear(&tape(), &cursor).await)
}

/// Directories with a file in each, and so twice as many records.
fn fill(cluster: &mut Cluster, prefix: &'static str) {
    let fill = async move |client: &Client, _: &Operator| {
        let root = Caller::root();
        for dir in (0..DIRS).map(|it| format!("/{prefix}{it}")) {
            client.paths(&root).mkdir(&dir, 0o755).await.unwrap();
            let file =
                client.paths(&root).open(dir + "/file", OpenFlags::WRITE.create(0o644)).await;
            file.unwrap().close().await.unwrap();
        }
    };
    operate(cluster, fill).unwrap();
}

#[test]
fn servers_that_are_added_give_their_records_and_no_gap() {
    tell_of(0..2, |cluster| {
        register(cluster);
        let earlier = read(cluster).cursor;
        cluster.add_server(Role::Meta);
        cluster.world.run_for(60_000);
        fill(cluster, "new");
        clear(cluster, earlier.clone());
        let Batch { records, has_gap, .. } = read(cluster);
        assert!(records.iter().any(|it| usize::from(it.entry.file.shard().0) >= earlier.len()));
        assert_eq!((records.len(), has_gap), (2 * DIRS, false));
    });
}

#[test]
fn each_restore_gives_a_gap_which_no_earlier_cursor_clears() {
    tell_of(0..1, |cluster| {
        register(cluster);
        let dir = tempfile::tempdir().unwrap();
        let backup = back_up(cluster, &dir.path().join("backup"), 0);
        for _ in 0..2 {
            fill(cluster, "lost");
            let lost = read(cluster);
            assert!(!lost.has_gap);
            restore(cluster, |_| &backup);
            repair(cluster).unwrap();
            fill(cluster, "kept");
            clear(cluster, lost.cursor);
            let Batch { records, cursor, has_gap, .. } = read(cluster);
            assert_eq!((records.len(), has_gap), (2 * DIRS, true));
            clear(cluster, cursor);
        }
    });
}

#[test]
fn links_that_stay_are_found_while_others_are_renamed() {
    tell_of(0..2, |cluster| {
        cluster.world.run_for(15_000);
        fill(cluster, "d");
        let search = async |client: &Client, _: &Operator| {
            let root = Caller::root();
            let paths = client.paths(&root);
            for dir in 0..DIRS {
                paths.link("/d0/file", format!("/d{dir}/stays")).await.unwrap();
            }
            let wanted = [paths.stat("/d0/file").await.unwrap().file].into();
            // The file's own shard is read first, so a link can leave it and be met again.
            let renames = async |far| {
                let mut ends = [0, far].map(|dir| format!("/d{dir}/moves{far}"));
                paths.link("/d0/file", &ends[0]).await.unwrap();
                loop {
                    paths.rename(&ends[0], &ends[1], RenameMode::Replace).await.unwrap();
                    ends.reverse();
                }
            };
            let mut found = 0;
            let searches = async {
                for _ in 0..100 {
                    let all = shoal_scan::paths_of(client, &root, FileId::ROOT, &wanted).await;
                    for paths in all.unwrap().into_values().flatten() {
                        assert_eq!(paths.iter().filter(|it| it.ends_with("stays")).count(), DIRS);
                        found += 1;
                    }
                }
            };
            select(pin!(join_all((1..9).map(renames))), pin!(searches)).await;
            found
        };
        assert!(operate(cluster, search).unwrap() > 0);
    });
}
