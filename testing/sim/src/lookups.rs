//! A lookup needs no turn of its shard's thread.

use futures_util::future::join_all;
use shoal_proto::map::Role;
use shoal_proto::meta::{Intent, Query};
use shoal_proto::{Caller, FileId};

use crate::user::{tell_of, users};

#[test]
fn lookups_are_answered_while_the_shards_thread_waits_for_a_core_but_not_beyond_its_lease() {
    const LOOKUPS: usize = 60;
    tell_of(0..3, |cluster| {
        cluster.world.run_for(15_000);
        let [reader] = users(cluster);
        let servers = cluster.hosts_of(Some(Role::Meta));
        let answered_after = |cluster: &mut crate::cluster::Cluster, starved_for| {
            servers.iter().for_each(|it| cluster.servers[it].drive.starve(true));
            cluster.world.run_for(starved_for);
            let answered = reader.run(cluster, async |client| {
                let (root, file) = (Caller::root(), FileId::ROOT);
                let query = Query::Inode { file, intent: Intent::Walk, silent: Vec::new() };
                let patience = std::time::Duration::from_millis(200);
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
