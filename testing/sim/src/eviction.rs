//! When a client is evicted, what that takes from it, and what it keeps until then.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;

use shoal_client::{Client, File, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::manager::Request;
use shoal_proto::map::Role;
use shoal_proto::meta::{RenameMode, SetAttr};
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::{Caller, Errno, FileId, SessionId, ShardId};

use crate::absence::kill_managers;
use crate::cluster::Cluster;
use crate::slips::restart;
use crate::user::{User, tell_of, users};
use crate::world::{Host, Millis};

pub const FLOCK: FileLock = FileLock {
    family: LockFamily::Flock,
    mode: LockMode::Exclusive,
    owner: 1,
    pid: 1,
    first: 0,
    last: u64::MAX,
};

/// Too large to live with an inode.
static BYTES: [u8; 100_000] = [7; 100_000];
/// Long enough for an unlinked file that nobody reports to be reaped.
const COLLECTION: Millis = 75_000;

/// Tells `story` of a settled cluster of five metadata servers, a victim and another client.
pub fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_of(0..1, |cluster| {
        while cluster.hosts_of(Some(Role::Meta)).len() < 5 {
            cluster.add_server(Role::Meta);
        }
        cluster.world.run_for(40_000);
        let [victim, other] = users(cluster);
        story(cluster, &victim, &other);
    });
}

/// A file in the root, and so on the root's shard.
pub async fn open(client: &Client, path: &str) -> Rc<File> {
    let flags = OpenFlags::READ_WRITE.create(0o644);
    Rc::new(client.paths(&Caller::root()).open(path, flags).await.unwrap())
}

pub async fn take_flock(client: &Client) -> Result<Rc<File>, Errno> {
    let file = open(client, "/locked").await;
    file.lock(FLOCK, pending()).await.map(|()| file)
}

/// A majority of some shard, but not of the root's.
pub fn majority_of_another_shard(cluster: &mut Cluster, user: &User) -> (ShardId, Vec<Host>) {
    let shards = user.run(cluster, async |client| client.map().shards.clone());
    let home = &shards[usize::from(FileId::ROOT.shard().0)];
    let mut majorities = (0..).map(ShardId).zip(shards.iter().map(|members| &members[..2]));
    let (shard, two) = majorities
        .find(|(_, two)| !two.iter().all(|server| home.contains(server)))
        .expect("the story needs another seed");
    (shard, two.iter().map(|server| Host(server.0 as usize)).collect())
}

#[test]
fn a_holder_changes_nothing_after_its_eviction_on_a_shard_that_has_not_heard_of_it() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let (shard, mut island) = majority_of_another_shard(cluster, other);
        let guarded = victim.run(cluster, async move |client| {
            open(client, &format!("{}/guarded", directory_on(client, shard).await)).await
        });
        island.push(victim.host);
        let mut mainland = cluster.hosts_of(None);
        mainland.retain(|host| !island.contains(host));
        cluster.part(&island, &mainland);
        let mut successor = other.begin(take_flock);
        assert!(
            cluster.world.run_until(60_000, || successor.try_recv().is_ok_and(|it| it.is_ok()))
        );

        let mut saved =
            victim.begin(async move |_| guarded.write(0, b"late").await.and(guarded.sync().await));
        cluster.world.run_for(30_000);
        cluster.reunite(&island, &mainland);
        cluster.world.run_for(15_000);
        assert_eq!(saved.try_recv(), Ok(Err(Errno::Io)));
    });
}

#[test]
fn a_leaderless_shard_does_not_delay_an_eviction_on_the_others() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let (_, servers) = majority_of_another_shard(cluster, other);
        servers.into_iter().for_each(|host| cluster.kill(host));
        cluster.world.set_paused(victim.host, true);

        let mut successor = other.begin(take_flock);
        assert!(
            cluster.world.run_until(40_000, || successor.try_recv().is_ok_and(|it| it.is_ok()))
        );
    });
}

/// Has `writer` make a file, which `holder` opens and does not use.
fn hold_open(cluster: &mut Cluster, holder: &User, writer: &User) -> Rc<File> {
    writer.run(cluster, async |client| {
        let file = open(client, "/held").await;
        file.write(0, &BYTES).await.and(file.sync().await).unwrap();
    });
    holder.run(cluster, async |client| open(client, "/held").await)
}

async fn unlink(client: &Client) {
    client.paths(&Caller::root()).unlink("/held").await.unwrap();
}

