//! Who sees a writer's unflushed bytes, and what that may cost: whichever server or client falls silent.

mod failing_servers;
mod overtaken_stats;
mod slow_writers;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Intent, Query, SetAttr};
use shoal_proto::object::Depth;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD, READER_GRACE, WRITER_DEADLINE};
use shoal_proto::{Caller, FileId};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::panics;
use crate::patience::committed_size;
use crate::user::{User, tell_of};
use crate::world::{Host, Millis};

/// Between them they have three and four metadata servers, and clients with each way of routing.
const SEEDS: std::ops::Range<u64> = 0..6;
/// Each shard has a file for each of these: a reader asks for it so long after the fault.
const DELAYS: [Millis; 6] = [0, 400, 800, 1200, 1600, 2000];
/// Longer than anybody waits.
const FOR_GOOD: Millis = 6000;
const BYTES: &[u8] = b"unflushed";

/// Whether the client that looks at a file has it open for writing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Looker {
    Reader,
    Writer,
}

/// What a `stat` said, and how long after the fault.
#[derive(Debug)]
struct Sighting {
    size: u64,
    after: Duration,
}

async fn size_of(client: &Client, file: FileId) -> u64 {
    client.stat(&Caller::root(), file).await.unwrap().size
}

async fn create_with_bytes(client: &Client, path: String) -> File {
    let flags = OpenFlags::WRITE.create_new(0o644);
    let file = client.paths(&Caller::root()).open(path, flags).await.unwrap();
    file.write(0, BYTES).await.unwrap();
    file
}

async fn open_to_write(client: &Client, file: FileId) -> File {
    client.open(&Caller::root(), file, OpenFlags::READ_WRITE).await.unwrap()
}

/// Leaves unflushed bytes in files on every shard.
async fn write(client: &Client) -> Vec<(File, Millis)> {
    let (root, mut homes, mut files) = (Caller::root(), BTreeMap::new(), Vec::new());
    let paths = client.paths(&root);
    for dir in (0..).map(|number| format!("/{number}")) {
        homes.insert(paths.mkdir(&dir, 0o755).await.unwrap().file.shard(), dir);
        if homes.len() == client.map().shards.len() {
            break;
        }
    }
    for (dir, delay) in homes.values().flat_map(|dir| DELAYS.map(|delay| (dir, delay))) {
        files.push((create_with_bytes(client, format!("{dir}/{delay}")).await, delay));
    }
    files
}

/// A writer and a reader, once the cluster has formed.
fn users(cluster: &mut Cluster) -> [User; 2] {
    cluster.world.run_for(15_000);
    crate::user::users(cluster)
}

/// Tells `story` of a writer and a reader in each cluster.
fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_of(SEEDS, |cluster| {
        let [writer, reader] = users(cluster);
        story(cluster, &writer, &reader);
    });
}

/// They are all on one shard.
fn open_files(cluster: &mut Cluster, writer: &User, count: usize) -> (Vec<File>, Vec<FileId>) {
    let files = writer.run(cluster, async move |client| {
        join_all((0..count).map(|number| create_with_bytes(client, format!("/{number}")))).await
    });
    let ids = files.iter().map(File::id).collect();
    (files, ids)
}

#[test]
fn a_writer_that_is_asked_for_file_after_file_is_not_taken_for_silent() {
    tell(|cluster, writer, reader| {
        let (files, ids) = open_files(cluster, writer, 200);
        reader.run(cluster, async |client| {
            for file in ids {
                assert_eq!(size_of(client, file).await, BYTES.len() as u64);
            }
        });
        writer.run(cluster, async |_| drop(files));
    });
}

#[test]
fn a_reader_waits_for_a_commit_that_takes_its_shard_longer_than_a_lease() {
    tell(|cluster, writer, reader| {
        let (files, ids) = open_files(cluster, writer, 1);
        set_sync_time(cluster, 1500);
        let size = reader.run(cluster, async move |client| size_of(client, ids[0]).await);
        assert_eq!(size, BYTES.len() as u64);
        writer.run(cluster, async |_| drop(files));
    });
}

