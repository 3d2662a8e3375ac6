//! What a sync or a close confirms is there, and the handles that were open are told of what is not.

use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use shoal_client::{Client, File, LongWrite, Manner, OpenFlags, WriteCall};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::meta::{Query, RenameMode, SetAttr};
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::{Caller, Errno, FileId, Name, NodeId, ShardId};
use shoal_testkit::known_bug;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::eviction::{
    FLOCK, append_behind, directory_on, majority_of_another_shard, open, pause, session,
    take_flock, tell,
};
use crate::patience::committed_size;
use crate::user::User;
use crate::world::Host;

const FCNTL: FileLock = FileLock { family: LockFamily::Fcntl, ..FLOCK };
const UNLOCK: FileLock = FileLock { mode: LockMode::Unlocked, ..FCNTL };
const WRITE: OpenFlags = OpenFlags::READ_WRITE.create(0o644);

fn evict(cluster: &mut Cluster, victim: &User) {
    let first = session(cluster, victim);
    pause(cluster, victim, 40_000);
    cluster.world.run_for(5000);
    victim.run(cluster, async |client| drop(open(client, "/awake").await));
    assert_ne!(session(cluster, victim), first);
}

/// A handle that may write, and one that may not.
async fn open_both(client: &Client) -> [Rc<File>; 2] {
    let writer = open(client, "/file").await;
    let reader = client.open(&Caller::root(), writer.id(), OpenFlags::READ).await.unwrap();
    [writer, reader.into()]
}

fn user() -> Caller {
    Caller::new(1000, 1000)
}

/// Opens a file of the user's.
async fn open_own(client: &Client, flags: OpenFlags) -> File {
    let open_to_all = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    client.paths(&Caller::root()).set_attr("/", open_to_all).await.unwrap();
    client.paths(&user()).open("/own", flags).await.unwrap()
}

async fn limit(client: &Client, bytes: u64) {
    let set = SetLimit::hard(Account::User(user().uid), Some(bytes), None);
    client.set_limit(&Caller::root(), set).await.unwrap();
}

/// A writer and a reader, whose write the timer has tried to commit and the quota has refused.
fn lose_a_write(cluster: &mut Cluster, owner: &User) -> [File; 2] {
    let files = owner.run(cluster, async |client| {
        let files = [open_own(client, WRITE).await, open_own(client, OpenFlags::READ).await];
        files[0].write(0, b"saved").await.and(files[0].sync().await).unwrap();
        files[0].write(0, &[7; 5000]).await.unwrap();
        limit(client, 1000).await;
        files
    });
    cluster.world.run_for(35_000);
    files
}

#[test]
fn a_handle_that_lay_idle_across_an_eviction_syncs_and_closes_for_the_others_too() {
    tell(|cluster, victim, _| {
        let [writer, reader] = victim.run(cluster, open_both);
        let closed = victim.run(cluster, async |client| open(client, "/file").await);
        evict(cluster, victim);
        victim.run(cluster, async move |client| {
            let busy = open(client, "/file").await;
            let calls = [writer.sync().boxed(), reader.sync().boxed(), closed.flush().boxed()];
            for call in calls {
                let end = busy.append(b"x").await.unwrap() + 1;
                assert_eq!((call.await, committed_size(client, busy.id()).await), (Ok(()), end));
            }
        });
    });
}

/// Begins `call` in a session whose eviction the client has yet to learn of.
fn on_waking<T: 'static>(
    cluster: &mut Cluster,
    victim: &User,
    call: impl AsyncFnOnce(&Client) -> T + 'static,
) -> T {
    let first = session(cluster, victim);
    pause(cluster, victim, 40_000);
    let outcome = victim.run(cluster, call);
    assert_ne!(session(cluster, victim), first);
    outcome
}

#[test]
fn a_handle_that_is_opened_across_an_eviction_works() {
    tell(|cluster, victim, other| {
        let id = other.run(cluster, async |client| open(client, "/file").await.id());
        let by_id = on_waking(cluster, victim, async move |client| {
            client.open(&Caller::root(), id, OpenFlags::READ).await.unwrap()
        });
        let by_name = on_waking(cluster, victim, async |client| {
            let name = Name::new("file").unwrap();
            client.open_at(&Caller::root(), FileId::ROOT, &name, OpenFlags::READ).await.unwrap()
        });
        victim.run(cluster, async move |_| {
            for file in [by_id, by_name] {
                assert_eq!(file.read(0, 1).await.map(drop), Ok(()));
            }
        });
    });
}

