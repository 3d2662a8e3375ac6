//! A sync that succeeds has saved all that it covers, and a lock's holder reads all that was written under it.

mod refused;

use std::rc::Rc;
use std::time::Duration;

use shoal_client::{Client, File, OpenFlags};
use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::meta::SetAttr;
use shoal_proto::{Caller, Errno};
use shoal_testkit::known_bug;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::eviction::{FLOCK, open, pause, take_flock, tell};
use crate::patience::committed_size;
use crate::slips::restart;
use crate::user::User;
use crate::world::Millis;

async fn open_to_read(client: &Client) -> File {
    client.paths(&Caller::root()).open("/file", OpenFlags::READ).await.unwrap()
}

/// The result keeps the write unflushed.
fn write(cluster: &mut Cluster, writer: &User) -> Rc<File> {
    writer.run(cluster, async |client| {
        let file = open(client, "/file").await;
        file.write_as(shoal_client::Manner::Plain, Some(0), b"x").await.and(Ok(file)).unwrap()
    })
}

/// Makes `call` while a writer with an unflushed byte pauses for less than it takes to be evicted.
fn beside_a_paused_writer<T: 'static>(
    cluster: &mut Cluster,
    (writer, other): (&User, &User),
    call: impl AsyncFnOnce(&Client) -> T + 'static,
) -> T {
    let _open = write(cluster, writer);
    let mut outcome = other.begin(call);
    pause(cluster, writer, 15_000);
    assert!(cluster.world.run_until(10_000, || !outcome.is_empty()));
    outcome.try_recv().unwrap()
}

#[test]
fn a_readers_sync_waits_for_a_paused_writer() {
    tell(|cluster, writer, other| {
        let saved = beside_a_paused_writer(cluster, (writer, other), async |client| {
            let file = open_to_read(client).await;
            file.sync().await.unwrap();
            committed_size(client, file.id()).await
        });
        assert_eq!(saved, 1);
    });
}

/// Returns the other's handle on the file, whose writer has since gone silent for good with an unflushed byte.
fn open_before_a_death(cluster: &mut Cluster, writer: &User, other: &User) -> [Rc<File>; 2] {
    let ours = other.run(cluster, async |client| open(client, "/file").await);
    let unflushed = write(cluster, writer);
    cluster.world.set_paused(writer.host, true);
    [ours, unflushed]
}

fn sync_twice(cluster: &mut Cluster, user: &User, file: Rc<File>) -> [Result<(), Errno>; 2] {
    let mut synced = user.begin(async move |_| [file.sync().await, file.sync().await]);
    assert!(cluster.world.run_until(60_000, || !synced.is_empty()));
    synced.try_recv().unwrap()
}

fn restart_metadata_servers(cluster: &mut Cluster) {
    restart(cluster, &cluster.hosts_of(Some(Role::Meta)));
    cluster.world.run_for(10_000);
}

#[test]
fn a_sync_fails_if_a_writer_that_it_waits_for_is_evicted() {
    tell(|cluster, writer, other| {
        let [ours, _theirs] = open_before_a_death(cluster, writer, other);
        assert_eq!(sync_twice(cluster, other, ours), [Err(Errno::Io), Ok(())]);
    });
}

/// The judge of `shoal-check` has no proof of an eviction, and excuses `EIO` after each of these pauses.
#[test]
fn a_sync_fails_only_if_the_paused_writer_has_indeed_been_evicted() {
    let evictions = std::cell::Cell::new(0);
    let pauses = [21, 25, 27, 28, 29, 30, 31, 35];
    for seconds in pauses {
        tell(|cluster, writer, other| {
            let session = writer.run(cluster, async |client| client.session());
            let [ours, _theirs] = open_before_a_death(cluster, writer, other);
            let mut synced = other.begin(async move |client| {
                (ours.sync().await, committed_size(client, ours.id()).await)
            });
            pause(cluster, writer, seconds * 1000);
            cluster.world.run_for(10_000);
            match synced.try_recv().unwrap() {
                (Err(Errno::Io), _) if session.is_ended() => {}
                synced => assert_eq!(synced, (Ok(()), 1), "after {seconds} s"),
            }
            evictions.update(|count| count + usize::from(session.is_ended()));
        });
    }
    assert!((1..pauses.len()).contains(&evictions.get()));
}