#[test]
fn a_reader_follows_several_logs_of_one_writer_at_once() {
    tell(|cluster, writer, reader| {
        let (files, ids) = open_files(cluster, writer, 8);
        let sizes = Rc::new(vec![Cell::new(BYTES.len() as u64); files.len()]);
        let written = sizes.clone();
        let mut appending = writer.begin(async move |_| {
            let append = async |(file, size): (&File, &Cell<u64>)| {
                for _ in 0..200 {
                    file.write(size.get(), b".").await.unwrap();
                    size.update(|size| size + 1);
                    sleep(Duration::from_millis(13)).await;
                }
            };
            join_all(files.iter().zip(&*sizes).map(append)).await;
        });
        reader.run(cluster, async move |client| {
            let follow = async |at: usize| {
                for _ in 0..40 {
                    sleep(Duration::from_millis(30 + 7 * at as u64)).await;
                    let least = written[at].get();
                    assert!(size_of(client, ids[at]).await >= least);
                }
            };
            join_all((0..ids.len()).map(follow)).await;
        });
        assert!(cluster.world.run_until(FOR_GOOD, || appending.try_recv().is_ok()));
    });
}

#[test]
fn a_stuck_writer_costs_under_two_seconds_though_a_forgotten_server_runs_on() {
    tell(|cluster, writer, reader| {
        let Some(&spare) = cluster.hosts_of(Some(Role::Meta)).get(3) else { return };
        for verb in [Verb::Drain, Verb::Forget] {
            cluster.operate(spare, verb);
            cluster.world.run_for(60_000);
        }
        let (files, ids) = open_files(cluster, writer, 1);
        cluster.world.set_paused(writer.host, true);
        reader.run(cluster, async move |client| {
            assert_eq!(client.map().nodes.values().filter(|it| it.role == Role::Meta).count(), 3);
            let began = Instant::now();
            size_of(client, ids[0]).await;
            assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
        });
        cluster.world.set_paused(writer.host, false);
        writer.run(cluster, async |_| drop(files));
    });
}

fn pause(cluster: &mut Cluster, hosts: &[Host], span: Millis) {
    hosts.iter().for_each(|host| cluster.world.set_paused(*host, true));
    cluster.world.run_for(span);
    hosts.iter().for_each(|host| cluster.world.set_paused(*host, false));
}

/// The writer has been stopped for `before` when the reader asks, and stays so for `after`.
#[test]
fn a_writer_that_wakes_soon_after_it_is_asked_is_seen_though_its_lease_had_lapsed() {
    for (before, after) in [(0, 1300), (1000, 1300), (2000, 0), (4000, 1300)] {
        tell(|cluster, writer, reader| {
            let (files, ids) = open_files(cluster, writer, 1);
            pause(cluster, &[writer.host], before);
            let mut size = reader.begin(async move |client| size_of(client, ids[0]).await);
            pause(cluster, &[writer.host], after);
            cluster.world.run_for(FOR_GOOD);
            assert_eq!(size.try_recv(), Ok(BYTES.len() as u64), "{before} and {after} ms");
            writer.run(cluster, async |_| drop(files));
        });
    }
}

/// How long a reader takes over these files, one after another, while their writer is stopped.
fn cost_of_stop(cluster: &mut Cluster, writer: &User, reader: &User, ids: Vec<FileId>) -> Duration {
    cluster.world.set_paused(writer.host, true);
    let cost = reader.run(cluster, async move |client| {
        let began = Instant::now();
        for file in ids {
            size_of(client, file).await;
        }
        began.elapsed()
    });
    cluster.world.set_paused(writer.host, false);
    cost
}