#[test]
fn a_handle_that_is_created_across_an_eviction_works() {
    tell(|cluster, victim, other| {
        let file = on_waking(cluster, victim, async |client| {
            let create = async |name| {
                let (name, flags) =
                    (Name::new(name).unwrap(), OpenFlags::READ_WRITE.create_new(0o644));
                client.open_at(&Caller::root(), FileId::ROOT, &name, flags).await
            };
            // The second waits to hear whether the directory has split, and so goes out in the next session.
            tokio::join!(biased; create("first"), create("file")).1.unwrap()
        });
        assert!(file.is_new());
        victim
            .run(cluster, async move |_| file.write(0, b"x").await.and(file.sync().await).unwrap());
        let read = other.run(cluster, async |it| open(it, "/file").await.read(0, 9).await);
        assert_eq!(read, Ok("x".into()));
    });
}

#[test]
fn a_handle_that_is_bound_anew_across_a_second_eviction_works() {
    tell(|cluster, victim, _| {
        let idle = victim.run(cluster, async |client| open(client, "/file").await);
        evict(cluster, victim);
        let idle = on_waking(cluster, victim, async move |_| idle.read(0, 1).await.map(|_| idle));
        victim.run(cluster, async move |_| assert_eq!(idle.unwrap().write(0, b"x").await, Ok(())));
    });
}

#[test]
fn a_handle_that_lay_idle_across_an_eviction_ends_its_owners_locks() {
    tell(|cluster, victim, other| {
        let idle = victim.run(cluster, async |client| open(client, "/file").await);
        evict(cluster, victim);
        let _locker = victim.run(cluster, async move |client| {
            let locker = open(client, "/file").await;
            locker.try_lock(FCNTL).await.and(idle.try_lock(UNLOCK).await).unwrap();
            locker
        });
        other.run(cluster, async |it| open(it, "/file").await.try_lock(FCNTL).await.unwrap());
    });
}

#[test]
fn a_handle_that_lies_idle_is_told_of_writes_that_a_later_eviction_takes() {
    tell(|cluster, victim, _| {
        let [writer, reader] = victim.run(cluster, open_both);
        evict(cluster, victim);
        let busy = victim.run(cluster, async |client| open(client, "/file").await);
        let _busy = victim.run(cluster, async move |_| busy.write(0, b"lost").await.and(Ok(busy)));
        evict(cluster, victim);
        victim.run(cluster, async move |client| {
            assert_eq!([writer.sync().await, writer.flush().await], [Err(Errno::Io); 2]);
            assert_eq!([reader.sync().await, reader.sync().await], [Err(Errno::Io), Ok(())]);
            assert_eq!(open(client, "/file").await.sync().await, Ok(()));
        });
    });
}

#[test]
fn a_refused_commit_fails_the_reads_of_every_handle_that_was_open() {
    tell(|cluster, owner, _| {
        let [writer, reader] = lose_a_write(cluster, owner);
        owner.run(cluster, async move |_| {
            assert_eq!(writer.read(0, 5000).await, Err(Errno::Io));
            assert_eq!(writer.close().await, Err(Errno::OverQuota));
            assert_eq!(reader.read(0, 5000).await, Err(Errno::Io));
        });
    });
}

#[test]
fn a_refused_commit_spares_a_reader_of_saved_bytes_that_it_has_not_touched() {
    tell(|cluster, owner, _| {
        let [_writer, reader] = owner.run(cluster, async |client| {
            let files = [open_own(client, WRITE).await, open_own(client, OpenFlags::READ).await];
            files[0].write(0, b"saved").await.and(files[0].sync().await).unwrap();
            files[0].write(5, &[7; 5000]).await.unwrap();
            limit(client, 1000).await;
            files
        });
        cluster.world.run_for(35_000);
        let read = owner.run(cluster, async move |_| reader.read(0, 5).await);
        known_bug::always("readers-fail-after-refused-commit", || match read {
            Err(Errno::Io) => Err("the read gives EIO".into()),
            read => {
                assert_eq!(read, Ok("saved".into()));
                Ok(())
            }
        });
    });
}