fn is_readable(cluster: &mut Cluster, holder: &User, file: Rc<File>) -> bool {
    let read = holder.run(cluster, async move |_| file.read(0, BYTES.len()).await);
    read.is_ok_and(|bytes| bytes == BYTES[..])
}

pub fn session(cluster: &mut Cluster, user: &User) -> SessionId {
    user.run(cluster, async |client| client.session().id())
}

pub fn pause(cluster: &mut Cluster, user: &User, span: Millis) {
    cluster.world.set_paused(user.host, true);
    cluster.world.run_for(span);
    cluster.world.set_paused(user.host, false);
}

#[test]
fn a_census_spares_an_idle_handles_file_as_soon_as_its_client_has_a_new_session() {
    tell(|cluster, holder, writer| {
        let store = async |client: &Client, path| {
            let (owner, flags) = (Caller::new(1000, 1000), OpenFlags::WRITE.create(0o644));
            let file = client.paths(&owner).open(path, flags).await?;
            file.write(0, &BYTES).await.and(file.flush().await)
        };
        writer.run(cluster, async move |client| {
            let one_file = SetLimit::hard(Account::User(1000), None, Some(1));
            client.set_limit(&Caller::root(), one_file).await.unwrap();
            let for_all = SetAttr { mode: Some(0o777), ..SetAttr::default() };
            client.set_attr(&Caller::root(), FileId::ROOT, for_all).await.unwrap();
            store(client, "/held").await.unwrap();
        });
        let held = holder.run(cluster, async |client| open(client, "/held").await);
        let evicted = session(cluster, holder);
        cluster.order(Request::EndSession(evicted));
        while session(cluster, holder) == evicted {
            cluster.world.run_for(200);
            holder
                .run(cluster, async |client| client.paths(&Caller::root()).stat("/").await)
                .unwrap();
        }
        cluster.world.run_for(500);

        writer.run(cluster, unlink);
        let next = writer.run(cluster, async move |client| store(client, "/next").await);
        cluster.world.run_for(COLLECTION);
        assert!(is_readable(cluster, holder, held));
        assert_eq!(next, Err(Errno::OverQuota));
    });
}

#[test]
fn a_lock_that_was_asked_for_in_a_session_that_had_ended_is_taken_in_the_next() {
    tell(|cluster, victim, other| {
        // Its creator would ask nobody.
        other.run(cluster, async |client| drop(open(client, "/locked").await));
        let file = victim.run(cluster, async |client| open(client, "/locked").await);
        let (held, rest) = (file.clone(), cluster.hosts_of(None));
        cluster.part(&[victim.host], &rest);
        let mut locked = victim.begin(async move |_| held.try_lock(FLOCK).await);
        cluster.world.run_for(40_000);
        cluster.reunite(&[victim.host], &rest);
        cluster.world.run_for(15_000);
        assert_eq!(locked.try_recv(), Ok(Ok(())));
        let rival = async |client: &Client| open(client, "/locked").await.try_lock(FLOCK).await;
        assert_eq!(other.run(cluster, rival), Err(Errno::WouldBlock));
    });
}

#[test]
fn a_client_that_wakes_evicted_begins_no_change_in_its_old_session() {
    for truncates in [false, true] {
        tell(|cluster, victim, _| {
            let file = victim.run(cluster, async |client| {
                let file = open(client, "/log").await;
                file.write(0, b"old").await.and(file.sync().await).unwrap();
                file
            });
            pause(cluster, victim, 40_000);
            let saved = victim.run(cluster, async move |client| {
                let cut = SetAttr { size: Some(1), ..SetAttr::default() };
                let change = async {
                    match truncates {
                        true => file.set_attr(cut).await.map(drop),
                        false => file.write(0, b"new").await,
                    }
                };
                client.change_if(async || Ok(()), change).await.and(file.sync().await)
            });
            assert_eq!(saved, Ok(()));
        });
    }
}

#[test]
fn a_client_that_is_cut_off_holds_its_writes_back_only_once_and_only_after_a_pause() {
    for (paused, limit) in [(0, 100), (25_000, 15_100)] {
        tell(|cluster, victim, _| {
            let file = victim.run(cluster, async |client| open(client, "/log").await);
            cluster.part(&[victim.host], &cluster.hosts_of(None));
            cluster.world.run_for(25_000);
            pause(cluster, victim, paused);
            let mut written = victim.begin(async move |client| {
                for offset in 0..10 {
                    client.change_if(async || Ok(()), file.write(offset, b"!")).await.unwrap();
                }
            });
            assert!(cluster.world.run_until(limit, || written.try_recv().is_ok()));
        });
    }
}

