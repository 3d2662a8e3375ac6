//! A purge goes by access times, so no reader may be left out of them.

use shoal_client::{Client, OpenFlags};
use shoal_proto::meta::{SetAttr, SetTime};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Timestamp};
use shoal_testkit::known_bug;

use crate::cluster::Cluster;
use crate::user::{User, tell_of, users};
use crate::world::Millis;

const DAY_SECONDS: i64 = 24 * 60 * 60;

/// Returns the access time that it leaves.
async fn read(client: &Client) -> Timestamp {
    let (root, flags) = (Caller::root(), OpenFlags::READ.create(0o644));
    client.paths(&root).open("/input", flags).await.unwrap().close().await.unwrap();
    stat(client).await
}

async fn stat(client: &Client) -> Timestamp {
    client.paths(&Caller::root()).stat("/input").await.unwrap().accessed
}

/// Returns a client that has just made a file and changed its attributes, and a second client.
fn after_setting(cluster: &mut Cluster, set: SetAttr) -> [User; 2] {
    cluster.world.run_for(15_000);
    let [setter, reader] = users(cluster);
    setter.run(cluster, async move |client: &Client| {
        read(client).await;
        client.paths(&Caller::root()).set_attr("/input", set).await.unwrap();
    });
    [setter, reader]
}

fn old_access_time() -> SetAttr {
    SetAttr { accessed: Some(SetTime::To(Timestamp::default())), ..SetAttr::default() }
}

#[test]
fn a_file_that_is_opened_from_the_cache_every_day_never_seems_old() {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let reader = User::on(cluster, 0);
        reader.run(cluster, read);
        cluster.world.run_for(100);
        let mut accessed = reader.run(cluster, read);
        for day in 1..=3 {
            assert_eq!(reader.run(cluster, read), accessed);
            for host in cluster.world.hosts() {
                cluster.world.step_wall_clock(host, DAY_SECONDS + 60);
            }
            let earlier = std::mem::replace(&mut accessed, reader.run(cluster, read));
            assert!(accessed.seconds > earlier.seconds + DAY_SECONDS, "day {day}");
        }
    });
}

#[test]
fn a_file_that_stays_open_for_days_does_not_seem_old_when_it_is_closed() {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let reader = User::on(cluster, 0);
        let opened = reader.run(cluster, async |client: &Client| {
            let accessed = read(client).await;
            let root = Caller::root();
            std::mem::forget(client.paths(&root).open("/input", OpenFlags::READ).await.unwrap());
            accessed
        });
        for host in cluster.world.hosts() {
            cluster.world.step_wall_clock(host, 3 * DAY_SECONDS);
        }
        cluster.world.run_for(15_000);
        let accessed = reader.run(cluster, stat);
        assert!(accessed.seconds > opened.seconds + DAY_SECONDS);
    });
}

#[test]
fn a_client_that_has_set_attributes_sees_anothers_read_at_once() {
    for set in [old_access_time(), SetAttr { mode: Some(0o444), ..SetAttr::default() }] {
        tell_of(0..4, |cluster| {
            let [setter, reader] = after_setting(cluster, set.clone());
            let accessed = reader.run(cluster, read);
            assert_eq!(setter.run(cluster, stat), accessed);
        });
    }
}

#[test]
fn a_client_that_has_the_attributes_cached_sees_anothers_read_within_a_lease() {
    tell_of(1..2, |cluster| {
        let [looker, reader] = after_setting(cluster, old_access_time());
        assert_eq!(looker.run(cluster, stat), Timestamp::default());
        let accessed = reader.run(cluster, read);
        let seen = looker.run(cluster, stat);
        known_bug::always("access-time-lags", || {
            (seen == accessed).then_some(()).ok_or(format!("{seen:?} after a read at {accessed:?}"))
        });
        cluster.world.run_for(LEASE.as_millis() as Millis);
        assert_eq!(looker.run(cluster, stat), accessed);
    });
}