#[test]
fn a_sync_fails_if_another_writer_was_evicted_since_the_open_whatever_came_between() {
    for (has_failovers, writes_too) in [(false, false), (false, true), (true, false), (true, true)]
    {
        tell(|cluster, writer, other| {
            let [ours, _theirs] = open_before_a_death(cluster, writer, other);
            for wait in [45_000, 5000] {
                if has_failovers {
                    restart_metadata_servers(cluster);
                }
                cluster.world.run_for(wait);
                if writes_too {
                    let ours = ours.clone();
                    other.run(cluster, async move |_| ours.write(9, b"y").await.unwrap());
                }
            }
            let later = other.run(cluster, async |client| open(client, "/file").await);
            assert_eq!(sync_twice(cluster, other, later), [Ok(()), Ok(())]);
            assert_eq!(sync_twice(cluster, other, ours), [Err(Errno::Io), Ok(())]);
        });
    }
}

/// As [`open_before_a_death`], but the writer had this lock, and has been evicted.
fn open_before_an_eviction(
    cluster: &mut Cluster,
    writer: &User,
    other: &User,
    lock: Option<FileLock>,
) -> [Rc<File>; 2] {
    let held = writer.run(cluster, async move |client| {
        let file = open(client, "/file").await;
        if let Some(lock) = lock {
            file.try_lock(lock).await.unwrap();
        }
        file
    });
    let [ours, _unflushed] = open_before_a_death(cluster, writer, other);
    cluster.world.run_for(45_000);
    [ours, held]
}

const HEADER: FileLock = FileLock { family: LockFamily::Fcntl, last: 7, ..FLOCK };

#[test]
fn a_lock_hides_no_evicted_writer_that_held_none() {
    for lock in
        [FLOCK, FileLock { mode: LockMode::Shared, ..FLOCK }, FileLock { last: u64::MAX, ..HEADER }]
    {
        tell(|cluster, writer, other| {
            let [ours, _theirs] = open_before_an_eviction(cluster, writer, other, None);
            let ours =
                other.run(cluster, async move |_| ours.try_lock(lock).await.and(Ok(ours)).unwrap());
            assert_eq!(sync_twice(cluster, other, ours), [Err(Errno::Io), Ok(())]);
        });
    }
}

/// The writer has ended its `flock` before it writes, and dies before it has returned the delegation.
fn sync_under_a_lock_after_a_delegates_death(
    cluster: &mut Cluster,
    (writer, other): (&User, &User),
    lock: FileLock,
) -> Result<(), Errno> {
    let _unlocked = writer.run(cluster, async |client| {
        let file = open(client, "/file").await;
        file.try_lock(FLOCK).await.unwrap();
        file.try_lock(FileLock { mode: LockMode::Unlocked, ..FLOCK }).await.and(Ok(file)).unwrap()
    });
    let [ours, _theirs] = open_before_a_death(cluster, writer, other);
    cluster.world.run_for(45_000);
    let ours = other.run(cluster, async move |_| ours.try_lock(lock).await.and(Ok(ours)).unwrap());
    sync_twice(cluster, other, ours)[0]
}

#[test]
fn a_range_lock_hides_no_evicted_writer_that_had_a_delegation_of_flocks() {
    tell(|cluster, writer, other| {
        let synced = sync_under_a_lock_after_a_delegates_death(cluster, (writer, other), HEADER);
        assert_eq!(synced, Err(Errno::Io));
    });
}

#[test]
fn a_flock_hides_no_evicted_writer_that_had_just_ended_its_own() {
    tell(|cluster, writer, other| {
        let synced = sync_under_a_lock_after_a_delegates_death(cluster, (writer, other), FLOCK);
        assert_eq!(synced, Err(Errno::Io));
    });
}