#[test]
fn a_refused_commit_spares_truncations_and_later_handles() {
    tell(|cluster, owner, _| {
        let [writer, _] = lose_a_write(cluster, owner);
        owner.run(cluster, async move |client| {
            let cut = SetAttr { size: Some(4), ..SetAttr::default() };
            client.set_attr(&user(), writer.id(), cut.clone()).await.unwrap();
            let later = open_own(client, WRITE).await;
            later.append(b"!").await.unwrap();
            // No call has reported the loss yet.
            assert_eq!([later.sync().await, later.sync().await], [Err(Errno::OverQuota), Ok(())]);
            assert_eq!(writer.write(0, b"after a gap").await, Err(Errno::OverQuota));
            assert_eq!(later.read(0, 99).await.unwrap(), &b"save!"[..]);

            // Nor does one fail that has itself found the writes refused.
            limit(client, 0).await;
            later.append(b"?").await.and(later.sync().await).unwrap();
            later.append(&[7; 5000]).await.unwrap();
            limit(client, 1000).await;
            client.set_attr(&user(), writer.id(), cut).await.unwrap();
            assert_eq!(later.close().await, Err(Errno::OverQuota));
        });
    });
}

#[test]
fn a_write_back_that_is_refused_fails_every_handle_that_was_open() {
    tell(|cluster, owner, _| {
        owner.run(cluster, async |client| {
            limit(client, 1000).await;
            let [first, second] = [open_own(client, WRITE).await, open_own(client, WRITE).await];
            let refused =
                second.write_back(second.session(), 0, 5000, &|_, _| Ok(vec![7; 5000])).await;
            assert_eq!(refused, Err(Errno::OverQuota));
            let later = open_own(client, WRITE).await;
            assert_eq!([second.flush().await, second.close().await], [refused; 2]);
            assert_eq!([first.close().await, later.close().await], [refused, Ok(())]);
        });
    });
}

#[test]
fn a_read_shows_no_write_without_one_that_had_returned_before_it() {
    tell(|cluster, here, there| {
        let [ours, theirs] =
            [here, there].map(|it| it.run(cluster, async |client| open(client, "/file").await));
        let write = |cluster: &mut Cluster, user: &User, file: &Rc<File>, offset| {
            let file = file.clone();
            user.run(cluster, async move |_| file.write(offset, b"x").await.unwrap());
        };
        write(cluster, there, &theirs, 0);
        let reader = ours.clone();
        // It has had the other client commit, and then stands still.
        let [read] = here.run(cluster, async move |_| {
            let mut read = async move { reader.read(0, 9).await }.boxed_local();
            assert!(read.as_mut().now_or_never().is_none());
            sleep(Duration::from_secs(1)).await;
            [read]
        });
        write(cluster, there, &theirs, 1);
        write(cluster, here, &ours, 2);
        let read = here.run(cluster, async move |_| read.await.unwrap());
        assert!(b"xxx".starts_with(&read), "{read:?}");
    });
}

#[test]
fn a_handle_keeps_its_rights_across_an_eviction_whatever_the_mode_has_become() {
    tell(|cluster, victim, _| {
        let file = victim.run(cluster, async |it| open_own(it, WRITE.create_new(0o000)).await);
        evict(cluster, victim);
        victim.run(cluster, async move |_| {
            file.write(0, b"x").await.and(file.sync().await).unwrap();
            assert_eq!(file.read(0, 9).await.unwrap(), &b"x"[..]);
        });
    });
}

/// Begins a rename in the root, of a file whose shard has stopped. Returns the servers that are paused.
fn begin_stuck_rename(
    cluster: &mut Cluster,
    renamer: &User,
    other: &User,
    holds_lock: bool,
) -> (oneshot::Receiver<Result<(), Errno>>, Vec<Host>) {
    let (shard, down) = majority_of_another_shard(cluster, other);
    other.run(cluster, async move |client| {
        let far = format!("{}/new", directory_on(client, shard).await);
        drop([open(client, &far).await, open(client, "/result").await]);
        client.paths(&Caller::root()).rename(far, "/new", RenameMode::Replace).await.unwrap();
    });
    down.iter().for_each(|host| cluster.world.set_paused(*host, true));
    let renamed = renamer.begin(async move |client| {
        let (root, session) = (Caller::root(), client.session());
        let paths = client.paths(&root);
        let check = async || if holds_lock && session.is_ended() { Err(Errno::Io) } else { Ok(()) };
        client.change_if(check, paths.rename("/new", "/result", RenameMode::Replace)).await
    });
    (renamed, down)
}

