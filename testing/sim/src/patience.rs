//! What a client does by the clock, which on real processes would take minutes to see.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Intent, NewNode, Query, SetAttr};
use shoal_proto::{Caller, FileId, Kind, Name};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::users;
use crate::world::Host;

const MINUTE: Duration = Duration::from_secs(60);
const NEW_FILE: OpenFlags = OpenFlags::WRITE.create_new(0o644);

/// Has one client of a quiet cluster go through `story`.
fn tell(story: impl AsyncFnOnce(&Client, &Caller) + 'static) {
    let is_told = Rc::new(Cell::new(false));
    let outcome = panics::catch(|| {
        let (mut cluster, told) = (Cluster::boot(0), is_told.clone());
        cluster.start_client(cluster.clients[0], |client| async move {
            story(&client, &Caller::root()).await;
            told.set(true);
        });
        cluster.world.run_until(400_000, || is_told.get())
    });
    assert_eq!(outcome, Ok(true));
}

async fn create(client: &Client, number: u32) {
    let (name, node) = (Name::new(number.to_string()).unwrap(), NewNode::new(Kind::File, 0));
    client.make(&Caller::root(), FileId::ROOT, &name, node).await.unwrap();
}

pub async fn committed_size(client: &Client, file: FileId) -> u64 {
    let query = Query::Inode { file, intent: Intent::Walk, silent: Vec::new() };
    let answer = client.query(file.shard(), &Caller::root(), query).await;
    let Ok(Answer::Node(node)) = answer else { panic!("{answer:?}") };
    node.attr.size
}

#[test]
fn an_open_file_stays_readable_long_after_its_unlink() {
    tell(async |client, root| {
        let (paths, bytes) = (client.paths(root), vec![7; 100_000]);
        let writer = paths.open("/file", NEW_FILE).await.unwrap();
        writer.write(0, &bytes).await.unwrap();
        writer.close().await.unwrap();

        let reader = paths.open("/file", OpenFlags::READ).await.unwrap();
        paths.unlink("/file").await.unwrap();
        sleep(4 * MINUTE).await;
        assert!(reader.read(0, bytes.len()).await.unwrap() == bytes);
        assert_eq!(reader.stat().await.unwrap().links, 0);
    });
}

#[test]
fn a_write_that_nobody_asks_for_is_committed_after_half_a_minute() {
    tell(async |client, root| {
        let writer = client.paths(root).open("/file", NEW_FILE).await.unwrap();
        writer.write(0, b"x").await.unwrap();
        sleep(Duration::from_secs(29)).await;
        assert_eq!(committed_size(client, writer.id()).await, 0);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(committed_size(client, writer.id()).await, 1);
    });
}

#[test]
fn a_compaction_that_nobody_waits_for_gives_up_nothing_of_the_files_next_opening() {
    const MIB: usize = 1 << 20;
    tell(async |client, root| {
        let paths = client.paths(root);
        let first = paths.open("/file", NEW_FILE).await.unwrap();
        first.write(0, &vec![1; MIB]).await.unwrap();
        first.sync().await.unwrap();
        // Little is left of that object, so the commit that the timer makes goes on to move it.
        first.write(100_000, &vec![2; MIB]).await.unwrap();
        sleep(Duration::from_secs(29)).await;
        while committed_size(client, first.id()).await == MIB as u64 {}
        first.close().await.unwrap();

        let second = paths.open("/file", OpenFlags::WRITE).await.unwrap();
        second.write(0, &vec![3; 9 * MIB]).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        second.close().await.unwrap();
    });
}

#[test]
fn a_listing_that_is_read_slowly_keeps_its_snapshot() {
    tell(async |client, root| {
        client.split(root, FileId::ROOT, 2).await.unwrap();
        // Over three pages on each stripe.
        join_all((0..7000).map(|number| create(client, number))).await;

        let (mut listing, mut count) = (client.list(root, FileId::ROOT, false).await.unwrap(), 0);
        sleep(3 * MINUTE).await;
        while listing.next().await.unwrap().is_some() {
            count += 1;
        }
        assert_eq!(count, 7000);
    });
}

#[test]
fn a_chmod_succeeds_though_its_split_directory_is_gone_before_the_stripes_are_asked() {
    tell(async |client, root| {
        let dir = client.paths(root).mkdir("/dir", 0o755).await.unwrap().file;
        client.split(root, dir, 2).await.unwrap();
        let set = SetAttr { mode: Some(0o700), ..SetAttr::default() };
        let mut chmod = pin!(client.set_attr(root, dir, set));
        assert!(chmod.as_mut().now_or_never().is_none());
        sleep(Duration::from_secs(5)).await;
        client.paths(root).rmdir("/dir").await.unwrap();
        assert_eq!(chmod.await.map(|attr| attr.access.mode), Ok(0o700));
    });
}

#[test]
fn creates_for_live_stripes_do_not_wait_to_hear_of_the_split_from_a_dead_home() {
    let mut cluster = Cluster::boot(0);
    cluster.world.run_for(15_000);
    let [owner, newcomer] = users(&mut cluster);
    let home = owner.run(&mut cluster, async |client| {
        client.split(&Caller::root(), FileId::ROOT, 0).await.unwrap();
        Host(client.map().shards[0][0].0 as usize)
    });
    let session = newcomer.run(&mut cluster, async |client| client.session().id().0 as usize);
    let relays = cluster.hosts_of(Some(Role::Meta));
    assert_ne!(relays[session % relays.len()], home, "the story needs another seed");

    cluster.world.set_paused(home, true);
    let waits = newcomer.run(&mut cluster, async |client| {
        let began = Instant::now();
        let create = |number| create(client, number).map(|()| began.elapsed());
        join_all((0..30).map(create)).await
    });
    let prompt = waits.iter().filter(|wait| **wait < Duration::from_millis(750)).count();
    assert!((15..30).contains(&prompt), "{waits:?}");
}
