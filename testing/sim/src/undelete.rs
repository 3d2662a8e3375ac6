//! Deleted files come back right through failovers, and leave nothing behind when they expire.

mod added_shards;
mod model;
mod reach;
mod room;

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Budget, Client, ListingMemory, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Query, RenameMode, Table};
use shoal_proto::{Caller, Errno, FileId, Name, ShardId};
use shoal_scan::undelete::{Outcome, Undelete, Wanted};

use crate::cluster::Cluster;
use crate::user::{User, tell_of, users};

const FILES: usize = 30;
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Long enough for an unlinked file to be reaped, and for its objects to be swept.
const COLLECTION_MS: u64 = 70_000;

fn path(number: usize) -> String {
    format!("/top/{}/{number}", number % 3)
}

/// Some lie with their inodes, and some in objects.
fn bytes(number: usize) -> Vec<u8> {
    vec![number as u8; 1 + number * 700]
}

async fn make_and_remove(client: &Client) {
    let root = &Caller::root();
    let paths = || client.paths(root);
    client.set_retention(root, 0, DAY).await.unwrap();
    let dirs = ["/top", "/top/0", "/top/1", "/top/2"];
    for dir in dirs {
        paths().mkdir(dir, 0o755).await.unwrap();
    }
    client.split(root, paths().directory("/top/0").await.unwrap(), 0).await.unwrap();
    join_all((0..FILES).map(async |number| {
        // The rename parts most inodes from their names.
        let first = format!("/new{number}");
        let file = paths().open(&first, OpenFlags::READ_WRITE.create(0o644)).await.unwrap();
        file.write(0, &bytes(number)).await.unwrap();
        file.close().await.unwrap();
        paths().rename(first, path(number), RenameMode::Replace).await.unwrap();
        paths().unlink(path(number)).await.unwrap();
    }))
    .await;
    for dir in dirs.into_iter().rev() {
        paths().rmdir(dir).await.unwrap();
    }
}