/// It had the write lock before its `flock`. So the shard cannot tell it from a writer that had ended its `flock`.
#[test]
fn a_flock_that_only_its_dead_holder_knew_of_fails_the_next_holders_first_sync() {
    tell(|cluster, writer, other| {
        let ours = other.run(cluster, async |client| open(client, "/file").await);
        let theirs = write(cluster, writer);
        let _theirs = writer
            .run(cluster, async move |_| theirs.try_lock(FLOCK).await.and(Ok(theirs)).unwrap());
        cluster.world.set_paused(writer.host, true);
        cluster.world.run_for(45_000);
        let ours =
            other.run(cluster, async move |_| ours.try_lock(FLOCK).await.and(Ok(ours)).unwrap());
        assert_eq!(write_and_sync_twice(cluster, other, ours), [Err(Errno::Io), Ok(())]);
    });
}

#[test]
fn a_job_that_restarts_behind_a_dead_holder_of_its_flock_is_told_once_and_saves() {
    tell(|cluster, writer, other| {
        let theirs = write(cluster, writer);
        let _theirs = writer
            .run(cluster, async move |_| theirs.try_lock(FLOCK).await.and(Ok(theirs)).unwrap());
        cluster.world.set_paused(writer.host, true);
        let mut saved = other.begin(async |client| {
            let ours = open(client, "/file").await;
            ours.lock(FLOCK, std::future::pending()).await?;
            ours.write(0, b"new").await.and(Ok([ours.sync().await, ours.sync().await]))
        });
        cluster.world.run_for(45_000);
        assert_eq!(saved.try_recv(), Ok(Ok([Err(Errno::Io), Ok(())])));
        let read = other.run(cluster, async |client| open_to_read(client).await.read(0, 9).await);
        assert_eq!(read, Ok("new".into()));
    });
}

#[test]
fn a_lock_that_was_refused_hides_an_evicted_writer_only_if_that_one_held_those_bytes() {
    let record = FileLock { first: 100, last: 199, ..HEADER };
    for (wanted, synced) in [(HEADER, Err(Errno::Io)), (record, Ok(()))] {
        tell(|cluster, writer, other| {
            let theirs = write(cluster, writer);
            let _theirs = writer.run(cluster, async move |_| {
                theirs.try_lock(record).await.and(Ok(theirs)).unwrap()
            });
            let neighbour = FileLock { owner: 2, ..HEADER };
            let ours = other.run(cluster, async move |client| {
                let ours = open(client, "/file").await;
                ours.try_lock(neighbour).await.unwrap();
                assert_eq!(ours.try_lock(wanted).await, Err(Errno::WouldBlock));
                ours
            });
            let _open = open_before_an_eviction(cluster, writer, other, None);
            let ours = other.run(cluster, async move |_| {
                ours.try_lock(FileLock { mode: LockMode::Unlocked, ..neighbour }).await.unwrap();
                ours.try_lock(wanted).await.and(Ok(ours)).unwrap()
            });
            assert_eq!(sync_twice(cluster, other, ours), [synced, Ok(())]);
        });
    }
}

/// The writer takes `lock`, and the other is refused it. So the shard knows of that lock.
fn hold_against(
    cluster: &mut Cluster,
    (writer, other): (&User, &User),
    lock: FileLock,
) -> Rc<File> {
    let take = async move |client: &Client| {
        let file = open(client, "/file").await;
        file.try_lock(lock).await.and(Ok(file))
    };
    let held = writer.run(cluster, take).unwrap();
    assert_eq!(other.run(cluster, take).err(), Some(Errno::WouldBlock));
    held
}

#[test]
fn a_sync_tells_of_no_evicted_writer_once_the_file_has_been_emptied_or_its_lock_taken_over() {
    let locks = [FLOCK, HEADER].into_iter().flat_map(|it| [(Some(it), false), (Some(it), true)]);
    for (lock, is_contended) in locks.chain([(None, false)]) {
        tell(|cluster, writer, other| {
            let contended = lock.filter(|_| is_contended);
            let _held = contended.map(|lock| hold_against(cluster, (writer, other), lock));
            let alone = lock.filter(|_| !is_contended);
            let [ours, _theirs] = open_before_an_eviction(cluster, writer, other, alone);
            other.run(cluster, async move |_| {
                let empty = SetAttr { size: Some(0), ..SetAttr::default() };
                match lock {
                    None => drop(ours.set_attr(empty).await.unwrap()),
                    Some(lock) => ours.try_lock(lock).await.unwrap(),
                }
                ours.write(0, b"new").await.and(ours.sync().await).unwrap();
            });
        });
    }
}

