//! A reader that lives on renewed leases, and faults that strike at each moment of a renewal.

use std::time::Duration;

use shoal_client::Client;
use shoal_proto::Caller;
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::user::{tell_of, users};
use crate::world::{Host, Millis};

const LOOKS: usize = 600;
/// Long enough for a lease to lapse, and too short for a connection to.
const FAULT: Millis = 1500;

/// `strike` begins or ends a fault of `victim`: each metadata server in turn, and then the reader.
fn no_reader_misses_a_change(strike: impl Fn(&mut Cluster, Host, bool)) {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let [reader, changer] = users(cluster);
        changer.run(cluster, async |client| {
            client.paths(&Caller::root()).mkdir("/watched", 0).await.unwrap();
        });
        let mut mode = 0;
        for victim in cluster.hosts_of(Some(Role::Meta)).into_iter().chain([reader.host]) {
            // A change that comes late finds the lease lapsed, and so sends no recall.
            for (phase, change_after) in (0..500).step_by(50).flat_map(|at| [(at, 0), (at, 1200)]) {
                mode += 1;
                let now = cluster.world.stopwatch();
                let mut looks = reader.begin(async |client| watch(client, now).await);
                cluster.world.run_for(1000 + phase);
                strike(cluster, victim, true);
                cluster.world.run_for(change_after);
                let now = cluster.world.stopwatch();
                let mut changed = changer.begin(async move |client| {
                    let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
                    client.paths(&Caller::root()).set_attr("/watched", set).await.unwrap();
                    now()
                });
                cluster.world.run_for(FAULT - change_after);
                strike(cluster, victim, false);
                assert!(
                    cluster.world.run_until(60_000, || !looks.is_empty() && !changed.is_empty())
                );

                let changed = changed.try_recv().unwrap();
                let is_stale = |&(began, seen): &_| began > changed && seen != mode;
                let stale = looks.try_recv().unwrap().into_iter().find(is_stale);
                assert_eq!(stale, None, "{victim:?} at {phase}: mode {mode} since {changed}");
            }
        }
    });
}

/// When each look began, and the mode that it saw.
async fn watch(client: &Client, now: impl Fn() -> Millis) -> Vec<(Millis, u16)> {
    let (root, mut looks) = (Caller::root(), Vec::new());
    while looks.len() < LOOKS {
        looks.push((now(), client.paths(&root).stat("/watched").await.unwrap().access.mode));
        sleep(Duration::from_millis(5)).await;
    }
    looks
}

#[test]
fn a_renewal_that_waits_out_a_pause_revives_no_lock() {
    no_reader_misses_a_change(|cluster, victim, is_on| cluster.world.set_paused(victim, is_on));
}

#[test]
fn a_renewal_that_waits_out_a_partition_revives_no_lock() {
    no_reader_misses_a_change(|cluster, victim, is_on| {
        let others = Vec::from_iter(cluster.world.hosts().filter(|host| *host != victim));
        if is_on { cluster.part(&[victim], &others) } else { cluster.reunite(&[victim], &others) }
    });
}