#[test]
fn a_stuck_writer_is_waited_for_once_and_not_by_each_shard() {
    tell(|cluster, writer, reader| {
        let files = writer.run(cluster, write);
        let ids = files.iter().step_by(DELAYS.len()).map(|(file, _)| file.id()).collect();
        let cost = cost_of_stop(cluster, writer, reader, ids);
        assert!(cost < Duration::from_secs(2), "{cost:?}");
        writer.run(cluster, async |_| drop(files));
    });
}

/// If there is nothing left for the close to commit, the shard hears of it only within two seconds.
#[test]
fn nobody_waits_for_the_writer_of_a_closed_file() {
    for (is_synced, since_close) in [(false, 0), (true, 5500)] {
        tell(|cluster, writer, reader| {
            let (mut files, ids) = open_files(cluster, writer, 1);
            let file = files.remove(0);
            writer.run(cluster, async move |_| {
                if is_synced {
                    file.sync().await.unwrap();
                }
                file.close().await.unwrap();
            });
            cluster.world.run_for(since_close);
            let cost = cost_of_stop(cluster, writer, reader, ids);
            assert!(cost < Duration::from_millis(500), "{cost:?}");
        });
    }
}

#[test]
fn a_close_that_meets_another_commit_still_gives_the_lock_back() {
    tell(|cluster, writer, reader| {
        let (mut files, ids) = open_files(cluster, writer, 1);
        let file = files.remove(0);
        writer.run(cluster, async move |_| {
            let (synced, flushed) = tokio::join!(file.sync(), file.flush());
            synced.and(flushed).and(file.close().await).unwrap();
        });
        cluster.world.run_for(1500);
        let cost = cost_of_stop(cluster, writer, reader, ids);
        assert!(cost < Duration::from_millis(500), "{cost:?}");
    });
}

/// Each has written a file, and keeps it open until it is killed.
fn dead_ranks(cluster: &mut Cluster, numbers: std::ops::Range<u32>) -> Vec<FileId> {
    let rank = |number| {
        let host = cluster.world.add_host(format!("rank{number}"));
        let file = User::start(cluster, host).run(cluster, async move |client| {
            let file = create_with_bytes(client, format!("/{number}")).await;
            file.sync().await.unwrap();
            file.id()
        });
        cluster.kill(host);
        file
    };
    numbers.map(rank).collect()
}

#[test]
fn the_dead_nodes_of_a_job_cost_one_deadline_together_and_nothing_once_they_are_evicted() {
    tell(|cluster, writer, reader| {
        let (first, rest) = (dead_ranks(cluster, 0..12), dead_ranks(cluster, 12..24));
        let cost = reader.run(cluster, async |client| {
            let began = Instant::now();
            join_all(first.into_iter().map(|file| size_of(client, file))).await;
            began.elapsed()
        });
        assert!(cost < Duration::from_secs(2), "{cost:?}");

        cluster.world.run_for((EVICTION_TIMEOUT + HEARTBEAT_PERIOD).as_millis() as Millis);
        let cost = cost_of_stop(cluster, writer, reader, rest);
        assert!(cost < Duration::from_millis(500), "{cost:?}");
    });
}

#[test]
fn the_dead_nodes_of_a_job_cost_a_serial_reader_one_deadline_each_until_they_are_evicted() {
    tell(|cluster, writer, reader| {
        let began = cluster.world.now();
        for file in dead_ranks(cluster, 0..40) {
            let cost = cost_of_stop(cluster, writer, reader, vec![file]);
            assert!(cost < Duration::from_secs(2), "{cost:?}");
        }
        let total = Duration::from_millis(cluster.world.now() - began);
        assert!(total < EVICTION_TIMEOUT + 2 * HEARTBEAT_PERIOD, "{total:?}");
    });
}

