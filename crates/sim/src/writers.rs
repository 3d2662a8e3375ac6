//! A reader sees a live writer's unflushed bytes, whichever metadata server falls silent.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::Caller;
use shoal_proto::map::Role;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;
use crate::world::{Host, Millis};

/// Between them they have three and four metadata servers, and clients with each way of routing.
const SEEDS: std::ops::Range<u64> = 0..6;
/// Each shard has a file for each of these: a reader asks for it so long after the fault.
const DELAYS: [Millis; 6] = [0, 400, 800, 1200, 1600, 2000];
/// Longer than anybody waits.
const FOR_GOOD: Millis = 6000;
const BYTES: &[u8] = b"unflushed";

/// What a `stat` said, and how long after the fault.
#[derive(Debug)]
struct Sighting {
    size: u64,
    after: Duration,
}

/// Leaves unflushed bytes in files on every shard.
async fn write(client: &Client) -> Vec<(File, Millis)> {
    let (root, mut homes, mut files) = (Caller::root(), BTreeMap::new(), Vec::new());
    let paths = client.paths(&root);
    for dir in (0..).map(|number| format!("/{number}")) {
        homes.insert(paths.mkdir(&dir, 0o755).await.unwrap().file.shard(), dir);
        if homes.len() == client.map().shards.len() {
            break;
        }
    }
    for (dir, delay) in homes.values().flat_map(|dir| DELAYS.map(|delay| (dir, delay))) {
        let flags = OpenFlags::WRITE.create_new(0o644);
        let file = paths.open(format!("{dir}/{delay}"), flags).await.unwrap();
        file.write(0, BYTES).await.unwrap();
        files.push((file, delay));
    }
    files
}

/// Has `strike` befall each metadata server in turn, in a new cluster each time. So it befalls the
/// writer's relay, a file's leader, and one that is both. It says when a pause is to end.
fn sightings(strike: impl Fn(&mut Cluster, Host) -> Millis) -> Vec<Sighting> {
    let trial = |seed, victim| {
        let mut cluster = Cluster::boot(seed);
        let victim = *cluster.hosts_of(Some(Role::Meta)).get(victim)?;
        cluster.world.run_for(15_000);
        let [writer, reader] = [0, 1].map(|at| cluster.clients[at]);
        let [writer, reader] = [writer, reader].map(|host| User::start(&mut cluster, host));
        let files = writer.run(&mut cluster, write);
        let wanted: Vec<_> = files.iter().map(|(file, delay)| (file.id(), *delay)).collect();
        let phase = cluster.world.rng.u64(1000..2000);
        cluster.world.run_for(phase);

        let mut seen = reader.begin(async move |client| {
            let began = Instant::now();
            let look = async |(file, delay)| {
                sleep(Duration::from_millis(delay)).await;
                let size = client.stat(&Caller::root(), file).await.unwrap().size;
                Sighting { size, after: began.elapsed() }
            };
            join_all(wanted.into_iter().map(look)).await
        });
        let lasts = strike(&mut cluster, victim);
        cluster.world.run_for(lasts);
        cluster.world.set_paused(victim, false);
        cluster.world.run_for(FOR_GOOD);
        writer.run(&mut cluster, async |_| drop(files));
        Some(seen.try_recv().expect("the reader has stalled"))
    };
    let trials = SEEDS.flat_map(|seed| (0..4).map(move |victim| (seed, victim)));
    let seen = trials.filter_map(|(seed, victim)| panics::catch(|| trial(seed, victim)).unwrap());
    seen.flatten().collect()
}

#[track_caller]
fn assert_all_seen(sightings: &[Sighting], within: Millis) {
    let missed = sightings.iter().filter(|seen| seen.size != BYTES.len() as u64).count();
    let slowest = sightings.iter().map(|seen| seen.after).max().unwrap();
    assert_eq!(missed, 0, "of {}", sightings.len());
    assert!(slowest < Duration::from_millis(within), "{slowest:?}");
}

#[test]
fn a_live_writer_is_not_missed_when_a_metadata_server_dies_silently() {
    let seen = sightings(|cluster, server| {
        cluster.world.set_paused(server, true);
        FOR_GOOD
    });
    assert_all_seen(&seen, 4000);
}

#[test]
fn a_live_writer_is_not_missed_when_a_metadata_server_stops_for_just_over_a_lease() {
    let seen = sightings(|cluster, server| {
        cluster.world.set_paused(server, true);
        1200
    });
    assert_all_seen(&seen, 4000);
}

#[test]
fn a_live_writer_is_not_missed_when_a_metadata_server_is_killed() {
    let seen = sightings(|cluster, server| {
        cluster.kill(server);
        FOR_GOOD
    });
    assert_all_seen(&seen, 3000);
}
