//! What calls cost, counted at the servers.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shoal_proto::meta::{RenameMode, SetAttr};
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{Role, cluster};

use super::*;

/// The requests that `call` makes just after `prepare`. Each is given the name of a directory that
/// is new, and cached. A machine too busy to do both under one fresh lease gets another directory.
async fn cost(
    [client, observer]: &[Client; 2],
    prepare: impl AsyncFn(&str),
    call: impl AsyncFn(&str),
) -> Counts {
    loop {
        // An older lease would be renewed in the midst of the count.
        tokio::time::sleep(LEASE).await;
        let window = LeaseWindow::open(observer).await;
        let dir = format!("/{}", client.session().env().random());
        root(client).mkdir(&dir, 0o755).await.unwrap();
        root(client).stat(format!("{dir}/absent")).await.unwrap_err();
        prepare(&dir).await;
        let before = Counts::take(observer).await;
        call(&dir).await;
        if let Some(counts) = window.counts_since(&before).await {
            return counts;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_file_costs_one_request_a_step_and_no_object_server() {
    let cluster = cluster!(meta: 4);
    let pair = clients(&cluster).await;
    let [client, other] = &pair;
    cluster.names(Role::Object).iter().for_each(|server| cluster.kill(server));
    let file = |dir: &str| format!("{dir}/file");
    let nothing = async |_: &str| {};
    let checkpoint = async |dir: &str| write_new(client, &file(dir), &[7; 4096]).await;
    let by_another = async |dir: &str| {
        write_new(other, &file(dir), &[7; 4096]).await;
        // Any request to the file's shard takes the `Write` lock back with it.
        root(other).stat(format!("{dir}/absent")).await.unwrap_err();
    };
    let stat = async |dir: &str| assert_eq!(root(client).stat(file(dir)).await.unwrap().size, 4096);
    let read_back = async |dir: &str| assert_eq!(read(client, &file(dir)).await, [7; 4096]);

    let touch = async |dir: &str| create(client, &file(dir)).await.close().await.unwrap();
    assert_eq!(cost(&pair, nothing, touch).await, Counts::of([("create", 1)]));
    assert_eq!(cost(&pair, nothing, checkpoint).await, Counts::of([("create", 1), ("commit", 1)]));
    assert_eq!(cost(&pair, by_another, read_back).await, Counts::of([("open", 1)]));

    let stat_once = async |dir: &str| {
        by_another(dir).await;
        stat(dir).await;
    };
    assert_eq!(cost(&pair, stat_once, stat).await, Counts::default());
}

/// A child that shares a descriptor closes it as its parent does.
#[tokio::test(flavor = "multi_thread")]
async fn two_closes_at_once_announce_their_version_once() {
    let cluster = cluster!();
    let pair = clients(&cluster).await;
    let prepare = async |dir: &str| write_new(&pair[1], &format!("{dir}/file"), b"old").await;
    let close_twice = async |dir: &str| {
        let file = root(&pair[0]).open(format!("{dir}/file"), OpenFlags::READ_WRITE).await.unwrap();
        file.write(0, b"new").await.unwrap();
        // Whoever recalls the write lock may be a mapper.
        root(&pair[1]).stat(format!("{dir}/file")).await.unwrap();
        file.flush().await.unwrap();
        join_all([(); 2].map(|()| file.announce(Instant::now().into()))).await;
    };
    assert_eq!(cost(&pair, prepare, close_twice).await.0["pages"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_is_not_called_back_for_its_own_changes() {
    let cluster = cluster!();
    let pair = clients(&cluster).await;
    let paths = root(&pair[0]);
    let look_around = async |dir: &str| {
        write_new(&pair[0], &format!("{dir}/a"), b"a").await;
        paths.stat(dir).await.unwrap();
        paths.stat(format!("{dir}/a")).await.unwrap();
    };
    let change = async |dir: &str| {
        let [a, b, absent] = ["a", "b", "absent"].map(|name| format!("{dir}/{name}"));
        let chmod = SetAttr { mode: Some(0o700), ..SetAttr::default() };
        paths.rename(&a, &absent, RenameMode::Replace).await.unwrap();
        paths.link(&absent, &b).await.unwrap();
        paths.set_attr(&b, chmod.clone()).await.unwrap();
        paths.set_attr(dir, chmod).await.unwrap();
        for name in [absent, b] {
            paths.stat(&name).await.unwrap();
            paths.unlink(&name).await.unwrap();
        }
        paths.stat(dir).await.unwrap();
    };
    assert_eq!(cost(&pair, look_around, change).await.0.get("recall"), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn opening_to_read_and_write_leaves_other_readers_their_caches_until_the_first_write() {
    let cluster = cluster!();
    let pair = clients(&cluster).await;
    let [client, other] = &pair;
    let size = async |dir: &str| root(other).stat(format!("{dir}/file")).await.unwrap().size;
    let open = async |dir: &str| {
        root(client).open(format!("{dir}/file"), OpenFlags::READ_WRITE).await.unwrap()
    };
    let cached = async |dir: &str| {
        write_new(client, &format!("{dir}/file"), b"old").await;
        assert_eq!(size(dir).await, 3);
    };
    let only_read = async |dir: &str| {
        assert_eq!(open(dir).await.read(0, 10).await.unwrap(), "old");
        assert_eq!(size(dir).await, 3);
    };
    assert_eq!(cost(&pair, cached, only_read).await, Counts::of([("open", 1)]));

    let write = async |dir: &str| {
        let file = open(dir).await;
        file.write(0, b"longer").await.unwrap();
        assert_eq!(size(dir).await, 6);
    };
    cost(&pair, cached, write).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stat_sees_a_live_writers_bytes_in_a_storm() {
    use shoal_proto::lock::{FileLock, LockFamily, LockMode};

    let cluster = cluster!(meta: 4);
    let [writer, reader] = &clients(&cluster).await;
    let gate = create(reader, "/gate").await;
    let (family, mode) = (LockFamily::Fcntl, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: 9 };
    gate.try_lock(lock).await.unwrap();
    let mut dirs = Vec::new();
    for number in 0..32 {
        let dir = root(writer).mkdir(format!("/{number}"), 0o755).await.unwrap().file;
        dirs.extend((dir.shard() != gate.id().shard()).then_some(number));
    }

    // Each of these waits a second for its answer, so that many bursts are under way at once.
    let storm = async {
        loop {
            for _ in 0..16 {
                let query = Query::TestLock { file: gate.id(), lock, wait: true };
                drop(writer.session().query(gate.id().shard(), ROOT.clone(), Vec::new(), query));
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let story = async {
        tokio::time::sleep(2 * LEASE).await;
        let mut sizes = Vec::new();
        for (dir, pause) in dirs.iter().zip([0, 200, 400, 600, 800, 1000]) {
            let path = format!("/{dir}/file");
            let file = create(writer, &path).await;
            file.write(0, b"hello").await.unwrap();
            tokio::time::sleep(Duration::from_millis(pause)).await;
            sizes.push(root(reader).stat(&path).await.unwrap().size);
            file.close().await.unwrap();
        }
        sizes
    };
    tokio::select! {
        () = storm => {}
        sizes = story => assert_eq!(sizes, [5; 6]),
    }
}