async fn is_renamed(client: &Client) -> bool {
    client.lookup(&Caller::root(), FileId::ROOT, &Name::new("new").unwrap()).await.is_err()
}

#[test]
fn a_rename_that_an_eviction_has_failed_does_not_land_later() {
    fail_a_rename_by_eviction(false, |_, _| {});
}

#[test]
fn a_rename_that_a_lost_lock_has_failed_does_not_land_later() {
    fail_a_rename_by_eviction(true, |_, _| {});
}

type Call = oneshot::Receiver<Result<(), Errno>>;

/// Any error could be followed by the change itself (P82). A mount lets a killed program go without one.
fn still_waits(cluster: &mut Cluster, call: &mut Call) {
    cluster.world.run_for(300_000);
    assert_eq!(call.try_recv(), Err(oneshot::error::TryRecvError::Empty));
}

#[test]
fn a_change_is_not_failed_while_its_shard_has_no_leader() {
    tell(|cluster, user, _| {
        cluster
            .hosts_of(Some(Role::Meta))
            .into_iter()
            .for_each(|it| cluster.world.set_paused(it, true));
        let mut changed = user.begin(async |client: &Client| {
            let set = SetAttr { mode: Some(0o700), ..SetAttr::default() };
            client.set_attr(&Caller::root(), FileId::ROOT, set).await.map(drop)
        });
        still_waits(cluster, &mut changed);
    });
}

#[test]
fn a_change_that_an_eviction_meets_is_not_failed_while_its_shard_has_no_leader() {
    fail_a_rename_by_eviction(false, still_waits);
}

fn fail_a_rename_by_eviction(holds_lock: bool, once_evicted: fn(&mut Cluster, &mut Call)) {
    tell(|cluster, victim, other| {
        let (_, down) = majority_of_another_shard(cluster, other);
        let (unflushed, path) = victim.run(cluster, async move |client| {
            let is_up = |node: &&NodeId| !down.contains(&Host(node.0 as usize));
            let works = |nodes: &Vec<NodeId>| nodes.iter().filter(is_up).count() >= 2;
            let shard = client.map().shards.iter().rposition(works).unwrap();
            assert_ne!(shard, 0, "the story needs another seed");
            let mut dirs = (0..).map(|number| format!("/logs{number}"));
            let path = loop {
                let dir = dirs.next().unwrap();
                let made = client.paths(&Caller::root()).mkdir(&dir, 0o755).await.unwrap();
                if made.file.shard() == ShardId(shard as u16) {
                    break format!("{dir}/log");
                }
            };
            (open(client, &path).await, path)
        });
        let rival = other.run(cluster, async move |client| open(client, &path).await);
        let (session, _unflushed) = victim.run(cluster, async move |client| {
            unflushed.append(b"x").await.unwrap();
            // This is how it will learn of its eviction, while the rename keeps it busy.
            let (session, shard) = (client.session(), unflushed.id().shard());
            tokio::spawn(async move {
                sleep(Duration::from_secs(30)).await;
                session.query(shard, Caller::root(), Vec::new(), Query::Garbage).await
            });
            (client.session(), unflushed)
        });
        let (mut renamed, down) = begin_stuck_rename(cluster, victim, other, holds_lock);
        cluster.world.run_for(8000);

        // Only the shard of that file evicts it.
        let managers = cluster.hosts_of(Some(Role::Manager));
        managers.iter().for_each(|host| cluster.kill(*host));
        let _appended = other.begin(async move |_| rival.append(b"y").await);
        pause(cluster, victim, 40_000);
        cluster.world.run_for(5000);
        assert!(session.is_ended());
        once_evicted(cluster, &mut renamed);
        let early = renamed.try_recv().is_ok() && !other.run(cluster, is_renamed);

        down.iter().for_each(|host| cluster.world.set_paused(*host, false));
        cluster.world.run_for(15_000);
        managers.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(60_000);
        assert!(!(early && other.run(cluster, is_renamed)));
        assert_eq!(renamed.try_recv(), Ok(Err(Errno::Io)));
    });
}