#[test]
fn an_idle_open_file_outlives_an_unlink_that_follows_an_eviction() {
    tell(|cluster, victim, other| {
        let (file, first) = (hold_open(cluster, victim, other), session(cluster, victim));
        pause(cluster, victim, 40_000);
        cluster.world.run_for(5000);
        other.run(cluster, unlink);
        cluster.world.run_for(COLLECTION);
        assert!(is_readable(cluster, victim, file));
        assert_ne!(session(cluster, victim), first);
    });
}

#[test]
fn an_unlinked_file_is_kept_for_a_client_that_only_the_managers_hear_until_it_is_evicted() {
    for (cut, is_evicted) in [(52_000, false), (120_000, true)] {
        tell(|cluster, victim, other| {
            let (file, first) = (hold_open(cluster, victim, other), session(cluster, victim));
            other.run(cluster, unlink);
            let servers = cluster.hosts_of(Some(Role::Meta));
            cluster.part(&[victim.host], &servers);
            cluster.world.run_for(cut);
            cluster.reunite(&[victim.host], &servers);
            cluster.world.run_for(COLLECTION);
            assert_eq!(session(cluster, victim) != first, is_evicted);
            assert_eq!(is_readable(cluster, victim, file), !is_evicted);
        });
    }
}

#[test]
fn an_unlinked_file_is_kept_for_a_silent_client_while_no_manager_is_there_to_evict_it() {
    tell(|cluster, victim, other| {
        let file = hold_open(cluster, victim, other);
        other.run(cluster, unlink);
        kill_managers(cluster);
        pause(cluster, victim, COLLECTION);
        cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
        cluster.world.run_for(COLLECTION);
        assert!(is_readable(cluster, victim, file));
    });
}

#[test]
fn an_unlinked_file_is_kept_for_a_silent_client_whose_last_heartbeat_reaches_the_managers_late() {
    tell(|cluster, victim, other| {
        let (file, first) = (hold_open(cluster, victim, other), session(cluster, victim));
        other.run(cluster, unlink);
        kill_managers(cluster);
        cluster.world.run_for(6000);
        cluster.world.set_paused(victim.host, true);
        cluster.world.run_for(26_000);
        cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
        cluster.world.run_for(29_000);
        cluster.world.set_paused(victim.host, false);
        cluster.world.run_for(COLLECTION);
        assert_eq!(session(cluster, victim), first);
        assert!(is_readable(cluster, victim, file));
    });
}

#[test]
fn a_client_that_reaches_only_the_managers_loses_its_locks() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        cluster.part(&[victim.host], &cluster.hosts_of(Some(Role::Meta)));
        let mut successor = other.begin(take_flock);
        let mut is_freed = || successor.try_recv().is_ok_and(|it| it.is_ok());
        assert!(!cluster.world.run_until(50_000, &mut is_freed));
        assert!(cluster.world.run_until(15_000, is_freed));
    });
}

#[test]
fn the_managers_renew_no_lease_past_the_eviction_of_a_client_that_reaches_only_them() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let session = victim.run(cluster, async |client| client.session());
        cluster.part(&[victim.host], &cluster.hosts_of(Some(Role::Meta)));
        let mut successor = other.begin(take_flock);
        let is_freed = || successor.try_recv().is_ok_and(|it| it.is_ok());
        assert!(cluster.world.run_until(65_000, is_freed));
        assert!(!victim.run(cluster, async move |_| session.has_lease()));
    });
}

#[test]
fn evictions_that_come_on_time_hold_no_space_back() {
    tell(|cluster, _, other| {
        let stored = |cluster: &Cluster| -> u64 {
            cluster.servers.values().map(|server| server.drive.fragment_bytes()).sum()
        };
        other.run(cluster, async |client| {
            let file = open(client, "/gone").await;
            file.write(0, &BYTES).await.and(file.sync().await).unwrap();
            client.paths(&Caller::root()).unlink("/gone").await.unwrap();
        });
        let (before, host) = (stored(cluster), cluster.world.add_host("dying".into()));
        for _ in 0..COLLECTION / 1100 {
            let dying = User::start(cluster, host);
            session(cluster, &dying);
            cluster.kill(host);
            cluster.world.run_for(1100);
        }
        assert!(stored(cluster) + BYTES.len() as u64 <= before);
    });
}

