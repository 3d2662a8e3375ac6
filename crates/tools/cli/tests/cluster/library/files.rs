//! Open files: whose writes are seen when, file locks, and what an eviction leaves.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::meta::SetAttr;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD, LEASE};
use shoal_proto::{Errno, manager};
use shoal_testkit::{Role, cluster};
use tokio::time::sleep;

use super::*;

fn lock(mode: LockMode) -> FileLock {
    FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: u64::MAX }
}

async fn open(client: &Client, path: &str) -> File {
    root(client).open(path, OpenFlags::READ_WRITE.create(0o644)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_makes_a_live_writer_commit_however_long_it_has_been_quiet() {
    let cluster = cluster!();
    let [writer, reader] = clients(&cluster).await;
    let log = create(&writer, "/log").await;

    let quiet = 2 * LEASE;
    let pauses = [(Duration::ZERO, Duration::ZERO); 20];
    let pauses = pauses.into_iter().chain([(quiet, Duration::ZERO), (Duration::ZERO, quiet)]);
    for (size, (before, after)) in (1..).zip(pauses) {
        sleep(before).await;
        log.append(b"x").await.unwrap();
        sleep(after).await;
        assert_eq!(root(&reader).stat("/log").await.unwrap().size, size);
    }
    log.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_has_been_read_keeps_its_place_in_a_shared_log() {
    let cluster = cluster!();
    let [near, far] = clients(&cluster).await;
    let (ours, theirs) = (open(&near, "/log").await, open(&far, "/log").await);

    ours.append(b"ours").await.unwrap();
    assert_eq!(ours.read(0, 100).await.unwrap(), "ours");
    theirs.append(b"theirs").await.unwrap();
    theirs.close().await.unwrap();
    ours.close().await.unwrap();
    assert_eq!(read(&near, "/log").await, b"ourstheirs");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counter_under_a_file_lock_loses_no_increment() {
    let cluster = cluster!();
    let counters: [_; 4] = clients(&cluster).await;
    write_new(&counters[0], "/count", &[0]).await;

    join_all(counters.iter().map(async |client| {
        let file = open(client, "/count").await;
        for _ in 0..50 {
            file.lock(lock(LockMode::Exclusive), pending()).await.unwrap();
            let count = file.read(0, 1).await.unwrap()[0];
            file.write(0, &[count + 1]).await.unwrap();
            file.try_lock(lock(LockMode::Unlocked)).await.unwrap();
        }
    }))
    .await;
    assert_eq!(read(&counters[0], "/count").await, [200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_wait_leaves_no_lock_and_the_last_close_leaves_none() {
    let cluster = cluster!();
    let [first, second, third] = &clients(&cluster).await;
    let (holder, waiter) = (open(first, "/file").await, open(second, "/file").await);
    holder.try_lock(lock(LockMode::Shared)).await.unwrap();

    let waited = waiter.lock(lock(LockMode::Exclusive), sleep(Duration::from_millis(100))).await;
    assert_eq!(waited, Err(Errno::Interrupted));
    holder.close().await.unwrap();
    open(third, "/file").await.lock(lock(LockMode::Exclusive), pending()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_was_seen_before_a_truncation_does_not_outlive_it() {
    let cluster = cluster!();
    let [client] = clients(&cluster).await;
    write_new(&client, "/file", b"old").await;
    let file = open(&client, "/file").await;

    let empty = SetAttr { size: Some(0), ..SetAttr::default() };
    let write = async {
        file.write(0, b"b").await.unwrap();
        file.read(0, 100).await.unwrap()
    };
    let (truncated, seen) = tokio::join!(biased; file.set_attr(empty), write);
    truncated.unwrap();
    let left = file.read(0, 100).await.unwrap();
    assert!(matches!((&seen[..], &left[..]), (b"bld", b"") | (b"b", b"b")), "{seen:?}, {left:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_an_eviction_overtakes_is_not_lost_in_silence() {
    let cluster = cluster!();
    let [victim, other] = clients(&cluster).await;
    let file = create(&victim, "/file").await;
    file.write(0, b"old").await.unwrap();
    // Its thread waits behind a commit, and does not run again until another has opened the file anew.
    let (mut sync, mut write) = (pin!(file.sync()), pin!(file.write(0, b"new")));
    assert!((&mut sync).now_or_never().is_none() && (&mut write).now_or_never().is_none());
    sync.await.unwrap();
    let session = victim.session();
    session.managers().call(&manager::Request::EndSession(session.id())).await.unwrap();
    session.ended().await;
    assert_eq!(file.read(0, 100).await.unwrap(), "old");

    let is_saved = write.await.and(file.sync().await).is_ok();
    assert_eq!(read(&other, "/file").await, if is_saved { b"new" } else { b"old" });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_client_loses_its_unflushed_writes_and_its_locks_and_goes_on() {
    let cluster = cluster!();
    let [victim, other] = clients(&cluster).await;
    write_new(&victim, "/dirty", b"old").await;
    let (dirty, clean) = (open(&victim, "/dirty").await, open(&victim, "/clean").await);
    let locked = open(&victim, "/locked").await;
    locked.try_lock(lock(LockMode::Exclusive)).await.unwrap();
    dirty.write(0, b"new and longer").await.unwrap();

    let session = victim.session();
    let end = manager::Request::EndSession(session.id());
    session.managers().call(&end).await.unwrap();
    session.ended().await;
    let successor = open(&other, "/locked").await;
    successor.lock(lock(LockMode::Exclusive), pending()).await.unwrap();

    assert_eq!(dirty.write(100, b"more").await, Err(Errno::Io));
    assert_eq!(dirty.sync().await, Err(Errno::Io));
    assert_eq!(dirty.close().await, Err(Errno::Io));
    assert_eq!(locked.write(0, b"unguarded").await, Err(Errno::Io));
    assert_eq!(locked.try_lock(lock(LockMode::Shared)).await, Err(Errno::Io));
    let reopened = open(&victim, "/locked").await;
    assert_eq!(reopened.try_lock(lock(LockMode::Shared)).await, Err(Errno::WouldBlock));
    clean.write(0, b"fine").await.unwrap();
    clean.close().await.unwrap();
    for client in [&victim, &other] {
        assert_eq!(read(client, "/dirty").await, b"old");
        assert_eq!(read(client, "/clean").await, b"fine");
    }
    assert_ne!(victim.session().id(), session.id());
}

#[tokio::test(flavor = "multi_thread")]
async fn ranks_of_one_client_that_write_and_close_together_share_a_commit() {
    let cluster = cluster!();
    let client = cluster.client().await;
    write_new(&client, "/shared", b"").await;
    let paths = root(&client);
    let files = join_all((0..8).map(|_| paths.open("/shared", OpenFlags::READ_WRITE))).await;
    let ranks = (0..).zip(files).map(async |(rank, file)| {
        let file = file?;
        file.write(rank, b"x").await?;
        file.close().await
    });
    assert_eq!(join_all(ranks).await, [Ok(()); 8]);
    let attr = paths.stat("/shared").await.unwrap();
    assert_eq!((attr.size, attr.version), (8, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_crowd_a_segment_with_interleaved_records_all_get_their_turn() {
    const WRITERS: usize = 12;
    const RECORDS: usize = 80_000;
    let cluster = cluster!();
    let writers: [_; WRITERS] = clients(&cluster).await;
    write_new(&writers[0], "/shared", b"").await;
    let mut files = Vec::new();
    for (rank, writer) in writers.iter().enumerate() {
        let file = root(writer).open("/shared", OpenFlags::READ_WRITE).await.unwrap();
        for record in (rank..WRITERS * RECORDS).step_by(WRITERS) {
            file.write(8 * record as u64, &(record as u64).to_le_bytes()).await.unwrap();
        }
        files.push(file);
    }

    assert_eq!(join_all(files.into_iter().map(File::close)).await, [Ok(()); WRITERS]);
    let numbers = (0..(WRITERS * RECORDS) as u64).flat_map(u64::to_le_bytes);
    assert!(read(&cluster.client().await, "/shared").await.into_iter().eq(numbers));
}

/// A burst of unlocks goes through the relay, and lone locks go straight to the leader.
#[tokio::test(flavor = "multi_thread")]
async fn the_unlock_of_a_dropped_handle_does_not_end_its_owners_next_lock_in_a_failover() {
    let cluster = cluster!();
    // They have different relays, so at least one relay does not lead the files' shard.
    let [first, second, rival] = &clients(&cluster).await;
    let paths = |prefix| (0..32).map(move |number| format!("/{prefix}{number}"));
    let lock_all = async |holder, prefix| {
        let mut files = Vec::new();
        for path in paths(prefix) {
            let file = open(holder, &path).await;
            file.try_lock(lock(LockMode::Exclusive)).await.unwrap();
            files.push(file);
        }
        files
    };
    for server in cluster.names(Role::Meta) {
        cluster.wait_until_healthy();
        let earlier = tokio::join!(lock_all(first, "a"), lock_all(second, "b"));
        cluster.pause(server);
        drop(earlier);
        let _held = tokio::join!(lock_all(first, "a"), lock_all(second, "b"));
        cluster.resume(server);
        cluster.wait_until_healthy();
        for path in paths("a").chain(paths("b")) {
            let taken = open(rival, &path).await.try_lock(lock(LockMode::Shared)).await;
            assert_eq!(taken, Err(Errno::WouldBlock), "{path}, after a pause of {server}");
        }
    }
}

#[tokio::test]
async fn a_client_whose_runtime_is_too_busy_for_heartbeats_is_not_evicted() {
    let cluster = cluster!();
    let [busy, reader] = clients(&cluster).await;
    let file = create(&busy, "/unflushed").await;
    file.write(0, b"kept").await.unwrap();
    // This runtime has only the one thread.
    std::thread::sleep(EVICTION_TIMEOUT + 2 * HEARTBEAT_PERIOD);
    file.close().await.unwrap();
    assert_eq!(read(&reader, "/unflushed").await, b"kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_beyond_a_budget_are_refused_and_whole_ones_can_always_be_ended() {
    use LockMode::{Exclusive, Shared, Unlocked};
    let cluster = cluster!();
    let ([client], budget) = (clients(&cluster).await, shoal_client::Budget::new(3));
    let mut file = open(&client, "/locked").await;
    file.limit_locks(budget.clone());
    let full = Err(Errno::NoLocks);
    for (mode, first, last, result) in [
        (Shared, 0, 9, Ok(())),
        (Exclusive, 10, 19, Ok(())),
        (Exclusive, 4, 5, full),
        (Unlocked, 4, 5, Ok(())),
        (Shared, 30, 39, full),
        (Unlocked, 14, 15, full),
        (Unlocked, 10, 19, Ok(())),
        (Shared, 30, 39, Ok(())),
        // The budget is spent. These repeat, convert, extend and join what is held.
        (Shared, 32, 33, Ok(())),
        (Exclusive, 30, 39, Ok(())),
        (Exclusive, 40, 49, Ok(())),
        (Shared, 45, 49, full),
        (Shared, 4, 5, Ok(())),
        (Shared, 60, 69, Ok(())),
        (Shared, 80, 89, full),
        (Exclusive, 5, 65, Ok(())),
    ] {
        let lock = FileLock { first, last, ..lock(mode) };
        assert_eq!(file.try_lock(lock).await, result, "{lock:?}");
    }
    file.close().await.unwrap();
    assert!(budget.charge(3).is_some());
}