async fn open_to_write(client: &Client) -> Rc<File> {
    client.paths(&Caller::root()).open("/file", OpenFlags::WRITE).await.unwrap().into()
}

#[test]
fn a_successors_sync_tells_of_a_dead_writer_only_if_its_open_came_before_the_eviction() {
    for (seconds, told) in [(20, Err(Errno::Io)), (40, Ok(()))] {
        tell(|cluster, writer, other| {
            let _theirs = write(cluster, writer);
            cluster.world.set_paused(writer.host, true);
            cluster.world.run_for(seconds * 1000);
            let ours = other.run(cluster, open_to_write);
            assert_eq!(write_and_sync_twice(cluster, other, ours), [told, Ok(())]);
        });
    }
}

/// One of these opens is under way at the eviction.
#[test]
fn a_successor_that_empties_its_file_is_told_of_no_dead_writer() {
    for seconds in 27..34 {
        tell(|cluster, writer, other| {
            let _theirs = write(cluster, writer);
            cluster.world.set_paused(writer.host, true);
            cluster.world.run_for(seconds * 1000);
            other.run(cluster, async |client| {
                let flags = OpenFlags { truncate: true, ..OpenFlags::WRITE };
                let ours = client.paths(&Caller::root()).open("/file", flags).await.unwrap();
                ours.write(0, b"new").await.and(ours.sync().await).unwrap();
            });
        });
    }
}

/// What a first write and a sync through `ours` give, if the writer writes, and has then been dead for so long.
fn sync_after_a_death(
    cluster: &mut Cluster,
    (writer, other): (&User, &User),
    ours: Rc<File>,
    dead_for: Millis,
) -> [Result<(), Errno>; 2] {
    let _theirs = write(cluster, writer);
    cluster.world.set_paused(writer.host, true);
    cluster.world.run_for(dead_for);
    write_and_sync_twice(cluster, other, ours)
}

fn write_and_sync_twice(
    cluster: &mut Cluster,
    user: &User,
    file: Rc<File>,
) -> [Result<(), Errno>; 2] {
    let ours = file.clone();
    let written = user.begin(async move |_| ours.write(9, b"y").await.unwrap());
    assert!(cluster.world.run_until(60_000, || !written.is_empty()));
    sync_twice(cluster, user, file)
}

#[test]
fn a_sync_tells_of_a_writer_that_stalled_at_its_open_and_died_later() {
    for (can_read, awake_for, dead_for) in
        [(false, 5000, 45_000), (true, 5000, 45_000), (false, 0, 0), (true, 0, 0)]
    {
        tell(|cluster, writer, other| {
            let _open = write(cluster, writer);
            let ours = beside_a_paused_writer(cluster, (writer, other), async move |client| {
                if can_read { open(client, "/file").await } else { open_to_write(client).await }
            });
            cluster.world.run_for(awake_for);
            let synced = sync_after_a_death(cluster, (writer, other), ours, dead_for);
            assert_eq!(synced, [Err(Errno::Io), Ok(())]);
        });
    }
}

#[test]
fn a_write_only_open_has_no_writer_commit_and_its_sync_tells_of_their_death() {
    tell(|cluster, writer, other| {
        let _open = write(cluster, writer);
        let ours = other.run(cluster, async |client| {
            let file = open_to_write(client).await;
            assert_eq!(committed_size(client, file.id()).await, 0);
            file
        });
        assert_eq!(sync_after_a_death(cluster, (writer, other), ours, 0), [Err(Errno::Io), Ok(())]);
    });
}