/// While a session is unheard, no shard reclaims any space.
#[test]
fn a_client_that_reaches_only_the_managers_gets_no_second_session() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        cluster.part(&[victim.host], &cluster.hosts_of(Some(Role::Meta)));
        let _trying = victim.begin(async |client| {
            while client.paths(&Caller::root()).unlink("/locked").await.is_err() {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
        });
        cluster.world.run_for(65_000);
        for _ in 0..30 {
            let status = other.run(cluster, async |it| it.session().managers().status().await);
            assert_eq!(status.unwrap().sessions, 1);
            cluster.world.run_for(5000);
        }
    });
}

/// Restarts these servers all at once, every `period`, until `is_done` or for `limit`.
fn restart_until(
    cluster: &mut Cluster,
    servers: &[Host],
    (period, limit): (Millis, Millis),
    mut is_done: impl FnMut() -> bool,
) -> bool {
    (0..limit / period).any(|_| {
        restart(cluster, servers);
        cluster.world.run_until(period, &mut is_done)
    })
}

#[test]
fn a_silence_outlasts_the_managers_elections_and_they_cost_a_live_client_nothing() {
    tell(|cluster, victim, other| {
        let _held = victim.run(cluster, take_flock).unwrap();
        let (first, began) = (session(cluster, other), cluster.world.now());
        cluster.world.set_paused(victim.host, true);
        let mut successor = other.begin(take_flock);
        let is_freed = || successor.try_recv().is_ok_and(|it| it.is_ok());
        let managers = cluster.hosts_of(Some(Role::Manager));
        assert!(restart_until(cluster, &managers, (12_000, 60_000), is_freed));
        assert!(cluster.world.now() - began >= 30_000);
        restart_until(cluster, &managers, (9_000, 180_000), || false);
        assert_eq!(session(cluster, other), first);
    });
}

/// The victim leaves a write unflushed and stops, and the other client appends to that file.
/// That client's first sync must give `told`.
pub fn append_behind(
    cluster: &mut Cluster,
    victim: &User,
    other: &User,
    told: Result<(), Errno>,
) -> (Rc<File>, impl FnMut() -> bool + use<>) {
    let unflushed = victim.run(cluster, async |client| {
        let file = open(client, "/log").await;
        file.append(b"victim").await.map(|_| file).unwrap()
    });
    cluster.world.set_paused(victim.host, true);
    let mut appended = other.begin(async |client| {
        let file = open(client, "/log").await;
        [file.append(b"other").await.map(drop), file.sync().await, file.sync().await]
    });
    (unflushed, move || appended.try_recv() == Ok([Ok(()), told, Ok(())]))
}

#[test]
fn a_shard_evicts_a_silent_writer_through_its_own_elections_while_the_managers_are_away() {
    tell(|cluster, victim, other| {
        let (unflushed, is_appended) = append_behind(cluster, victim, other, Err(Errno::Io));
        let began = cluster.world.now();
        kill_managers(cluster);
        let servers = cluster.hosts_of(Some(Role::Meta));
        assert!(restart_until(cluster, &servers, (15_000, 60_000), is_appended));
        assert!(cluster.world.now() - began >= 30_000);

        cluster.world.set_paused(victim.host, false);
        assert_eq!(victim.run(cluster, async move |_| unflushed.sync().await), Err(Errno::Io));
        let log = other.run(cluster, async |client| open(client, "/log").await.read(0, 99).await);
        assert_eq!(log.unwrap(), &b"other"[..]);
    });
}

#[test]
fn a_shard_holds_no_silence_against_a_writer_that_has_spoken_since() {
    tell(|cluster, victim, other| {
        kill_managers(cluster);
        for _ in 0..3 {
            let (unflushed, is_appended) = append_behind(cluster, victim, other, Ok(()));
            cluster.world.run_for(25_000);
            cluster.world.set_paused(victim.host, false);
            assert!(cluster.world.run_until(5000, is_appended));
            assert_eq!(victim.run(cluster, async move |_| unflushed.sync().await), Ok(()));
            restart_until(cluster, &cluster.hosts_of(Some(Role::Meta)), (9000, 9000), || false);
        }
    });
}

/// Some directory in the root whose home is `shard`.
pub async fn directory_on(client: &Client, shard: ShardId) -> String {
    for path in (0..).map(|number| format!("/{number}")) {
        if client.paths(&Caller::root()).mkdir(&path, 0o755).await.unwrap().file.shard() == shard {
            return path;
        }
    }
    unreachable!()
}

#[test]
fn a_change_that_a_holder_had_begun_does_not_land_after_its_successor_has_looked() {
    for leaves_shard in [false, true] {
        let [first, last] = looks_around_a_late_rename(leaves_shard, true);
        assert_eq!(first, last, "leaves its shard: {leaves_shard}");
    }
}