#[test]
fn a_rename_that_has_timed_out_does_not_land_later() {
    tell(|cluster, renamer, other| {
        let (mut renamed, down) = begin_stuck_rename(cluster, renamer, other, false);
        let mut result = None;
        cluster.world.run_until(150_000, || result.insert(renamed.try_recv()).is_ok());
        assert_eq!(result, Some(Ok(Err(Errno::TimedOut))));

        down.iter().for_each(|host| cluster.world.set_paused(*host, false));
        cluster.world.run_for(30_000);
        assert!(!other.run(cluster, is_renamed));
    });
}

#[test]
fn a_client_that_one_shard_has_evicted_frees_its_locks_as_it_wakes() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let (unflushed, is_appended) = append_behind(cluster, victim, other, Err(Errno::Io));
        let managers = cluster.hosts_of(Some(Role::Manager));
        managers.iter().for_each(|host| cluster.kill(*host));
        assert!(cluster.world.run_until(60_000, is_appended));
        managers.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(4000);

        cluster.world.set_paused(victim.host, false);
        assert_eq!(victim.run(cluster, async move |_| unflushed.sync().await), Err(Errno::Io));
        let mut successor = other.begin(take_flock);
        assert!(
            cluster.world.run_until(10_000, || successor.try_recv().is_ok_and(|it| it.is_ok()))
        );
    });
}

/// One long write, of a byte at a time.
async fn write_slowly(file: &File, offset: Option<u64>, bytes: &[u8], pause: u64) {
    let whole = file.begin_long_write(offset, bytes.len() as u64).await.unwrap();
    for (at, byte) in (0..).zip(bytes.chunks(1)) {
        sleep(Duration::from_millis(pause * at.min(1))).await;
        file.write_as(Manner::PieceOf(&whole), offset.map(|it| it + at), byte).await.unwrap();
    }
}

#[test]
fn no_close_sync_unlock_or_timer_commits_a_part_of_a_long_write() {
    tell(|cluster, writer, looker| {
        for way in 0..5 {
            let path = format!("/{way}");
            let file = writer.run(cluster, async move |client| open(client, &path).await);
            let id = file.id();
            let mut done = writer.begin(async move |client| {
                file.try_lock(FCNTL).await.unwrap();
                let asked = async {
                    sleep(Duration::from_millis(100)).await;
                    match way {
                        0 => file.flush().await.unwrap(),
                        1 => file.sync().await.unwrap(),
                        2 => file.try_lock(UNLOCK).await.unwrap(),
                        3 => assert_eq!(client.sync_all(Duration::from_secs(99)).await, []),
                        _ => {}
                    }
                };
                tokio::join!(biased; write_slowly(&file, None, b"0123456789", 5000), asked);
                file.sync().await
            });
            while done.try_recv().is_err() {
                let size = looker.run(cluster, async move |it| committed_size(it, id).await);
                assert!([0, 10].contains(&size), "{size} bytes by way {way}");
                cluster.world.run_for(1000);
            }
        }
    });
}

/// Writes `pieces` blocks as one long write until one fails, with `meanwhile` after the first. Returns how many were written.
async fn write_unseen(client: &Client, file: &File, pieces: u64, meanwhile: impl Future) -> u64 {
    let (start, block) = (file.size(), [7; 1000]);
    let whole = file.begin_long_write(Some(start), pieces * 1000).await.unwrap();
    let before = committed_size(client, file.id()).await;
    let write = async move {
        for piece in 0..pieces {
            let place = Some(start + piece * 1000);
            if let Err(errno) = file.write_as(Manner::PieceOf(&whole), place, &block).await {
                assert_eq!(errno, Errno::OverQuota);
                return piece;
            }
            sleep(Duration::from_millis(100)).await;
            assert_eq!(committed_size(client, file.id()).await, before, "at piece {piece}");
        }
        pieces
    };
    tokio::join!(biased; write, sleep(Duration::from_millis(50)).then(|()| meanwhile)).0
}

