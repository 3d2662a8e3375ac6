//! A purge goes by access times, so no reader may be left out of them.

use shoal_client::{Client, OpenFlags};
use shoal_proto::{Caller, Timestamp};

use crate::user::{User, tell_of};

const DAY_SECONDS: i64 = 24 * 60 * 60;

/// Returns the access time that it leaves.
async fn read(client: &Client) -> Timestamp {
    let (root, flags) = (Caller::root(), OpenFlags::READ.create(0o644));
    client.paths(&root).open("/input", flags).await.unwrap().close().await.unwrap();
    client.paths(&root).stat("/input").await.unwrap().accessed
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
        let accessed = reader.run(cluster, async |client: &Client| {
            client.paths(&Caller::root()).stat("/input").await.unwrap().accessed
        });
        assert!(accessed.seconds > opened.seconds + DAY_SECONDS);
    });
}
