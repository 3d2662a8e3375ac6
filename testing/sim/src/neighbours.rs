//! What one client can do to others' writes, here where time is exact.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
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
