//! Clients that decide their own file locks, and the faults that come while they do.

mod creators;

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, File, Manner, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::manager::Request;
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query, SetAttr};
use shoal_proto::{Caller, Errno, FileId, marks};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::eviction::{FLOCK, open, session, tell};
use crate::user::{User, tell_of};
use crate::world::Millis;

const SHARED: FileLock = FileLock { mode: LockMode::Shared, ..FLOCK };
const UNLOCK: FileLock = FileLock { mode: LockMode::Unlocked, ..FLOCK };

fn byte(at: u64) -> FileLock {
    FileLock { family: LockFamily::Fcntl, first: at, last: at, ..FLOCK }
}

/// How many requests of these kinds the root's shard has had.
fn requests<const N: usize>(
    cluster: &mut Cluster,
    user: &User,
    verbs: [&'static str; N],
) -> [u64; N] {
    user.run(cluster, async move |client| {
        let report = client.query(FileId::ROOT.shard(), &Caller::root(), Query::Report).await;
        let Ok(Answer::Report(report)) = report else { panic!("{report:?}") };
        verbs.map(|verb| report.requests.get(verb).copied().unwrap_or(0))
    })
}

fn try_lock(cluster: &mut Cluster, user: &User, lock: FileLock) -> Result<(), Errno> {
    user.run(cluster, async move |client| {
        let file = client.paths(&Caller::root()).open("/file", OpenFlags::READ).await?;
        file.try_lock(lock).await.and(file.close().await)
    })
}

#[track_caller]
fn assert_prompt(cluster: &mut Cluster, user: &User, lock: FileLock, outcome: Result<(), Errno>) {
    let began = cluster.world.now();
    assert_eq!(try_lock(cluster, user, lock), outcome);
    assert!(cluster.world.now() - began < 5000, "it has waited for an eviction");
}

/// Not as the file's creator.
fn hold(cluster: &mut Cluster, user: &User, lock: FileLock) -> Rc<File> {
    user.run(cluster, async move |client| {
        let (root, flags) = (Caller::root(), OpenFlags::WRITE.create(0o644));
        client.paths(&root).open("/file", flags).await.unwrap().close().await.unwrap();
        let file = open(client, "/file").await;
        file.try_lock(lock).await.and(Ok(file)).unwrap()
    })
}

#[test]
fn making_or_emptying_a_file_brings_its_write_lock_and_only_emptying_leaves_a_flock_a_request() {
    tell(|cluster, writer, reader| {
        for round in 0..3u8 {
            writer.run(cluster, async move |client| {
                let flags = OpenFlags { truncate: true, ..OpenFlags::READ_WRITE.create(0o644) };
                let file = client.paths(&Caller::root()).open("/file", flags).await.unwrap();
                file.try_lock(FLOCK).await.and(file.write(0, &[round]).await).unwrap();
                file.close().await.unwrap();
            });
        }
        let verbs = ["create", "open", "setattr", "write", "lock", "commit"];
        assert_eq!(requests(cluster, reader, verbs), [1, 2, 2, 0, 2, 3]);
        // The commit has returned the delegation, so nobody needs the writer.
        cluster.world.set_paused(writer.host, true);
        assert_prompt(cluster, reader, FLOCK, Ok(()));
    });
}

#[test]
fn a_lone_writer_asks_the_shard_only_for_the_first_two_of_its_flocks() {
    tell(|cluster, writer, reader| {
        reader.run(cluster, async |client| drop(open(client, "/file").await));
        cluster.world.run_for(15_000);
        writer.run(cluster, async |client| {
            let file = open(client, "/file").await;
            for round in 0..20 {
                file.try_lock(FLOCK).await.and(file.write(0, &[round]).await).unwrap();
                file.try_lock(FileLock { mode: LockMode::Unlocked, ..FLOCK }).await.unwrap();
            }
        });
        assert_eq!(requests(cluster, reader, ["write", "lock", "commit"]), [1, 4, 20]);
    });
}

#[test]
fn a_crowd_of_flocks_that_come_together_leaves_no_more_under_a_delegation_than_can_be_returned() {
    tell(|cluster, readers, writer| {
        let file = hold(cluster, readers, SHARED);
        // The shard's promise lapses, so all of the crowd wait for a new one.
        cluster.world.run_for(15_000);
        let set_all = |cluster: &mut Cluster, lock: FileLock| {
            let file = file.clone();
            let outcomes = readers.run(cluster, async move |_| {
                let owners = (0..PAGE_ITEMS as u64 + 100).map(|it| SHARED.owner + it);
                join_all(owners.map(|owner| file.try_lock(FileLock { owner, ..lock }))).await
            });
            assert_eq!(outcomes.into_iter().find(Result::is_err), None);
        };
        set_all(cluster, SHARED);
        assert_prompt(cluster, writer, FLOCK, Err(Errno::WouldBlock));
        set_all(cluster, UNLOCK);
        assert_prompt(cluster, writer, FLOCK, Ok(()));
    });
}

#[test]
fn what_is_written_after_a_truncation_shows_to_others_whichever_server_fails() {
    tell(|cluster, writer, reader| {
        writer.run(cluster, async |client| drop(open(client, "/file").await));
        for (server, len) in cluster.hosts_of(Some(Role::Meta)).into_iter().zip(1..) {
            cluster.world.run_for(15_000);
            let file = writer.run(cluster, async move |client| {
                let flags = OpenFlags { truncate: true, ..OpenFlags::WRITE };
                let file = client.paths(&Caller::root()).open("/file", flags).await.unwrap();
                file.write(0, &vec![7; len]).await.and(Ok(file)).unwrap()
            });
            cluster.kill(server);
            let seen =
                reader.run(cluster, async |it| it.paths(&Caller::root()).stat("/file").await);
            assert_eq!(seen.unwrap().size, len as u64);
            writer.run(cluster, async |_| file.close().await.unwrap());
            cluster.start(server);
        }
    });
}

#[test]
fn a_creator_that_empties_its_file_announces_its_writes_to_a_mapper_that_has_come_since() {
    tell(|cluster, writer, mapper| {
        let file = writer.run(cluster, async |client| {
            let file = open(client, "/file").await;
            file.write(0, b"old").await.and(file.flush().await).and(Ok(file)).unwrap()
        });
        let id = file.id();
        let _hold = mapper.run(cluster, async move |it| it.hold_mapping(id, 0).await.unwrap());
        cluster.world.run_for(3000);
        let mut announced = writer.begin(async move |_| {
            let empty = SetAttr { size: Some(0), ..SetAttr::default() };
            file.set_attr_as(&file.caller(), empty).await.unwrap();
            file.write_as(Manner::Plain, Some(0), b"new").await.and(file.save().await).unwrap();
            file.announce().await
        });
        cluster.world.run_for(3000);
        assert_eq!(requests(cluster, mapper, ["write", "commit"]), [0, 2]);
        assert!(announced.try_recv().is_err(), "the mapper has acknowledged nothing");
    });
}

#[test]
fn a_truncation_that_cuts_nothing_off_goes_with_the_commit_before_it() {
    tell(|cluster, writer, reader| {
        for (size, setattrs) in [(3, 0), (5, 0), (2, 1)] {
            let _open = writer.run(cluster, async move |client| {
                let file = open(client, &format!("/{size}")).await;
                file.write(0, b"abc").await.unwrap();
                let set = SetAttr { size: Some(size), ..SetAttr::default() };
                assert_eq!(file.set_attr(set).await.unwrap().size, size);
                file
            });
            cluster.world.set_paused(writer.host, true);
            let read = async move |client: &Client| {
                open(client, &format!("/{size}")).await.read(0, 9).await
            };
            assert_eq!(reader.run(cluster, read).unwrap(), b"abc\0\0"[..size as usize]);
            assert_eq!(requests(cluster, reader, ["setattr"]), [setattrs]);
            cluster.world.set_paused(writer.host, false);
        }
    });
}

#[test]
fn a_nodes_ranks_share_one_request_for_their_locks_on_a_common_input() {
    tell(|cluster, first, second| {
        first.run(cluster, async |client| drop(open(client, "/file").await));
        cluster.world.run_for(1000);
        let lock_all = async |client: &Client| {
            let rank = async |owner| {
                let file =
                    client.paths(&Caller::root()).open("/file", OpenFlags::READ).await.unwrap();
                file.try_lock(FileLock { owner, ..SHARED }).await.and(Ok(file)).unwrap()
            };
            join_all((10..31).map(rank)).await
        };
        let _held = [first, second].map(|node| node.run(cluster, lock_all));
        cluster.world.run_for(10_000);
        assert_eq!(requests(cluster, first, ["lock"]), [2]);
        // A silent sharer keeps out no other.
        cluster.world.set_paused(first.host, true);
        assert_eq!(try_lock(cluster, second, SHARED), Ok(()));
    });
}

#[test]
fn locks_under_a_delegation_exclude_others_exactly_whichever_server_fails() {
    tell(|cluster, holder, rival| {
        for (server, at) in cluster.hosts_of(Some(Role::Meta)).into_iter().zip(0..) {
            let file = holder.run(cluster, async move |client| {
                let _unless_first = client.paths(&Caller::root()).unlink("/file").await;
                let file = open(client, "/file").await;
                file.try_lock(FLOCK).await.and(file.try_lock(byte(at)).await).and(Ok(file)).unwrap()
            });
            cluster.kill(server);
            assert_eq!(try_lock(cluster, rival, byte(at + 1)), Ok(()));
            assert_eq!(try_lock(cluster, rival, byte(at)), Err(Errno::WouldBlock));
            assert_eq!(try_lock(cluster, rival, SHARED), Err(Errno::WouldBlock));
            holder.run(cluster, async move |_| file.try_lock(UNLOCK).await.unwrap());
            assert_eq!(try_lock(cluster, rival, FLOCK), Ok(()));
            cluster.start(server);
            cluster.world.run_for(15_000);
        }
    });
}

#[test]
fn a_silent_client_counts_as_holding_only_what_it_let_go_in_its_last_second() {
    for (idle, outcome) in [(100, Err(Errno::WouldBlock)), (1500, Ok(()))] {
        tell(|cluster, holder, rival| {
            let file = hold(cluster, holder, FLOCK);
            let _open =
                holder.run(cluster, async move |_| file.try_lock(UNLOCK).await.and(Ok(file)));
            cluster.world.run_for(idle);
            cluster.world.set_paused(holder.host, true);
            let began = cluster.world.now();
            assert_eq!(try_lock(cluster, rival, FLOCK), outcome);
            assert!(cluster.world.now() - began < 2500);
            cluster.world.run_for(40_000);
            assert_eq!(try_lock(cluster, rival, FLOCK), Ok(()));
        });
    }
}

#[test]
fn a_silent_client_keeps_nobody_from_locking_a_file_that_it_has_only_emptied_or_made_to_write() {
    for exists in [false, true] {
        tell(|cluster, writer, rival| {
            if exists {
                rival.run(cluster, async |client| drop(open(client, "/file").await));
            }
            let _open = writer.run(cluster, async move |client| {
                let flags = OpenFlags { truncate: true, ..OpenFlags::READ_WRITE.create(0o644) };
                let first = client.paths(&Caller::root()).open("/first", flags).await.unwrap();
                first.try_lock(FLOCK).await.and(first.close().await).unwrap();
                let flags = if exists { flags } else { OpenFlags::WRITE.create(0o644) };
                client.paths(&Caller::root()).open("/file", flags).await.unwrap()
            });
            cluster.world.set_paused(writer.host, true);
            assert_prompt(cluster, rival, FLOCK, Ok(()));
        });
    }
}

#[test]
fn a_silent_client_keeps_nobody_from_a_range_or_a_mode_that_it_does_not_hold() {
    for (first, then, wanted) in [(byte(0), byte(1), byte(2)), (FLOCK, SHARED, SHARED)] {
        tell(|cluster, holder, rival| {
            let file = hold(cluster, holder, first);
            let _open = holder
                .run(cluster, async move |_| file.try_lock(then).await.and(Ok(file)))
                .unwrap();
            cluster.world.set_paused(holder.host, true);
            assert_eq!(try_lock(cluster, rival, wanted), Ok(()));
            assert_eq!(try_lock(cluster, rival, first), Err(Errno::WouldBlock));
        });
    }
}

#[test]
fn a_return_that_was_lost_is_asked_for_before_anybody_needs_it() {
    tell(|cluster, holder, rival| {
        let (file, rest) = (hold(cluster, holder, FLOCK), cluster.hosts_of(Some(Role::Meta)));
        cluster.part(&[holder.host], &rest);
        holder.run(cluster, async move |_| drop(file));
        cluster.world.run_for(5000);
        cluster.reunite(&[holder.host], &rest);
        cluster.world.run_for(65_000);
        cluster.world.set_paused(holder.host, true);
        assert_eq!(try_lock(cluster, rival, FLOCK), Ok(()));
    });
}

#[test]
fn a_closed_lock_is_free_though_its_return_was_lost_and_its_client_is_silent() {
    tell(|cluster, holder, rival| {
        let (file, servers) = (hold(cluster, holder, FLOCK), cluster.hosts_of(Some(Role::Meta)));
        servers.iter().for_each(|it| cluster.world.set_paused(*it, true));
        holder.run(cluster, async move |_| drop(file));
        cluster.world.run_for(2000);
        cluster.world.set_paused(holder.host, true);
        servers.iter().for_each(|it| cluster.kill(*it));
        servers.iter().for_each(|it| cluster.start(*it));
        shoal_testkit::known_bug::always("silent-delegate-holds-free-locks", || {
            try_lock(cluster, rival, FLOCK)
                .inspect_err(|it| assert_eq!(*it, Errno::WouldBlock))
                .map_err(|it| it.to_string())
        });
    });
}

#[test]
fn a_return_is_repeated_whichever_server_fails_as_it_is_sent() {
    for is_closed in [true, false] {
        tell(|cluster, holder, rival| {
            for server in cluster.hosts_of(Some(Role::Meta)) {
                cluster.world.run_for(15_000);
                let file = hold(cluster, holder, FLOCK);
                cluster.world.set_paused(server, true);
                let _open = holder.run(cluster, async move |_| {
                    file.try_lock(UNLOCK).await.unwrap();
                    (!is_closed).then_some(file)
                });
                cluster.world.run_for(10_000);
                cluster.world.set_paused(holder.host, true);
                assert_eq!(try_lock(cluster, rival, FLOCK), Ok(()));
                [server, holder.host]
                    .into_iter()
                    .for_each(|it| cluster.world.set_paused(it, false));
            }
        });
    }
}

#[test]
fn a_delegate_excludes_others_through_a_failover_and_in_silence_only_from_its_own_family() {
    let whole = FileLock { family: LockFamily::Fcntl, ..FLOCK };
    for (held, other) in [(FLOCK, whole), (whole, FLOCK)] {
        tell(|cluster, holder, rival| {
            for server in cluster.hosts_of(Some(Role::Meta)) {
                cluster.world.run_for(15_000);
                let file = hold(cluster, holder, held);
                cluster.world.set_paused(holder.host, true);
                assert_eq!(try_lock(cluster, rival, other), Ok(()));
                assert_eq!(try_lock(cluster, rival, held), Err(Errno::WouldBlock));
                cluster.kill(server);
                cluster.world.set_paused(holder.host, false);
                assert_eq!(try_lock(cluster, rival, held), Err(Errno::WouldBlock));
                let rivals = hold(cluster, rival, other);
                assert_eq!(try_lock(cluster, holder, other), Err(Errno::WouldBlock));
                for (user, file, lock) in [(holder, file, held), (rival, rivals, other)] {
                    let unlock = FileLock { mode: LockMode::Unlocked, ..lock };
                    user.run(cluster, async move |_| file.try_lock(unlock).await.unwrap());
                }
                cluster.start(server);
            }
        });
    }
}

#[test]
fn a_client_that_is_evicted_unawares_grants_no_lock_beside_its_successors() {
    tell(|cluster, victim, rival| {
        let (old, file) = (session(cluster, victim), hold(cluster, victim, FLOCK));
        cluster.part(&[victim.host], &cluster.hosts_of(None));
        let (stopwatch, latest) = (cluster.world.stopwatch(), Rc::new(Cell::new(0)));
        let granted = latest.clone();
        let _relocking = victim.begin(async move |_| {
            while file.try_lock(UNLOCK).await.and(file.try_lock(FLOCK).await).is_ok() {
                granted.set(stopwatch());
                sleep(Duration::from_millis(50)).await;
            }
        });
        cluster.order(Request::EndSession(old));
        while try_lock(cluster, rival, FLOCK).is_err() {
            cluster.world.run_for(20);
        }
        let passed_on = cluster.world.now();
        cluster.world.run_for(10_000);
        assert!((1..passed_on).contains(&latest.get()), "{} and {passed_on}", latest.get());
    });
}

#[test]
fn a_stat_brings_the_open_that_follows_it_and_only_that_open_moves_the_access_time() {
    tell(|cluster, writer, reader| {
        let path = |nth| format!("/{nth}");
        writer.run(cluster, async move |client| {
            for nth in 0..10 {
                let file = open(client, &path(nth)).await;
                file.write(0, b"x").await.and(file.flush().await).unwrap();
            }
        });
        cluster.world.run_for(2000);
        let stat = async move |client: &Client, nth| {
            client.paths(&Caller::root()).stat(path(nth)).await.unwrap()
        };
        let [opens] = requests(cluster, reader, ["open"]);
        reader.run(cluster, async move |client| {
            for nth in 0..9 {
                let before = stat(client, nth).await;
                let file =
                    client.paths(&Caller::root()).open(path(nth), OpenFlags::READ).await.unwrap();
                assert_eq!(file.read(0, 9).await.unwrap(), b"x"[..]);
                assert_ne!(stat(client, nth).await.accessed, before.accessed);
            }
            stat(client, 9).await;
        });
        assert_eq!(requests(cluster, reader, ["open"]), [opens + 1]);
        cluster.world.run_for(2000);
        for nth in 0..10 {
            let attr = writer.run(cluster, async move |client| stat(client, nth).await);
            assert_eq!(attr.accessed > attr.modified, nth < 9, "{nth}");
        }
    });
}

#[test]
fn an_open_to_write_serves_the_next_from_the_cache_until_the_file_is_run_whichever_server_fails() {
    tell(|cluster, builder, runner| {
        let reopen = async |client: &Client| {
            client.paths(&Caller::root()).open("/file", OpenFlags::WRITE).await.map(|it| it.id())
        };
        runner.run(cluster, async |client| drop(open(client, "/file").await));
        for server in cluster.hosts_of(Some(Role::Meta)) {
            cluster.world.run_for(15_000);
            let [opens] = requests(cluster, builder, ["open"]);
            let program = builder.run(cluster, reopen).and(builder.run(cluster, reopen)).unwrap();
            assert_eq!(requests(cluster, builder, ["open"]), [opens + 1]);
            cluster.kill(server);
            let run = runner
                .run(cluster, async move |client| client.hold_program(program).await.unwrap());
            assert_eq!(builder.run(cluster, reopen), Err(Errno::TextBusy));
            runner.run(cluster, async |_| drop(run));
            cluster.start(server);
        }
    });
}

/// A lock whose holder was told of no loss, from its grant to the beginning of its unlock.
#[derive(Debug)]
struct Tenure {
    file: FileId,
    lock: FileLock,
    span: Range<Millis>,
}

#[derive(Default)]
struct Record {
    tenures: Vec<Tenure>,
    /// What the counter in the first file was raised to, in the order in which that was acknowledged.
    steps: Vec<u64>,
    is_over: bool,
}

/// Opens one of three files in some way, and locks it a few times. The first file is a counter.
async fn visit(
    client: &Client,
    owner: u64,
    random: &mut fastrand::Rng,
    (record, now): (&RefCell<Record>, &impl Fn() -> Millis),
) -> Result<(), Errno> {
    let (root, nth) = (Caller::root(), random.u8(..3));
    let (paths, path) = (client.paths(&root), format!("/{nth}"));
    if nth == 2 && random.bool() {
        paths
            .unlink(&path)
            .await
            .or_else(|it| if it == Errno::NotFound { Ok(()) } else { Err(it) })?;
    }
    let flags =
        OpenFlags { truncate: nth > 0 && random.bool(), ..OpenFlags::READ_WRITE.create(0o644) };
    let file = paths.open(&path, flags).await?;
    for _ in 0..random.u8(1..6) {
        let mode = if random.bool() { LockMode::Shared } else { LockMode::Exclusive };
        let range = if random.bool() { FLOCK } else { byte(random.u64(..3)) };
        let lock = FileLock { mode, owner, pid: 0, ..range };
        let locked = match random.bool() {
            true => file.try_lock(lock).await,
            false => file.lock(lock, sleep(Duration::from_secs(2))).await,
        };
        if matches!(locked, Err(Errno::WouldBlock | Errno::Interrupted)) {
            continue;
        }
        let (from, mut step) = (locked.map(|()| now())?, None);
        if nth == 0 && (lock.family, mode) == (LockFamily::Flock, LockMode::Exclusive) {
            let next = file.read(0, 8).await?[..].try_into().map_or(0, u64::from_le_bytes) + 1;
            step = Some(file.write(0, &next.to_le_bytes()).await.and(Ok(next))?);
        } else if nth > 0 {
            file.write(owner, b"x").await?;
        }
        let longest = if random.u8(..8) == 0 { 3000 } else { 100 };
        sleep(Duration::from_millis(random.u64(..longest))).await;
        let span = from..now();
        file.try_lock(FileLock { mode: LockMode::Unlocked, ..lock })
            .await
            .and(file.save().await)?;
        record.borrow_mut().tenures.push(Tenure { file: file.id(), lock, span });
        record.borrow_mut().steps.extend(step);
    }
    if random.bool() { file.close().await } else { file.flush().await }
}

/// One fault, from its beginning to its end.
fn strike(cluster: &mut Cluster, users: &[User], ids: &[Rc<RefCell<Option<Client>>>]) {
    let (servers, nth) =
        (cluster.hosts_of(Some(Role::Meta)), cluster.world.rng.usize(..users.len()));
    let (server, client) = (servers[cluster.world.rng.usize(..servers.len())], users[nth].host);
    let span = if cluster.world.rng.u8(..6) == 0 { 40_000 } else { cluster.world.rng.u64(..5000) };
    match cluster.world.rng.u8(..5) {
        0 => {
            cluster.kill(server);
            cluster.world.run_for(span);
            cluster.start(server);
        }
        kind @ (1 | 2) => {
            let host = if kind == 1 { server } else { client };
            cluster.world.set_paused(host, true);
            cluster.world.run_for(span);
            cluster.world.set_paused(host, false);
        }
        kind => {
            let rest = cluster.hosts_of(None);
            cluster.part(&[client], &rest);
            let session = ids[nth].borrow().as_ref().map(|it| it.session().id());
            session.filter(|_| kind == 4).inspect(|it| cluster.order(Request::EndSession(*it)));
            cluster.world.run_for(span);
            cluster.reunite(&[client], &rest);
        }
    }
}

#[test]
fn locks_exclude_and_guard_a_counter_through_failovers_evictions_pauses_and_partitions() {
    let seeds = std::env::var("SHOAL_SEEDS").map_or(4, |it| it.parse().unwrap());
    let (tenures, steps) = (Cell::new(0), Cell::new(0));
    marks::take();
    tell_of(0..seeds, |cluster| {
        cluster.world.run_for(10_000);
        let record = Rc::new(RefCell::new(Record::default()));
        let users = [0, 1, 2].map(|nth| {
            let host = cluster.world.add_host(format!("locker{nth}"));
            User::start(cluster, host)
        });
        let clients = [(); 3].map(|()| Rc::new(RefCell::new(None)));
        let mut runs = Vec::from_iter(users.iter().zip(clients.clone()).map(|(user, shown)| {
            let (record, now, seed) =
                (record.clone(), cluster.world.stopwatch(), cluster.world.rng.u64(..));
            user.begin(async move |client| {
                shown.replace(Some(client.clone()));
                let program = async |owner| {
                    let random = &mut fastrand::Rng::with_seed(seed ^ owner);
                    while !record.borrow().is_over {
                        let _as_an_eviction_has_it =
                            visit(client, owner, random, (&record, &now)).await;
                        let longest = if random.u8(..3) == 0 { 20_000 } else { 200 };
                        sleep(Duration::from_millis(random.u64(..longest))).await;
                    }
                };
                join_all([1, 2].map(program)).await;
                shown.take();
            })
        }));
        for _ in 0..10 {
            let calm = cluster.world.rng.u64(..8000);
            cluster.world.run_for(calm);
            strike(cluster, &users, &clients);
        }
        record.borrow_mut().is_over = true;
        let have_ended = || {
            runs.retain_mut(|run| run.try_recv().is_err());
            runs.is_empty()
        };
        assert!(cluster.world.run_until(120_000, have_ended), "a call has not returned");

        let Record { tenures: all, steps: counted, .. } = record.take();
        for (nth, one) in all.iter().enumerate() {
            let clashes = |other: &&Tenure| {
                (one.file, one.lock.family, one.lock.first)
                    == (other.file, other.lock.family, other.lock.first)
                    && one.lock.mode.conflicts_with(other.lock.mode)
                    && one.span.start < other.span.end
                    && other.span.start < one.span.end
            };
            let clash = all[..nth].iter().find(clashes);
            assert!(clash.is_none(), "{one:?} and {clash:?}");
        }
        let distinct = std::collections::BTreeSet::from_iter(&counted);
        assert_eq!(distinct.len(), counted.len(), "a step was repeated: {counted:?}");
        users[0].run(cluster, async |client| {
            for path in ["/0", "/1", "/2"] {
                let file = open(client, path).await;
                for lock in [FLOCK, FileLock { family: LockFamily::Fcntl, ..FLOCK }] {
                    assert_eq!(
                        timeout(Duration::from_secs(5), file.lock(lock, pending())).await,
                        Ok(Ok(()))
                    );
                }
            }
        });
        tenures.set(tenures.get() + all.len());
        steps.set(steps.get() + counted.len());
    });
    assert!(tenures.get() > 400 && steps.get() > 20, "it did too little: {tenures:?}, {steps:?}");
    let reached = marks::take();
    for what in ["a delegation of file locks was recalled", "a truncation took the write lock"] {
        assert!(reached.keys().any(|mark| mark.0 == what), "{what}");
    }
}