#[test]
fn a_sync_tells_of_a_writer_that_was_cut_off_before_its_open_and_wrote_after_it() {
    tell(|cluster, writer, other| {
        let theirs = write(cluster, writer);
        cluster.world.network.set_dark(writer.host, true);
        let ours = other.run(cluster, open_to_write);
        let _theirs = writer.run(cluster, async move |_| {
            let write = theirs.write_as(shoal_client::Manner::Plain, Some(0), b"z").await;
            write.and(Ok(theirs)).unwrap()
        });
        let [synced, _] = write_and_sync_twice(cluster, other, ours);
        let read = other.run(cluster, async |client| open_to_read(client).await.read(0, 1).await);
        assert_eq!(read, Ok("\0".into()));
        assert_eq!(synced, Err(Errno::Io));
    });
}

#[test]
fn a_sync_tells_once_of_a_writer_that_was_silent_at_its_open_though_the_shard_fails_over() {
    tell(|cluster, writer, other| {
        let _theirs = write(cluster, writer);
        cluster.world.set_paused(writer.host, true);
        let ours = other.run(cluster, open_to_write);
        cluster.world.run_for(2000);
        restart_metadata_servers(cluster);
        assert_eq!(write_and_sync_twice(cluster, other, ours), [Err(Errno::Io), Ok(())]);
    });
}

#[test]
fn a_sync_tells_of_no_writer_that_has_saved_and_left() {
    tell(|cluster, writer, other| {
        let ours = other.run(cluster, async |client| open(client, "/file").await);
        let theirs = write(cluster, writer);
        writer.run(cluster, async move |client| {
            theirs.sync().await.unwrap();
            client.close().await;
        });
        cluster.world.run_for(5000);
        assert_eq!(sync_twice(cluster, other, ours), [Ok(()), Ok(())]);
    });
}

#[test]
fn a_sync_tells_of_no_writer_that_has_synced_and_closed_just_before_its_death() {
    tell(|cluster, writer, other| {
        writer.run(cluster, async |client| {
            let file = open(client, "/file").await;
            file.write(0, b"x").await.unwrap();
            file.sync().await.unwrap();
            Rc::into_inner(file).unwrap().close().await.unwrap();
        });
        cluster.world.set_paused(writer.host, true);
        let ours = other.run(cluster, open_to_write);
        let [first, second] = write_and_sync_twice(cluster, other, ours);
        let read = other.run(cluster, async |client| open_to_read(client).await.read(0, 1).await);
        assert_eq!((read, second), (Ok("x".into()), Ok(())));
        known_bug::always("closed-writer-fails-a-sync", || {
            first.map_err(|errno| format!("{errno:?}, though nothing is lost"))
        });
    });
}

#[test]
fn an_unlock_commits_what_was_written_under_the_lock_in_other_files() {
    for closes in [false, true] {
        tell(|cluster, writer, other| {
            let held = writer.run(cluster, take_flock).unwrap();
            let _open = write(cluster, writer);
            let unlock = FileLock { mode: LockMode::Unlocked, ..FLOCK };
            writer
                .run(
                    cluster,
                    async move |_| {
                        if closes { held.flush().await } else { held.try_lock(unlock).await }
                    },
                )
                .unwrap();
            cluster.world.set_paused(writer.host, true);
            let read =
                other.run(cluster, async |client| open_to_read(client).await.read(0, 9).await);
            assert_eq!(read, Ok("x".into()));
        });
    }
}

#[test]
fn a_read_of_a_locked_file_waits_for_a_paused_writer() {
    tell(|cluster, writer, other| {
        let read = beside_a_paused_writer(cluster, (writer, other), async |client| {
            let file = open_to_read(client).await;
            file.try_lock(FLOCK).await.unwrap();
            file.read(0, 9).await
        });
        assert_eq!(read, Ok("x".into()));
    });
}

#[test]
fn a_paused_writer_holds_up_no_lock_on_its_file_and_no_reader_without_a_lock() {
    tell(|cluster, writer, other| {
        // A `flock` does wait for a file's creator.
        other.run(cluster, async |client| drop(open(client, "/file").await));
        let sizes = beside_a_paused_writer(cluster, (writer, other), async |client| {
            let read = open_to_read(client).await.read(0, 9).await.unwrap();
            let mount = ModelMount::new(client.clone(), Caller::root());
            let file = mount.open("file", libc::O_RDWR, 0).await.unwrap();
            mount.try_flock(&file).await.unwrap();
            (read.len(), committed_size(client, open_to_read(client).await.id()).await)
        });
        assert_eq!(sizes, (0, 0));
    });
}

