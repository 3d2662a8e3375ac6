//! What calls cost, counted at the servers.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use shoal_proto::Errno;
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
        let started = Instant::now();
        let dir = format!("/{}", client.session().env().random());
        root(client).mkdir(&dir, 0o755).await.unwrap();
        root(client).stat(format!("{dir}/absent")).await.unwrap_err();
        prepare(&dir).await;
        let before = Counts::take(observer).await;
        call(&dir).await;
        if started.elapsed() < LEASE / 3 {
            return Counts::take(observer).await.since(&before);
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
        paths.rmdir(dir).await.unwrap();
    };
    assert_eq!(cost(&pair, look_around, change).await.0.get("recall"), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ranks_of_a_client_share_one_lookup_for_each_component() {
    let cluster = cluster!();
    let [client, maker] = clients(&cluster).await;
    for dir in ["/a", "/a/b", "/a/b/c"] {
        root(&maker).mkdir(dir, 0o755).await.unwrap();
    }

    let before = Counts::take(&maker).await;
    for found in join_all((0..21).map(|_| root(&client).directory("/a/b/c"))).await {
        found.unwrap();
    }
    assert_eq!(Counts::take(&maker).await.since(&before), Counts::of([("lookup", 3)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ranks_of_a_client_that_all_make_one_change_send_it_twice_at_most() {
    let cluster = cluster!();
    let [client, observer] = clients(&cluster).await;
    let file = root(&client).open("/input", OpenFlags::WRITE.create(0o644)).await.unwrap().id();
    let (caller, set) = (Caller::root(), SetAttr { mode: Some(0o444), ..SetAttr::default() });

    let before = Counts::take(&observer).await;
    let made = join_all((0..21).map(|_| root(&client).mkdir("/out", 0o755))).await;
    assert_eq!(Vec::from_iter(made.into_iter().filter_map(Result::err)), [Errno::Exists; 20]);
    for attr in join_all((0..21).map(|_| client.set_attr(&caller, file, set.clone()))).await {
        assert_eq!(attr.unwrap().access.mode, 0o444);
    }
    let counts = Counts::take(&observer).await.since(&before).0;
    assert!(counts["mkdir"] <= 2 && counts["setattr"] == 2, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_creator_that_has_run_ahead_is_not_recalled_for_each_record_between_its_own() {
    let cluster = cluster!();
    let [creator, other] = clients(&cluster).await;
    let first = root(&creator).open("/shared", OpenFlags::WRITE.create(0o644)).await.unwrap();
    let second = root(&other).open("/shared", OpenFlags::WRITE).await.unwrap();
    let before = Counts::take(&other).await;
    for (turn, file) in [(0, &first), (1, &second)] {
        for round in 0..200 {
            file.write((2 * round + turn) * 100, &[turn as u8; 100]).await.unwrap();
        }
    }
    let counts = Counts::take(&other).await.since(&before).0;
    assert!(counts["write"] <= 12, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_one_create_goes_astray_in_a_directory_that_has_split() {
    let cluster = cluster!(meta: 4);
    let [client, maker] = clients(&cluster).await;
    make_split(&maker, "/run").await;
    let dir = root(&client).directory("/run").await.unwrap();

    let before = Counts::take(&maker).await;
    for_each(21, async |rank| {
        let name = shoal_proto::Name::new(rank.to_string()).unwrap();
        client.open_at(&ROOT, dir, &name, NEW_FILE).await.unwrap().close().await.unwrap();
    })
    .await;
    assert!((21..=22).contains(&Counts::take(&maker).await.since(&before).total()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_client_sends_nothing_and_then_revalidates_a_shard_with_one_request() {
    let cluster = cluster!();
    let [client, observer] = clients(&cluster).await;
    let stat_all = async || {
        for number in 0..100 {
            root(&client).stat(format!("/{number}")).await.unwrap();
        }
    };
    for_each(100, async |number| write_new(&client, &format!("/{number}"), b"x").await).await;
    stat_all().await;

    let before = Counts::take(&observer).await;
    tokio::time::sleep(2 * LEASE + Duration::from_millis(100)).await;
    assert_eq!(Counts::take(&observer).await.since(&before), Counts::default());

    let started = Instant::now();
    stat_all().await;
    let leases = 1 + 2 * started.elapsed().as_secs();
    assert!((1..=leases).contains(&Counts::take(&observer).await.since(&before).total()));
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
