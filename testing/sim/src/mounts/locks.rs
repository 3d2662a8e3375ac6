//! A lock that has been granted can still fail, since it refreshes every file that its node has pages of. And it can
//! be lost.

use std::time::Duration;

use shoal_kernel_model::ModelMount;
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::{Caller, Errno};
use tokio::time::sleep;

use crate::eviction::{FLOCK, directory_on, majority_of_another_shard, open, pause, tell};

#[test]
fn a_flock_that_fails_for_another_files_shard_is_not_held() {
    tell(|cluster, locker, rival| {
        let (shard, majority) = majority_of_another_shard(cluster, rival);
        let (mount, _input, lock) = locker.run(cluster, async move |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            let path = format!("{}/input", directory_on(client, shard).await);
            let flags = libc::O_CREAT | libc::O_RDWR;
            let writer = mount.open(&path, flags, 0o644).await.unwrap();
            mount.write(&writer, 0, b"input").await.unwrap();
            mount.close(writer).await.unwrap();
            let input = mount.open(&path, libc::O_RDONLY, 0).await.unwrap();
            assert_eq!(mount.sendfile(&input).await.unwrap(), b"input");
            let lock = mount.open("/locked", flags, 0o644).await.unwrap();
            (mount, input, lock)
        });
        majority.into_iter().for_each(|server| cluster.kill(server));
        cluster.world.run_for(10_000);
        let mut call = locker.begin(async move |_| (mount.try_flock(&lock).await, mount, lock));
        assert!(cluster.world.run_until(200_000, || !call.is_empty()));
        let (outcome, mount, _still_open) = call.try_recv().unwrap();
        assert_eq!(outcome, Err(Errno::TimedOut));
        let take = async |client: &_| open(client, "/locked").await.try_lock(FLOCK).await;
        assert_eq!(rival.run(cluster, take), Ok(()));
        locker.run(cluster, async move |_| drop(mount));
    });
}

/// The `close` comes while the mount waits for a release that might be on its way.
#[test]
fn a_change_that_waits_as_a_lost_lock_is_let_go_is_not_made() {
    tell(|cluster, locker, _| {
        let (mount, lock) = locker.run(cluster, async |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            let lock = mount.open("/locked", libc::O_CREAT | libc::O_RDWR, 0o644).await.unwrap();
            mount.try_flock(&lock).await.unwrap();
            (mount, lock)
        });
        pause(cluster, locker, 40_000);
        cluster.world.run_for(5000);
        locker.run(cluster, async move |_| {
            assert_eq!(mount.mkdir("/early", 0o755).await, Err(Errno::Io));
            let other_thread = mount.for_caller(Caller::root());
            let close = async {
                sleep(Duration::from_millis(150)).await;
                other_thread.close(lock).await
            };
            assert_eq!(tokio::join!(mount.mkdir("/waiting", 0o755), close).0, Err(Errno::Io));
            assert_eq!(mount.lstat("/waiting").await, Err(Errno::NotFound));
            mount.mkdir("/late", 0o755).await.unwrap();
        });
    });
}

#[test]
fn a_range_lock_that_is_undone_leaves_its_owners_earlier_locks() {
    use LockMode::{Exclusive, Shared};
    let range =
        |mode, first, last| FileLock { family: LockFamily::Fcntl, mode, first, last, ..FLOCK };
    tell(move |cluster, locker, rival| {
        let held = locker.run(cluster, async move |client| {
            let file = open(client, "/locked").await;
            file.try_lock(range(Shared, 0, 1)).await.unwrap();
            file.try_lock(range(Exclusive, 3, 3)).await.unwrap();
            let grant = file.try_take_lock(range(Exclusive, 1, 4)).await.unwrap();
            assert_eq!(grant.undo_on_error::<()>(Err(Errno::Io)).await, Err(Errno::Io));
            file
        });
        rival.run(cluster, async move |client| {
            let file = open(client, "/locked").await;
            for (at, mode) in (0..).zip([Some(Shared), Some(Shared), None, Some(Exclusive), None]) {
                let found = file.test_lock(range(Exclusive, at, at)).await.unwrap();
                assert_eq!(found.map(|it| it.lock.mode), mode, "byte {at}");
            }
        });
        locker.run(cluster, async move |_| drop(held));
    });
}
