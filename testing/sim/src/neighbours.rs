//! What one client or job can do to the others, here where time is exact.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use shoal_client::{Client, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::meta::Query;
use shoal_proto::{Caller, Errno};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;

const NEW_FILE: OpenFlags = OpenFlags::WRITE.create_new(0o644);
/// So many that one of them has the same relay as the noisy client.
const WRITERS: usize = 4;
const RANKS: usize = 12;

#[test]
fn one_client_cannot_make_anothers_writes_wait() {
    let story = |seed| {
        let mut cluster = Cluster::boot(seed);
        cluster.world.run_for(15_000);
        let [noisy, writers @ ..]: [_; 1 + WRITERS] = std::array::from_fn(|number| {
            let host = cluster.world.add_host(format!("user{number}"));
            User::start(&mut cluster, host)
        });
        let longest_close = |cluster: &mut Cluster, round| {
            let closes = writers.iter().enumerate().map(|(number, writer)| {
                let dir = format!("/{round}-{number}");
                writer.run(cluster, async move |client| write_files(client, &dir).await).unwrap()
            });
            closes.max().unwrap()
        };
        let quiet = longest_close(&mut cluster, "quiet");
        let _noise = noisy.begin(make_noise);
        cluster.world.run_for(1000);
        (quiet, longest_close(&mut cluster, "noisy"))
    };
    for seed in 0..4 {
        let (quiet, noisy) = panics::catch(|| story(seed)).unwrap();
        // A busy relay has requests and replies linger, for some milliseconds.
        assert!(noisy < quiet + Duration::from_millis(75), "seed {seed}: {quiet:?}, {noisy:?}");
    }
}

/// Returns the longest time from a rank's write to the end of its close.
async fn write_files(client: &Client, dir: &str) -> Result<Duration, Errno> {
    let root = Caller::root();
    let paths = client.paths(&root);
    paths.mkdir(dir, 0o755).await?;
    paths.open(format!("{dir}/first"), NEW_FILE).await?.close().await?;
    let rank = async |rank| {
        let file = paths.open(format!("{dir}/{rank}"), NEW_FILE).await?;
        let began = Instant::now();
        file.write(0, b"restart").await?;
        file.close().await.map(|()| began.elapsed())
    };
    let times = join_all((0..RANKS).map(rank)).await.into_iter();
    Ok(times.collect::<Result<Vec<_>, _>>()?.into_iter().max().unwrap_or_default())
}

/// In the writers' own job, it makes files, and has ever more bursts of queries wait for a lock.
async fn make_noise(client: &Client) -> Result<(), Errno> {
    let root = Caller::root();
    let file = client.paths(&root).open("/locked", NEW_FILE).await?;
    let (family, mode) = (LockFamily::Fcntl, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: 9 };
    file.try_lock(lock).await?;
    let bursts = async {
        let (file, lock) = (file.id(), FileLock { owner: 2, ..lock });
        loop {
            for _ in 0..8 {
                let query = Query::TestLock { file, lock, wait: true };
                drop(client.session().query(file.shard(), root.clone(), Vec::new(), query));
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let creates = async {
        for number in 0.. {
            client.paths(&root).open(format!("/noise-{number}"), NEW_FILE).await?.close().await?;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = creates => result,
        never = bursts => never,
    }
}

/// The slowest of each.
#[derive(Debug)]
struct Waits {
    create: Duration,
    mkdir_or_list: Duration,
}

/// Computing takes no time here, so what the flood saturates is the servers' disks, and so their logs.
#[test]
fn a_flood_of_creates_holds_up_neither_a_checkpoint_nor_a_lone_user() {
    const DISK_BYTES_A_SECOND: u64 = 8 << 20;
    let story = || {
        let mut cluster = Cluster::boot(1);
        for host in cluster.hosts_of(Some(Role::Meta)) {
            cluster.servers[&host].drive.use_shipped_limits();
            cluster.servers[&host].drive.set_write_rate(Some(DISK_BYTES_A_SECOND));
        }
        cluster.world.run_for(10_000);
        let users: [_; 1 + 16 + 160] = std::array::from_fn(|number| {
            let host = cluster.world.add_host(format!("node{number}"));
            User::start(&mut cluster, host)
        });
        let (lone, flooders, nodes) = (&users[0], &users[1..17], &users[17..]);
        let measure = |cluster: &mut Cluster, dir: &'static str| {
            let mkdir_or_list = lone.run(cluster, async move |client| browse(client, dir).await);
            let begin = |(node, user): (usize, &User)| {
                user.begin(async move |client| create_at_barrier(client, dir, node).await)
            };
            let ends = Vec::from_iter(nodes.iter().enumerate().map(begin));
            assert!(cluster.world.run_until(60_000, || ends.iter().all(|it| !it.is_empty())));
            let create = ends.into_iter().map(|mut it| it.try_recv().unwrap()).max().unwrap();
            Waits { create, mkdir_or_list }
        };
        let quiet = measure(&mut cluster, "/quiet");
        for (node, user) in flooders.iter().enumerate() {
            drop(user.begin(async move |client| flood(client, node).await));
        }
        cluster.world.run_for(3000);
        (quiet, measure(&mut cluster, "/noisy"))
    };
    let (quiet, noisy) = panics::catch(story).unwrap();
    println!("quiet {quiet:?}, beside the flood {noisy:?}");
    assert!(noisy.create <= quiet.create * 5 / 2, "{noisy:?} against {quiet:?}");
    assert!(noisy.mkdir_or_list < Duration::from_millis(100), "{noisy:?}");
}

fn in_job(job: &'static str) -> Caller {
    Caller { job: job.into(), ..Caller::root() }
}

/// Makes `dir` and some directories in it, and lists them. Returns the longest call.
async fn browse(client: &Client, dir: &str) -> Duration {
    let (caller, mut longest) = (in_job("shell"), Duration::ZERO);
    let paths = client.paths(&caller);
    paths.mkdir(dir, 0o755).await.unwrap();
    for number in 0..8 {
        let began = Instant::now();
        paths.mkdir(format!("{dir}/{number}"), 0o755).await.unwrap();
        let made = Instant::now();
        paths.list(dir, true).await.unwrap();
        longest = longest.max(made - began).max(made.elapsed());
    }
    longest
}

/// Returns the time until all of a node's ranks have their files.
async fn create_at_barrier(client: &Client, dir: &str, node: usize) -> Duration {
    let (caller, barrier) = (in_job("model"), Instant::now());
    let create = |rank| client.paths(&caller).open(format!("{dir}/0/{node}.{rank}"), NEW_FILE);
    try_join_all((0..21).map(create)).await.unwrap();
    barrier.elapsed()
}

async fn flood(client: &Client, node: usize) {
    let caller = in_job("flood");
    let paths = client.paths(&caller);
    // One of the nodes makes it.
    let _ = paths.mkdir("/flood", 0o755).await;
    let rank = async |rank| {
        for number in 0.. {
            let file = paths.open(format!("/flood/{node}.{rank}.{number}"), NEW_FILE).await;
            file.unwrap().close().await.unwrap();
        }
    };
    join_all((0..800).map(rank)).await;
}