/// Returns how many names it has restored. It is slow, so that faults come in its midst.
pub async fn undelete_all(client: &Client) -> usize {
    let (memory, wanted) =
        (ListingMemory::new(Budget::unlimited()), Wanted { path: vec![], since: 9 * DAY });
    let mut run = Undelete::new(client, &Caller::root(), &memory, FileId::ROOT, wanted);
    let mut restored = 0;
    while let Some(outcomes) = run.next().await.unwrap() {
        assert!(outcomes.iter().all(|it| it.result.is_ok()), "{outcomes:?}");
        restored += outcomes.len();
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    restored
}

/// What becomes of each name, in the order of their paths.
async fn undelete(
    client: &Client,
    caller: &Caller,
    path: &str,
    memory: Budget,
) -> Vec<(String, Result<(), Errno>)> {
    let all = outcomes_in_full(client, caller, path, memory).await.into_iter();
    all.map(|it| (String::from_utf8(it.path).unwrap(), it.result)).collect()
}

async fn outcomes_in_full(
    client: &Client,
    caller: &Caller,
    path: &str,
    memory: Budget,
) -> Vec<Outcome> {
    let path = path.split('/').skip(1).map(|name| Name::new(name).unwrap()).collect();
    let (memory, wanted) = (ListingMemory::new(memory), Wanted { path, since: DAY });
    let (mut run, mut all) = (Undelete::new(client, caller, &memory, FileId::ROOT, wanted), vec![]);
    while let Some(outcomes) = run.next().await.unwrap() {
        all.extend(outcomes);
    }
    all.sort_by(|a, b| a.path.cmp(&b.path));
    all
}

async fn count_rows(client: &Client, table: Table) -> usize {
    let mut count = 0;
    for shard in (0..client.map().shards.len() as u16).map(ShardId) {
        let page = client.query(shard, &Caller::root(), Query::Scan { table, after: None }).await;
        let Ok(Answer::Rows { rows, next: None }) = page else { panic!("{page:?}") };
        count += rows.len();
    }
    count
}

fn finish<T>(cluster: &mut Cluster, mut task: tokio::sync::oneshot::Receiver<T>) -> T {
    assert!(cluster.world.run_until(120_000, || !task.is_empty()));
    task.try_recv().unwrap()
}

fn begin(cluster: &mut Cluster) -> [User; 2] {
    cluster.world.run_for(15_000);
    let users: [User; 2] = users(cluster);
    finish(cluster, users[0].begin(make_and_remove));
    users
}

#[test]
fn a_tree_comes_back_amid_failovers_within_its_grace_period_and_after_it() {
    for pause in [0, COLLECTION_MS] {
        tell_of(1..4, |cluster| {
            let [remover, restorer] = begin(cluster);
            cluster.world.run_for(pause);
            let restored = restorer.begin(undelete_all);
            for server in cluster.hosts_of(Some(Role::Meta)) {
                cluster.kill(server);
                cluster.world.run_for(3000);
                cluster.start(server);
                cluster.world.run_for(3000);
            }
            assert_eq!(finish(cluster, restored), FILES + 4);
            cluster.world.run_for(COLLECTION_MS);
            let check = remover.begin(async |client: &Client| {
                for number in 0..FILES {
                    let root = Caller::root();
                    let file = client.paths(&root).open(path(number), OpenFlags::READ).await;
                    assert!(file.unwrap().read(0, 1 << 20).await.unwrap() == bytes(number));
                }
            });
            finish(cluster, check);
        });
    }
}

fn fill_disks(cluster: &Cluster) {
    for host in cluster.hosts_of(Some(Role::Object)) {
        cluster.servers[&host].drive.set_fragment_room(1);
    }
}

/// Tells the shards for half a minute that a write finds no room.
async fn be_refused(client: &Client) {
    be_refused_for(client, 30).await
}

async fn be_refused_for(client: &Client, seconds: u32) {
    for _ in 0..2 * seconds {
        let (root, query) = (Caller::root(), Query::RoomInPool(Default::default()));
        join_all(client.map().shard_ids().map(|it| client.query(it, &root, query.clone()))).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[test]
fn an_earlier_file_does_not_pass_for_one_that_has_given_way() {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let [user] = users(cluster);
        let discard = user.begin(async |client: &Client| {
            let root = Caller::root();
            client.set_retention(&root, 0, DAY).await.unwrap();
            for (path, len) in [("/result", 1), ("/result", 2 << 20), ("/other", 2 << 20)] {
                let file = client
                    .paths(&root)
                    .open(path, OpenFlags::READ_WRITE.create(0o644))
                    .await
                    .unwrap();
                file.write(0, &vec![7; len]).await.unwrap();
                file.close().await.unwrap();
                client.paths(&root).unlink(path).await.unwrap();
            }
        });
        finish(cluster, discard);
        fill_disks(cluster);
        let restore = user.begin(async |client: &Client| {
            be_refused(client).await;
            undelete(client, &Caller::root(), "", Budget::unlimited()).await
        });
        assert_eq!(finish(cluster, restore), [("result".into(), Err(Errno::Stale))]);
    });
}

#[test]
fn kept_files_leave_nothing_behind_when_they_expire_or_give_way() {
    for is_full in [false, true] {
        tell_of(1..3, |cluster| {
            let [user, _] = begin(cluster);
            cluster.world.run_for(COLLECTION_MS);
            let count = async |client: &Client| {
                [count_rows(client, Table::Inodes).await, count_rows(client, Table::Objects).await]
            };
            let [inodes, objects] = finish(cluster, user.begin(count));
            assert!(inodes == 1 + FILES && objects > 0);
            if is_full {
                fill_disks(cluster);
                cluster.world.run_for(30_000);
                let kept = finish(cluster, user.begin(count));
                assert_eq!(kept, [inodes, objects], "no write has needed the room");
                finish(cluster, user.begin(async |it: &Client| be_refused_for(it, 15).await));
                // A file that lies with its inode takes no room on an object server.
                assert_eq!(finish(cluster, user.begin(count)), [inodes - objects, 0]);
                for (is_short, span_ms) in [(true, 15_000), (false, 0)] {
                    for host in cluster.hosts_of(Some(Role::Meta)) {
                        cluster.servers[&host].drive.set_full(is_short);
                    }
                    cluster.world.run_for(span_ms);
                }
            }
            let drop_all = user.begin(async move |client: &Client| {
                if !is_full {
                    client
                        .set_retention(&Caller::root(), 0, Duration::from_secs(60))
                        .await
                        .unwrap();
                    tokio::time::sleep(Duration::from_secs(15)).await;
                }
                assert_eq!(undelete_all(client).await, 0);
                count(client).await
            });
            assert_eq!(finish(cluster, drop_all), [1, 0]);
        });
    }
}