#[test]
fn the_dead_nodes_of_a_job_cost_a_listing_and_its_stats_one_deadline_and_hide_no_live_writer() {
    tell(|cluster, writer, reader| {
        writer.run(cluster, async |it| it.split(&Caller::root(), FileId::ROOT, 0).await.unwrap());
        dead_ranks(cluster, 1..25);
        let (files, _) = open_files(cluster, writer, 1);
        let mut listed = reader.begin(async |client| {
            let began = Instant::now();
            for listed in client.list_all(&Caller::root(), FileId::ROOT, true).await.unwrap() {
                assert_eq!(size_of(client, listed.entry.file).await, BYTES.len() as u64);
            }
            began.elapsed()
        });
        cluster.world.run_for(40_000);
        let cost = listed.try_recv().unwrap();
        assert!(cost < Duration::from_secs(2), "{cost:?}");
        writer.run(cluster, async |_| drop(files));
    });
}

/// It has no call under way, so nothing but its answer to the recall would ever be repeated.
#[test]
fn a_writer_gives_up_any_connection_that_brings_it_recalls_and_loses_its_answers() {
    for victim in 0..4 {
        tell(|cluster, writer, other| {
            let Some(&server) = cluster.hosts_of(Some(Role::Meta)).get(victim) else { return };
            let (files, ids) = open_files(cluster, writer, 1);
            let id = ids[0];
            let files = writer.run(cluster, async move |client| {
                for _until_it_has_a_shortcut in 0..40 {
                    committed_size(client, id).await;
                }
                files[0].sync().await.map(|()| files).unwrap()
            });
            cluster.world.network.set_cut(writer.host, server, true);
            let mut appended =
                other.begin(async move |it| open_to_write(it, id).await.append(b"!").await);
            cluster.world.run_for(15_000);
            assert_eq!(appended.try_recv(), Ok(Ok(BYTES.len() as u64)), "server {victim}");
            writer.run(cluster, async |_| drop(files));
        });
    }
}

/// The recalls that it gets keep its connection from falling silent.
#[test]
fn a_writer_leaves_a_relay_that_it_hears_and_that_does_not_hear_it() {
    for victim in 0..4 {
        tell(|cluster, writer, reader| {
            let Some(&server) = cluster.hosts_of(Some(Role::Meta)).get(victim) else { return };
            let (files, ids) = open_files(cluster, writer, 1);
            cluster.world.network.set_cut(writer.host, server, true);
            let _size = reader.begin(async move |client| size_of(client, ids[0]).await);
            let mut closed =
                writer.begin(async |_| join_all(files.into_iter().map(File::close)).await);
            cluster.world.run_for(15_000);
            assert_eq!(closed.try_recv(), Ok(vec![Ok(())]), "server {victim}");
        });
    }
}

/// The reader remembers that it was silent, and the other shards have not heard from it since.
#[test]
fn a_writer_that_has_woken_is_seen_at_once_on_every_shard() {
    tell(|cluster, writer, reader| {
        let files = writer.run(cluster, write);
        let mut ids = Vec::from_iter(files.iter().map(|(file, _)| file.id()));
        cost_of_stop(cluster, writer, reader, vec![ids.remove(0)]);
        cluster.world.run_for(100);
        reader.run(cluster, async |client| {
            for file in ids.into_iter().rev() {
                assert_eq!(size_of(client, file).await, BYTES.len() as u64);
            }
        });
        writer.run(cluster, async |_| drop(files));
    });
}

#[test]
fn a_stuck_writer_holds_another_up_until_it_wakes_or_is_evicted_whole() {
    for (stop, expected) in [(20_000, &b"Unflushed!"[..]), (45_000, b"U!")] {
        tell(|cluster, writer, other| {
            let (files, ids) = open_files(cluster, writer, 1);
            let (id, stuck) = (ids[0], Rc::new(files));
            let mut seen = other.begin(async move |client| {
                sleep(Duration::from_millis(100)).await;
                let file = open_to_write(client, id).await;
                file.write(0, b"U").await.unwrap();
                file.append(b"!").await.unwrap();
                file.close().await.unwrap();
            });
            pause(cluster, &[writer.host], stop);
            cluster.world.run_for(FOR_GOOD);
            assert_eq!(seen.try_recv(), Ok(()));
            let (synced, bytes) = writer.run(cluster, async move |client| {
                let synced = stuck[0].sync().await;
                (synced, open_to_write(client, id).await.read(0, 100).await.unwrap())
            });
            assert_eq!((synced.is_ok(), &bytes[..]), (stop < 30_000, expected));
        });
    }
}