#[test]
fn a_long_write_is_committed_whole_near_a_quota_and_is_as_long_as_fits() {
    tell(|cluster, writer, _| {
        writer.run(cluster, async |client| {
            limit(client, 20_500).await;
            let file = open_own(client, WRITE).await;
            let beside = async { file.write(12_000, &[7; 1000]).await.unwrap() };
            assert_eq!(write_unseen(client, &file, 12, beside).await, 12);
            assert_eq!(write_unseen(client, &file, 12, async {}).await, 7);
            file.sync().await.unwrap();
            assert_eq!(committed_size(client, file.id()).await, 20_000);
        });
    });
}

#[test]
fn scattered_writes_have_no_part_of_a_long_write_committed() {
    tell(|cluster, writer, _| {
        writer.run(cluster, async |client| {
            let file = open(client, "/file").await;
            let scatter = async |ranges: std::ops::Range<u64>| {
                for range in ranges {
                    file.write(2 * range, b"x").await.unwrap();
                }
            };
            scatter(10_000..99_999).await;
            assert_eq!(write_unseen(client, &file, 3, scatter(0..10_000)).await, 3);
        });
    });
}

#[test]
fn a_piece_of_a_long_write_can_be_saved_after_an_eviction_that_took_nothing() {
    async fn save_piece(client: &Client, file: &File, whole: &LongWrite, offset: u64) {
        file.write_as(Manner::PieceOf(whole), Some(offset), b"x").await.unwrap();
        file.save_for(&WriteCall::default(), Manner::PieceOf(whole)).await.unwrap();
        assert_eq!(committed_size(client, file.id()).await, offset + 1);
    }
    tell(|cluster, victim, _| {
        let (file, whole) = victim.run(cluster, async |client| {
            let file = open(client, "/file").await;
            let whole = file.begin_long_write(Some(0), 3).await.unwrap();
            save_piece(client, &file, &whole, 0).await;
            (file, whole)
        });
        evict(cluster, victim);
        victim.run(cluster, async move |client| save_piece(client, &file, &whole, 1).await);
    });
}

#[test]
fn no_write_or_read_on_any_client_meets_a_part_of_a_long_write() {
    tell(|cluster, here, there| {
        let [ours, theirs] =
            [here, there].map(|it| it.run(cluster, async |client| open(client, "/file").await));
        for (is_remote, bytes) in [(false, "--"), (false, "----"), (true, "--"), (true, "----")] {
            let (user, rival) = if is_remote { (there, &theirs) } else { (here, &ours) };
            let (file, earlier, rival) = (ours.clone(), rival.clone(), rival.clone());
            // So that the later bytes of the long write are under the rival's lock.
            user.run(cluster, async move |_| earlier.write(2, b"..").await.unwrap());
            let overwrite = move || async move {
                sleep(Duration::from_millis(200)).await;
                match bytes.len() {
                    2 => rival.write(0, bytes.as_bytes()).await.unwrap(),
                    _ => write_slowly(&rival, Some(0), bytes.as_bytes(), 10).await,
                }
            };
            let (local, remote) =
                if is_remote { (None, Some(overwrite)) } else { (Some(overwrite), None) };
            let _overwritten = remote.map(|it| there.begin(async move |_| it().await));
            let (read, last) = here.run(cluster, async move |_| {
                let read = sleep(Duration::from_millis(100)).then(|()| file.read_whole(0, 4));
                let overwrite = OptionFuture::from(local.map(|it| it()));
                let write = write_slowly(&file, Some(0), b"xxxx", 400);
                let ((), read, _) = tokio::join!(biased; write, read, overwrite);
                sleep(Duration::from_secs(3)).await;
                (read.unwrap(), file.read(0, 4).await.unwrap())
            });
            assert_eq!(last, format!("{bytes:x<4}"));
            assert!(read == last || read == "xxxx", "{read:?}");
        }
    });
}

#[test]
fn a_write_for_a_sole_writer_is_refused_once_another_has_appended() {
    tell(|cluster, here, there| {
        let file = here.run(cluster, async |client| open(client, "/file").await);
        assert_eq!(file.own_end(), Some(0));
        there.run(cluster, async |it| open(it, "/file").await.append(b"a").await.unwrap());
        let written = here.run(cluster, async move |_| {
            file.write_as(Manner::IfAlone, Some(0), b"b")
                .await
                .err()
                .zip(file.read(0, 9).await.ok())
        });
        assert_eq!(written, Some((Errno::WouldBlock, "a".into())));
    });
}

