//! A lookup needs no turn of its shard's thread, and no connection's acknowledgment.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_proto::map::Role;
use shoal_proto::marks::{self, Mark};
use shoal_proto::meta::{Intent, Query};
use shoal_proto::{Caller, FileId};

use crate::cluster::Cluster;
use crate::user::{User, tell_of, users};
use crate::world::Impairment;

#[test]
fn lookups_are_answered_while_the_shards_thread_waits_for_a_core_but_not_beyond_its_lease() {
    const LOOKUPS: usize = 60;
    tell_of(0..3, |cluster| {
        cluster.world.run_for(15_000);
        let [reader] = users(cluster);
        let servers = cluster.hosts_of(Some(Role::Meta));
        let answered_after = |cluster: &mut Cluster, starved_for| {
            servers.iter().for_each(|it| cluster.servers[it].drive.starve(true));
            cluster.world.run_for(starved_for);
            let answered = reader.run(cluster, async |client| {
                let (root, file) = (Caller::root(), FileId::ROOT);
                let query = Query::Inode { file, intent: Intent::Walk, silent: Vec::new() };
                let patience = Duration::from_millis(200);
                let ask = |_| {
                    tokio::time::timeout(patience, client.query(file.shard(), &root, query.clone()))
                };
                join_all((0..LOOKUPS).map(ask)).await.into_iter().flatten().flatten().count()
            });
            servers.iter().for_each(|it| cluster.servers[it].drive.starve(false));
            cluster.world.run_for(3000);
            answered
        };
        // The simulated disk has to be read for two in seven.
        assert!(answered_after(cluster, 120) > LOOKUPS / 2);
        assert_eq!(answered_after(cluster, 1000), 0);
    });
}

/// Makes a hundred lookups at its own pace. Returns how many went as datagrams, how many of those had no answer in
/// time, and how long all took.
fn look_up_at_leisure(cluster: &mut Cluster, reader: &User) -> (u64, u64, Duration) {
    marks::take();
    let waited = reader.run(cluster, async |client| {
        let (file, mut waited) = (FileId::ROOT, Duration::ZERO);
        for _ in 0..100 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let began = tokio::time::Instant::now();
            let query = Query::Inode { file, intent: Intent::Walk, silent: Vec::new() };
            client.query(file.shard(), &Caller::root(), query).await.unwrap();
            waited += began.elapsed();
        }
        waited
    });
    let reached = marks::take();
    let count = |mark| reached.get(&Mark(mark)).copied().unwrap_or(0);
    (count("a lookup went as a datagram"), count("a datagram had no answer in time"), waited)
}

#[test]
fn lookups_at_leisure_go_as_datagrams_unless_the_network_passes_none() {
    tell_of(0..3, |cluster| {
        cluster.world.run_for(15_000);
        let [reader] = users(cluster);
        let servers = cluster.hosts_of(Some(Role::Meta));
        let block = |cluster: &mut Cluster, impairment| {
            let network = &cluster.world.network;
            servers.iter().for_each(|&it| network.set_impairment(it, reader.host, impairment));
        };
        look_up_at_leisure(cluster, &reader);
        let (sent, missed, usual) = look_up_at_leisure(cluster, &reader);
        assert_eq!((sent, missed), (100, 0));

        block(cluster, Some(Impairment::NoDatagrams));
        let (sent, missed, waited) = look_up_at_leisure(cluster, &reader);
        assert_eq!((sent, missed), (1, 1));
        assert!(waited < usual + Duration::from_millis(400), "{waited:?} against {usual:?}");

        block(cluster, None);
        cluster.world.run_for(5000);
        let (sent, missed, _) = look_up_at_leisure(cluster, &reader);
        assert!(sent > 50 && missed == 0, "{sent} and {missed}");
    });
}
