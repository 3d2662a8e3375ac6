//! Whether the mover of a directory waits for a sound watcher while metadata servers fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::Client;
use shoal_proto::map::Role;
use shoal_proto::meta::RenameMode;
use shoal_proto::{Caller, FileId};
use shoal_testkit::known_bug;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::user::{tell_of, users};
use crate::world::{Host, Millis};

/// Each shard is the home of a directory for each of these, which is moved so long after the first.
const DELAYS: [Millis; 6] = [0, 600, 1000, 1400, 1800, 2400];
const FAULT_AFTER: Millis = 300;

#[derive(Clone)]
struct Dir {
    id: FileId,
    old: String,
    new: String,
    delay: Millis,
}

async fn make_dirs(client: &Client) -> Vec<Dir> {
    let (root, mut delays, mut dirs) = (Caller::root(), BTreeMap::new(), Vec::new());
    for number in 0.. {
        let [old, new] = ["old", "new"].map(|it| format!("/{it}{number}"));
        let id = client.paths(&root).mkdir(&old, 0o755).await.unwrap().file;
        let delay = delays.entry(id.shard()).or_insert(DELAYS.into_iter()).next();
        dirs.extend(delay.map(|delay| Dir { id, old, new, delay }));
        if dirs.len() == DELAYS.len() * client.map().shards.len() {
            break;
        }
    }
    dirs
}

/// The watcher takes `follows_in` to follow a move. The mover does as a mount does.
fn assert_all_followed(cluster: &mut Cluster, follows_in: Millis, fault: impl Fn(&mut Cluster)) {
    let [watcher, mover] = users(cluster);
    let dirs = mover.run(cluster, make_dirs);
    let followed = Arc::new(Mutex::new(BTreeSet::new()));
    let (watched, noted) = (dirs.clone(), followed.clone());
    watcher.begin(async move |client| {
        let look = async |dir: &Dir| {
            let is_new = !noted.lock().unwrap().contains(&dir.id);
            if is_new && client.paths(&Caller::root()).stat(&dir.new).await.is_ok() {
                sleep(Duration::from_millis(follows_in)).await;
                noted.lock().unwrap().insert(dir.id);
            }
        };
        join_all(watched.iter().map(|dir| client.watch(dir.id, || look(dir)))).await
    });
    use_up_hedges(cluster);
    let mut missed = mover.begin(async move |client| {
        let rename = async |dir: Dir| {
            sleep(Duration::from_millis(dir.delay)).await;
            let root = Caller::root();
            client.paths(&root).rename(&dir.old, &dir.new, RenameMode::Replace).await.unwrap();
            client.await_watchers(dir.id).await;
            (!followed.lock().unwrap().contains(&dir.id)).then_some((dir.id.shard(), dir.delay))
        };
        Vec::from_iter(join_all(dirs.into_iter().map(rename)).await.into_iter().flatten())
    });
    cluster.world.run_for(FAULT_AFTER);
    fault(cluster);
    assert!(cluster.world.run_until(30_000, || !missed.is_empty()), "the mover has stalled");
    assert_eq!(missed.try_recv().unwrap(), []);
}

/// A session that has often changed its relay leaves the next only when the connection times out.
fn use_up_hedges(cluster: &mut Cluster) {
    for server in cluster.hosts_of(Some(Role::Meta)).into_iter().cycle().take(8) {
        cluster.world.set_paused(server, true);
        cluster.world.run_for(1000);
        cluster.world.set_paused(server, false);
        cluster.world.run_for(1000);
    }
    cluster.world.run_for(4000);
}

/// So the fault befalls the watcher's relay, a directory's leader, and one that is both.
fn strike_each_server(follows_in: Millis, strike: fn(&mut Cluster, Host)) {
    for victim in 0..3 {
        tell_of(0..6, |cluster| {
            let victim = cluster.hosts_of(Some(Role::Meta))[victim];
            assert_all_followed(cluster, follows_in, |cluster| strike(cluster, victim));
        });
    }
}

#[test]
fn a_move_waits_for_a_slow_watcher_across_a_change_of_leader() {
    strike_each_server(8000, |cluster, server| cluster.kill(server));
}

#[test]
fn a_move_waits_for_a_watcher_whose_relay_has_died_in_silence() {
    strike_each_server(0, |cluster, server| cluster.world.set_paused(server, true));
}

#[test]
fn a_move_that_nobody_watches_goes_on_within_5_s_of_a_servers_silent_death() {
    tell_of(0..1, |cluster| {
        cluster.world.run_for(15_000);
        let [mover] = users(cluster);
        let dirs = mover.run(cluster, make_dirs);
        let victim = cluster.hosts_of(Some(Role::Meta))[0];
        cluster.world.set_paused(victim, true);
        let longest = mover.run(cluster, async move |client| {
            let rename = async |dir: Dir| {
                let (root, began) = (Caller::root(), Instant::now());
                client.paths(&root).rename(&dir.old, &dir.new, RenameMode::Replace).await.unwrap();
                client.await_watchers(dir.id).await;
                began.elapsed()
            };
            let first = dirs.into_iter().filter(|dir| dir.delay == 0);
            join_all(first.map(rename)).await.into_iter().max().unwrap()
        });
        known_bug::always("failover-holds-a-directory-for-5-s", || {
            let is_prompt = longest <= Duration::from_secs(5);
            is_prompt.then_some(()).ok_or(format!("a move takes {longest:?}"))
        });
    });
}