#[test]
fn what_was_written_under_a_lock_outlives_a_client_that_stops_after_its_unlock() {
    tell(|cluster, victim, other| {
        let _open = victim.run(cluster, async |client| {
            let file = open(client, "/file").await;
            file.try_lock(FCNTL).await.and(file.write(0, b"x").await).unwrap();
            file.try_lock(UNLOCK).await.and(Ok(file)).unwrap()
        });
        cluster.world.set_paused(victim.host, true);
        let seen = other.run(cluster, async |it| it.paths(&Caller::root()).stat("/file").await);
        assert_eq!(seen.unwrap().size, 1);
    });
}

#[test]
fn a_sync_through_a_writers_handle_saves_what_another_client_has_written() {
    tell(|cluster, syncer, writer| {
        let [ours, theirs] =
            [syncer, writer].map(|it| it.run(cluster, async |client| open(client, "/file").await));
        let _open = writer.run(cluster, async move |_| theirs.write(0, b"x").await.and(Ok(theirs)));
        let saved = syncer.run(cluster, async move |client| {
            ours.sync().await.unwrap();
            committed_size(client, ours.id()).await
        });
        assert_eq!(saved, 1);
    });
}

#[test]
fn an_open_that_a_stat_overtakes_reads_what_that_has_found() {
    tell(|cluster, reader, writer| {
        let id = writer.run(cluster, async |client| open(client, "/file").await.id());
        // It has had its answer, and then stands still.
        let [opening] = reader.run(cluster, async move |client| {
            let client = client.clone();
            let opening = async move { client.open(&Caller::root(), id, OpenFlags::READ).await };
            let mut opening = opening.boxed_local();
            for _ in 0..2 {
                assert!(opening.as_mut().now_or_never().is_none());
            }
            sleep(Duration::from_secs(1)).await;
            [opening]
        });
        writer.run(cluster, async |client| {
            let file = open(client, "/file").await;
            file.write(0, b"x").await.and(file.flush().await).unwrap();
        });
        reader.run(cluster, async move |client| {
            assert_eq!(client.stat(&Caller::root(), id).await.unwrap().size, 1);
            assert_eq!(opening.await.unwrap().read(0, 9).await.unwrap(), &b"x"[..]);
        });
    });
}

#[test]
fn another_clients_look_waits_for_the_rest_of_a_long_write_but_not_for_good() {
    for (pause, size) in [(500, 2), (12_000, 1)] {
        tell(|cluster, writer, looker| {
            let file = writer.run(cluster, async |client| open(client, "/file").await);
            let _written = writer.begin(async move |_| {
                write_slowly(&file, Some(0), b"xx", pause).await;
            });
            cluster.world.run_for(100);
            let seen =
                looker.run(cluster, async |it| it.paths(&Caller::root()).stat("/file").await);
            assert_eq!(seen.unwrap().size, size);
        });
    }
}

#[test]
fn a_read_that_an_eviction_overtakes_shows_a_commit_whose_answer_was_lost() {
    tell(|cluster, victim, other| {
        let [writer, reader] = victim.run(cluster, async |client| {
            let files = open_both(client).await;
            files[0].write(0, b"x").await.and(Ok(files)).unwrap()
        });
        let (file, servers) = (writer.id(), cluster.hosts_of(Some(Role::Meta)));
        servers.iter().for_each(|it| cluster.world.network.set_cut(*it, victim.host, true));
        let mut calls = victim.begin(
            async move |_| tokio::join!(biased; writer.sync(), reader.read_beside_writers(0, 9)),
        );
        cluster.world.run_for(500);
        assert_eq!(other.run(cluster, async move |client| committed_size(client, file).await), 1);
        pause(cluster, victim, 40_000);
        cluster.reunite(&[victim.host], &servers);
        cluster.world.run_for(20_000);
        assert_eq!(calls.try_recv(), Ok((Err(Errno::Io), Ok("x".into()))));
    });
}