#[test]
fn a_loss_that_no_call_has_reported_fails_the_next_syncfs_and_the_next_fsync() {
    tell(|cluster, victim, _| {
        let unflushed = write(cluster, victim);
        pause(cluster, victim, 40_000);
        cluster.world.run_for(5000);
        victim.run(cluster, async move |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            drop((open(client, "/awake").await, unflushed));
            assert_eq!([mount.syncfs().await, mount.syncfs().await], [Err(Errno::Io), Ok(())]);
            let later = open(client, "/file").await;
            assert_eq!([later.sync().await, later.sync().await], [Err(Errno::Io), Ok(())]);
        });
    });
}

/// A writer that has lost a byte stays open. Returns what the syncs of three later descriptors give.
fn later_syncs(cluster: &mut Cluster, victim: &User, hints: Hints) -> Vec<Result<(), Errno>> {
    let _idle = write(cluster, victim);
    pause(cluster, victim, 40_000);
    cluster.world.run_for(5000);
    victim.run(cluster, async move |client| {
        drop(open(client, "/awake").await);
        let mount =
            ModelMount::exact(client.clone(), Caller::root(), hints, Box::new(Duration::default));
        let mut synced = Vec::new();
        for _ in 0..3 {
            let file = mount.open("file", libc::O_WRONLY, 0).await.unwrap();
            mount.write(&file, 0, b"new").await.unwrap();
            synced.push(mount.fsync(&file).await);
            mount.close(file).await.unwrap();
        }
        synced
    })
}

#[test]
fn a_loss_fails_the_sync_of_only_one_later_descriptor_also_if_those_are_taken_for_a_gateways() {
    let once = [Err(Errno::Io), Ok(()), Ok(())];
    tell(|cluster, victim, _| assert_eq!(later_syncs(cluster, victim, Hints::Known), once));
    tell(|cluster, victim, _| assert_eq!(later_syncs(cluster, victim, Hints::Unknown), once));
}

#[test]
fn a_commit_that_nobody_announces_calls_the_mappers() {
    tell(|cluster, mapper, writer| {
        let (_hold, mut called) = {
            let (hold, file) = mapper.run(cluster, async |client| {
                let file = open(client, "/file").await;
                (client.hold_mapping(file.id(), 0).await.unwrap(), file)
            });
            let (shard, written) = (hold.acknowledger(), write(cluster, writer));
            let called = mapper.begin(async move |_| {
                let next = shard.acknowledge(file.committed_version());
                // Sooner than it would look by itself.
                timeout(shoal_proto::timeouts::RENEWAL_PERIOD - Duration::from_millis(1), next)
                    .await
            });
            writer.run(cluster, async move |_| written.save().await.unwrap());
            (hold, called)
        };
        cluster.world.run_for(2000);
        assert_eq!(called.try_recv(), Ok(Ok(())));
    });
}

#[test]
fn an_open_that_empties_a_file_waits_for_its_mappers() {
    tell(|cluster, mapper, writer| {
        let (file, hold) = mapper.run(cluster, async |client| {
            let file = open(client, "/file").await;
            file.write(0, b"old").await.and(file.sync().await).unwrap();
            let hold = client.hold_mapping(file.id(), 0).await.unwrap();
            (file, hold)
        });
        let emptied = writer.begin(async |client| {
            let flags = OpenFlags { truncate: true, ..OpenFlags::WRITE.create(0o644) };
            client.paths(&Caller::root()).open("/file", flags).await.unwrap();
        });
        cluster.world.run_for(5000);
        assert!(emptied.is_empty());
        mapper.run(cluster, async move |_| {
            hold.acknowledger().report(file.stat().await.unwrap().version).await.unwrap();
        });
        assert!(cluster.world.run_until(5000, || !emptied.is_empty()));
    });
}