#[test]
fn a_write_is_no_older_for_having_waited_for_its_lock() {
    tell(|cluster, writer, other| {
        let (files, ids) = open_files(cluster, writer, 1);
        let id = ids[0];
        let mut committed = other.begin(async move |client| {
            sleep(Duration::from_millis(100)).await;
            let file = open_to_write(client, id).await;
            file.write(0, b"U").await.unwrap();
            sleep(Duration::from_secs(20)).await;
            let committed = committed_size(client, id).await;
            file.close().await.unwrap();
            committed
        });
        pause(cluster, &[writer.host], 60_000);
        assert_eq!(committed.try_recv(), Ok(0));
        writer.run(cluster, async |_| drop(files));
    });
}

#[test]
fn a_stat_passes_over_nobody_on_a_writers_client_though_that_has_been_evicted_since_the_open() {
    tell(|cluster, writer, other| {
        let (files, ids) = open_files(cluster, writer, 1);
        let id = ids[0];
        let idle = other.run(cluster, async move |client| open_to_write(client, id).await);
        pause(cluster, &[other.host], 45_000);
        let files = writer.run(cluster, async |_| {
            files[0].append(BYTES).await.unwrap();
            files
        });
        cluster.world.run_for(FOR_GOOD);
        let mut size = other.begin(async move |client| {
            sleep(Duration::from_millis(100)).await;
            let size = size_of(client, id).await;
            drop(idle);
            size
        });
        pause(cluster, &[writer.host], FOR_GOOD);
        cluster.world.run_for(FOR_GOOD);
        assert_eq!(size.try_recv(), Ok(2 * BYTES.len() as u64));
        writer.run(cluster, async |_| drop(files));
    });
}

