//! The limits of a few seconds that `shoal-check` puts on real processes, here where time is exact.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::job::Habit;
use crate::panics;
use crate::user::users;
use crate::world::Millis;

/// Between them they have three and four metadata servers, and fast and slow disks.
const SEEDS: std::ops::Range<u64> = 0..8;
const NEW_FILE: OpenFlags = OpenFlags::WRITE.create_new(0o644);
const PAUSE: Millis = 40_000;

#[test]
fn a_silent_death_in_mid_checkpoint_holds_a_close_up_for_about_a_second() {
    let story = |seed: u64| {
        let mut cluster = Cluster::boot(seed);
        let job = cluster.add_job(Habit::PLAIN);
        cluster.world.run_for(15_000);
        job.hosts.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(3000);
        let servers = cluster.hosts_of(Some(Role::Meta));
        let (victim, barrier) = (servers[seed as usize % servers.len()], cluster.world.now());

        job.release();
        cluster.world.run_for(10 + 2 * seed);
        cluster.world.network.set_dark(victim, true);
        cluster.kill(victim);
        assert!(cluster.world.run_until(60_000, || job.straggler().is_none()));
        assert_eq!(job.verdict().unwrap(), job.ranks());
        job.last_close() - barrier
    };
    let times = Vec::from_iter(SEEDS.map(|seed| panics::catch(|| story(seed)).unwrap()));
    assert!(times.iter().all(|time| *time < 1500), "{times:?}");
    // No leader is replaced before its lease has ended.
    assert!(times.iter().all(|time| *time > 700), "a death held nobody up: {times:?}");
}

#[test]
fn a_stuck_holder_delays_its_rivals_under_two_seconds_and_bystanders_under_half_a_lease() {
    let story = |seed| {
        let mut cluster = Cluster::boot(seed);
        cluster.world.run_for(15_000);
        let [holder, rival, bystander] = users(&mut cluster);
        rival.run(&mut cluster, furnish).unwrap();
        let mut bystander = bystander.begin(stand_by);
        cluster.world.run_for(3000);
        let _draft = holder.run(&mut cluster, hold).unwrap();

        cluster.world.set_paused(holder.host, true);
        let conflicts = rival.run(&mut cluster, conflict);
        cluster.world.run_for(PAUSE);
        (conflicts, bystander.try_recv().unwrap().unwrap())
    };
    for seed in SEEDS {
        let (conflicts, bystander) = panics::catch(|| story(seed)).unwrap();
        let is_held_up_briefly = |time| (LEASE / 2..Duration::from_secs(2)).contains(time);
        assert!(conflicts.iter().all(is_held_up_briefly), "seed {seed}: {conflicts:?}");
        assert!(bystander < LEASE / 2, "seed {seed}: {bystander:?}");
    }
}

async fn furnish(client: &Client) -> Result<(), Errno> {
    let root = Caller::root();
    client.paths(&root).mkdir("/hot", 0o755).await?;
    for path in ["/hot/doomed", "/hot/mode", "/hot/draft"] {
        client.paths(&root).open(path, NEW_FILE).await?.close().await?;
    }
    Ok(())
}

/// Takes a lock on each thing that the rival will change or ask for.
async fn hold(client: &Client) -> Result<shoal_client::File, Errno> {
    let root = Caller::root();
    let paths = client.paths(&root);
    let draft = paths.open("/hot/draft", OpenFlags::WRITE).await?;
    draft.write(0, b"unflushed").await?;
    paths.stat("/hot/doomed").await?;
    paths.stat("/hot/mode").await?;
    assert_eq!(paths.stat("/hot/unborn").await.err(), Some(Errno::NotFound));
    Ok(draft)
}

/// How long each of four calls takes.
async fn conflict(client: &Client) -> Vec<Duration> {
    let (root, began) = (Caller::root(), Instant::now());
    let (paths, chmod) = (client.paths(&root), SetAttr { mode: Some(0o600), ..SetAttr::default() });
    let call = async |number| {
        match number {
            0 => paths.unlink("/hot/doomed").await.unwrap(),
            1 => paths.open("/hot/unborn", NEW_FILE).await.unwrap().close().await.unwrap(),
            2 => _ = paths.set_attr("/hot/mode", chmod.clone()).await.unwrap(),
            _ => _ = paths.stat("/hot/draft").await.unwrap(),
        }
        began.elapsed()
    };
    join_all((0..4).map(call)).await
}

/// Works on a name of its own, and looks at one that the holder has cached. Returns its longest call.
async fn stand_by(client: &Client) -> Result<Duration, Errno> {
    let (root, mut longest) = (Caller::root(), Duration::ZERO);
    let (paths, end) = (client.paths(&root), Instant::now() + Duration::from_millis(PAUSE));
    for number in (0..3).cycle().take_while(|_| Instant::now() < end) {
        let began = Instant::now();
        match number {
            0 => paths.open("/hot/own", NEW_FILE).await?.close().await?,
            1 => _ = paths.stat("/hot/mode").await?,
            _ => paths.unlink("/hot/own").await?,
        }
        longest = longest.max(began.elapsed());
        sleep(Duration::from_millis(20)).await;
    }
    Ok(longest)
}