#[test]
fn a_change_that_a_holder_had_begun_does_not_land_after_a_third_client_has_looked() {
    for leaves_shard in [false, true] {
        let [first, last] = looks_around_a_late_rename(leaves_shard, false);
        assert_eq!(first, last, "leaves its shard: {leaves_shard}");
    }
}

#[test]
fn a_holder_goes_on_changing_any_shard_while_the_managers_are_away() {
    tell(|cluster, holder, _| {
        let _held = holder.run(cluster, take_flock).unwrap();
        let (shard, _) = majority_of_another_shard(cluster, holder);
        let dir = holder.run(cluster, async move |client| directory_on(client, shard).await);
        kill_managers(cluster);
        for round in 0..10 {
            cluster.world.run_for(4000);
            let path = format!("{dir}/{round}");
            let mut moved = holder.begin(async move |client| {
                let file = open(client, &path).await;
                file.try_lock(FLOCK).await.and(file.write(0, b"x").await).and(file.sync().await)?;
                client.paths(&Caller::root()).rename(path, "/moved", RenameMode::Replace).await
            });
            assert!(cluster.world.run_until(5000, || moved.try_recv() == Ok(Ok(()))), "{round}");
        }
    });
}

#[test]
fn a_lock_call_outlasts_its_shards_absence_while_the_managers_are_away() {
    tell(|cluster, user, _| {
        let (shard, down) = majority_of_another_shard(cluster, user);
        let file = user.run(cluster, async move |client| {
            open(client, &format!("{}/locked", directory_on(client, shard).await)).await
        });
        kill_managers(cluster);
        cluster.world.run_for(4000);
        user.run(cluster, async |client| drop(open(client, "/challenged").await));
        down.iter().for_each(|host| cluster.kill(*host));
        let mut locked = user.begin(async move |_| file.try_lock(FLOCK).await);
        cluster.world.run_for(140_000);
        down.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(20_000);
        assert_eq!(locked.try_recv(), Ok(Ok(())));
    });
}

/// The victim's rename is begun under its lease, while the shard that must take it is down. That shard
/// comes back when no manager is left to tell it of the eviction, and the victim still reaches it.
/// Returns whether the new name is there at the first look after the lock has passed on, and in the end.
fn looks_around_a_late_rename(leaves_shard: bool, by_successor: bool) -> [bool; 2] {
    let seen = Cell::new([false; 2]);
    tell(|cluster, victim, other| {
        let third = (!by_successor).then(|| {
            let host = cluster.world.add_host("third".into());
            User::start(cluster, host)
        });
        let looker = third.as_ref().unwrap_or(other);
        third.iter().for_each(|third| _ = session(cluster, third));
        let _held = victim.run(cluster, take_flock).unwrap();
        let (shard, down) = majority_of_another_shard(cluster, other);
        let (from, to) = victim.run(cluster, async move |client| {
            let dir = directory_on(client, shard).await;
            let from = format!("{dir}/from");
            open(client, &from).await.sync().await.unwrap();
            (from, if leaves_shard { "/to".into() } else { format!("{dir}/to") })
        });
        down.iter().for_each(|host| cluster.kill(*host));
        let (watched, name) = (to.clone(), to.clone());
        let _renamed = victim.begin(async move |client| {
            client.paths(&Caller::root()).rename(from, to, RenameMode::Replace).await
        });
        cluster.world.run_for(3000);
        let servers = cluster.hosts_of(None);
        cluster.part(&[victim.host], &servers);
        let mut successor = other.begin(take_flock);
        cluster.world.run_for(45_000);
        let _held = successor.try_recv().unwrap().unwrap();

        servers.iter().for_each(|host| cluster.kill(*host));
        cluster.hosts_of(Some(Role::Meta)).into_iter().for_each(|host| cluster.start(host));
        let exists =
            async |client: &Client, path| client.paths(&Caller::root()).stat(path).await.is_ok();
        let mut first = looker.begin(async move |client| exists(client, watched).await);
        cluster.world.run_for(10_000);
        cluster.reunite(&[victim.host], &down);
        cluster.world.run_for(40_000);
        servers.iter().for_each(|host| cluster.start(*host));
        cluster.world.run_for(15_000);
        let last = other.run(cluster, async move |client| exists(client, name).await);
        seen.set([first.try_recv().unwrap(), last]);
    });
    seen.get()
}