/// Its commit has ended the write lock, and the compaction that follows takes a while.
#[test]
fn a_write_after_a_close_that_was_cancelled_takes_the_lock_again() {
    tell(|cluster, writer, reader| {
        let (file, id) = writer.run(cluster, async |client| {
            let file = create_with_bytes(client, "/scattered".into()).await;
            for piece in 0..3000 {
                file.write(100 + 2 * piece, b"x").await.unwrap();
            }
            let id = file.id();
            (file, id)
        });
        let file = writer.run(cluster, async move |client| {
            let (session, mut close) = (client.session(), Box::pin(file.flush()));
            // The commit, and then the compaction's request for the extents. The session may send a
            // heartbeat meanwhile, so the count alone does not show that the commit is through.
            let (compacting, uncommitted) = (session.sent() + 2, file.version());
            poll_fn(|context| {
                assert!(close.poll_unpin(context).is_pending());
                let is_compacting = session.sent() >= compacting && file.version() != uncommitted;
                if is_compacting { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            drop(close);
            file.write(9000, b"!").await.unwrap();
            file
        });
        assert_eq!(reader.run(cluster, async move |client| size_of(client, id).await), 9001);
        writer.run(cluster, async |_| file.close().await.unwrap());
    });
}

#[test]
fn writers_of_disjoint_records_make_nobody_commit() {
    tell(|cluster, one, other| {
        let file = one.run(cluster, async |client| {
            let flags = OpenFlags::READ_WRITE.create_new(0o644);
            Rc::new(client.paths(&Caller::root()).open("/shared", flags).await.unwrap())
        });
        let id = file.id();
        let files =
            [file, other.run(cluster, async move |it| Rc::new(open_to_write(it, id).await))];
        let _kept = [(one, 0), (other, 1)].map(|(user, rank)| {
            let file = files[rank].clone();
            user.begin(async move |_| {
                for record in (rank as u64..200).step_by(2) {
                    file.write(record * 47, &[1; 47]).await.unwrap();
                }
            })
        });
        cluster.world.run_for(15_000);
        let [file, others] = files;
        one.run(cluster, async move |client| {
            let query = Query::Inode { file: id, intent: Intent::Walk, silent: Vec::new() };
            let committed = client.query(id.shard(), &Caller::root(), query).await;
            assert!(matches!(committed, Ok(Answer::Node(node)) if node.attr.version == 0));
            assert_eq!(file.read(0, 10_000).await.unwrap(), [1; 200 * 47][..]);
        });
        other.run(cluster, async |_| drop(others));
    });
}

/// Each has more calls under way than its slots, or than its relay holds for it.
#[test]
fn writers_that_ask_for_all_of_each_others_files_leave_room_for_their_commits() {
    for (count, mode, within) in [(1200, Some(0o600), 3000), (4200, None, 10_000)] {
        tell(|cluster, one, other| {
            let users = [(one, "one"), (other, "other")];
            let files = users.map(|(user, name)| {
                user.run(cluster, async move |client| {
                    join_all((0..count).map(|it| create_with_bytes(client, format!("/{name}{it}"))))
                        .await
                })
            });
            let mut sizes = [(one, &files[1]), (other, &files[0])].map(|(user, files)| {
                let ids = Vec::from_iter(files.iter().map(File::id));
                user.begin(async move |client| {
                    let ask = async |file| {
                        if mode.is_some() {
                            let set = SetAttr { mode, ..SetAttr::default() };
                            client.set_attr(&Caller::root(), file, set).await.unwrap();
                        }
                        size_of(client, file).await
                    };
                    join_all(ids.into_iter().map(ask)).await
                })
            });
            cluster.world.run_for(within);
            for sizes in &mut sizes {
                assert!(sizes.try_recv().unwrap() == vec![BYTES.len() as u64; count]);
            }
            for ((user, _), files) in users.into_iter().zip(files) {
                user.run(cluster, async |_| drop(files));
            }
        });
    }
}

const LOCK: FileLock = FileLock {
    family: LockFamily::Fcntl,
    mode: LockMode::Exclusive,
    owner: 1,
    pid: 1,
    first: 0,
    last: 9,
};

fn locked_file(cluster: &mut Cluster, holder: &User) -> File {
    holder.run(cluster, async |client| {
        let file = create_with_bytes(client, "/gate".into()).await;
        file.try_lock(LOCK).await.unwrap();
        file
    })
}

fn set_sync_time(cluster: &mut Cluster, time: Millis) {
    for server in cluster.hosts_of(Some(Role::Meta)) {
        cluster.servers[&server].drive.set_sync_time(time);
    }
}

/// The relay turns away the request for the lock that a slow close makes, and takes its commit.
/// When that request is repeated, the file is open again.
#[test]
fn a_lock_that_comes_after_the_close_does_not_end_that_of_the_next_open() {
    const SIZE: u64 = BYTES.len() as u64;
    tell(|cluster, writer, reader| {
        let gate = locked_file(cluster, reader);
        let (held, log) = (gate.id(), open_files(cluster, writer, 1).0.remove(0));
        let id = log.id();
        let (written, seen) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        let (size, checked) = (written.clone(), seen.clone());
        set_sync_time(cluster, 950);
        let _done = writer.begin(async move |client| {
            let root = Caller::root();
            let wait = async |_| {
                sleep(Duration::from_millis(30)).await;
                let query = Query::TestLock { file: held, lock: LOCK, wait: true };
                client.query(held.shard(), &root, query).await.unwrap();
            };
            let work = async {
                log.close().await.unwrap();
                let log = client.paths(&root).open("/0", OpenFlags::WRITE).await.unwrap();
                for end in SIZE..SIZE + 60 {
                    log.write(end, b".").await.unwrap();
                    size.set(end + 1);
                    while checked.get() <= end {
                        // Any request will do.
                        let query = Query::Xattrs(held);
                        client.query(id.shard(), &root, query).await.unwrap();
                        sleep(Duration::from_millis(5)).await;
                    }
                }
            };
            tokio::join!(join_all((0..4100).map(wait)), work);
        });
        let mut missed = reader.begin(async move |client| {
            let mut missed = 0;
            while seen.get() < SIZE + 60 {
                let least = written.get();
                sleep(Duration::from_millis(80)).await;
                if least > seen.get() {
                    missed += usize::from(size_of(client, id).await < least);
                    seen.set(least);
                }
            }
            missed
        });
        cluster.world.run_for(200);
        set_sync_time(cluster, 1);
        cluster.world.run_for(15_000);
        reader.run(cluster, async |_| drop(gate));
        assert_eq!(missed.try_recv(), Ok(0));
    });
}

/// The `stat` has its answer, but its thread does not run until a `chmod` and a later write are done.
#[test]
fn a_stat_that_is_overtaken_does_not_give_an_old_mode_with_a_new_size() {
    for is_own_write in [false, true] {
        tell(|cluster, other, user| {
            let (files, ids) = open_files(cluster, other, 1);
            let (file, other) = (ids[0], other.run(cluster, async |client| client.clone()));
            let seen = user.run(cluster, async move |client| {
                let root = Caller::root();
                files[0].sync().await.unwrap();
                let mut stat = std::pin::pin!(client.stat(&root, file));
                for _until_it_is_sent in 0..3 {
                    assert!(stat.as_mut().now_or_never().is_none());
                }
                sleep(Duration::from_millis(500)).await;

                let set = SetAttr { mode: Some(0o600), ..SetAttr::default() };
                other.set_attr(&root, file, set).await.unwrap();
                let writer = if is_own_write { client } else { &other };
                let written = writer.open(&root, file, OpenFlags::WRITE).await.unwrap();
                written.append(BYTES).await.unwrap();
                let _open = client.open(&root, file, OpenFlags::READ).await.unwrap();
                stat.await.map(|attr| (attr.access.mode, attr.size / BYTES.len() as u64))
            });
            assert!(matches!(seen, Ok((0o644 | 0o600, 1) | (0o600, 2))), "{seen:?}");
        });
    }
}

/// The compaction is spoilt by another truncation or by a write, at each moment in turn.
#[test]
fn a_truncations_compaction_leaves_no_orphan_and_costs_no_write() {
    const KIB: u64 = 1 << 10;
    let mut cluster = Cluster::boot(0);
    let [writer, _] = users(&mut cluster);
    for (delay, writes) in (0..40).step_by(2).flat_map(|delay| [(delay, false), (delay, true)]) {
        writer.run(&mut cluster, async move |client| {
            let (file, bytes) =
                (create_with_bytes(client, format!("/{delay}-{writes}")).await, vec![1; 4 << 20]);
            file.write(0, &bytes[..1 << 20]).await.unwrap();
            let truncate = async |size| {
                file.set_attr(SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
            };
            file.sync().await.unwrap();
            let spoil = async {
                sleep(Duration::from_millis(delay)).await;
                if writes { file.write(0, &bytes).await.unwrap() } else { truncate(80 * KIB).await }
            };
            tokio::join!(biased; truncate(100 * KIB), spoil);
            file.close().await.unwrap();
        });
    }
    cluster.world.run_for(2 * READER_GRACE.as_millis() as Millis);
    let found = writer.run(&mut cluster, async |client| {
        shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await.unwrap().objects
    });
    assert_eq!((found.orphan_objects, found.missing_objects), (0, 0), "{found:?}");
}
