//! Many threads of a mount make files in one directory, so that it answers their creates early.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use libc::{O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};
use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno, Name};
use tokio::time::{Instant, sleep, timeout};

use super::{Stage, tell};
use crate::eviction::pause;

const RANKS: usize = 21;

/// Opens a file with these `flags` and `O_CREAT`, and writes `mark` at the offset `mark`. Returns its number.
async fn save(mount: &ModelMount, path: String, flags: i32, mark: u8) -> Result<u64, Errno> {
    let file = mount.open(&path, O_WRONLY | O_CREAT | flags, 0o644).await?;
    let number = mount.fstat(&file).await.map(|it| it.ino.0);
    let written = mount.write(&file, mark.into(), &[mark]).await;
    mount.close(file).await.and(written).and(number)
}

async fn save_all(mount: &ModelMount, dir: &str, flags: i32, mark: u8) -> Vec<Result<u64, Errno>> {
    join_all((0..RANKS).map(|rank| save(mount, format!("{dir}/{rank}"), flags, mark))).await
}

/// Each rank's file: its number and its bytes.
fn read_all(stage: &mut Stage, dir: String) -> Vec<Result<(u64, Vec<u8>), Errno>> {
    let begun = stage.begin(1, async move |mount| {
        let read = async |rank| {
            let file = mount.open(&format!("{dir}/{rank}"), O_RDONLY, 0).await?;
            let found = (mount.fstat(&file).await?.ino.0, mount.read(&file, 0, 9).await?.into());
            mount.close(file).await.and(Ok(found))
        };
        join_all((0..RANKS).map(read)).await
    });
    stage.finish(begun)
}

fn new_directory(stage: &mut Stage, round: usize) -> String {
    stage.run(async move |mount| mount.mkdir(&round.to_string(), 0o755).await.unwrap());
    round.to_string()
}

#[test]
fn two_crowds_that_want_the_same_names_make_each_file_once_and_lose_no_write() {
    tell(|stage| {
        for round in 0..12 {
            let (dir, flags) = (new_directory(stage, round), [O_EXCL, 0][round % 2]);
            let (theirs, lag) = (Rc::new(RefCell::new(Vec::new())), stage.rng.u64(..300));
            let (here, there, told) = (dir.clone(), dir.clone(), theirs.clone());
            let ours = stage.race(
                async move |mount| save_all(&mount, &here, flags, 1).await,
                async move |mount| {
                    sleep(Duration::from_millis(lag)).await;
                    told.replace(save_all(&mount, &there, flags, 2).await);
                },
            );
            for ((file, ours), theirs) in
                read_all(stage, dir).into_iter().zip(ours).zip(theirs.take())
            {
                let (number, bytes) = file.unwrap();
                let expected = match (flags, ours.is_ok()) {
                    (0, _) => (Ok(number), Ok(number), vec![0, 1, 2]),
                    (_, true) => (Ok(number), Err(Errno::Exists), vec![0, 1]),
                    (_, false) => (Err(Errno::Exists), Ok(number), vec![0, 0, 2]),
                };
                assert_eq!((ours, theirs, bytes), expected);
            }
        }
    });
}

#[test]
fn a_crowd_whose_directory_splits_under_it_saves_every_file() {
    tell(|stage| {
        for round in 0..8 {
            let (dir, lag) = (new_directory(stage, round), stage.rng.u64(..400));
            let (here, there) = (dir.clone(), dir.clone());
            let split = stage.nodes[1].user.begin(async move |client| {
                let root = Caller::root();
                let dir = client
                    .lookup(&root, shoal_proto::FileId::ROOT, &Name::new(&there[..])?)
                    .await?;
                sleep(Duration::from_millis(lag)).await;
                client.split(&root, dir.file, 0).await
            });
            let numbers = stage.run(async move |mount| save_all(&mount, &here, 0, 1).await);
            let _unless_it_has_split_by_itself = stage.finish(split);
            let expected = numbers.into_iter().map(|it| Ok((it.unwrap(), vec![0, 1])));
            assert_eq!(read_all(stage, dir), Vec::from_iter(expected));
        }
    });
}

#[test]
fn a_crowd_that_is_evicted_in_its_midst_has_saved_what_it_was_told() {
    tell(|stage| {
        for round in 0..2 {
            let dir = new_directory(stage, round);
            let here = dir.clone();
            let crowd = stage
                .begin(0, async move |mount| save_all(&mount, &here, [0, O_EXCL][round], 1).await);
            stage.cluster.world.run_for(stage.rng.u64(..400));
            pause(stage.cluster, &stage.nodes[0].user, 40_000);
            let told = stage.finish(crowd);
            for (file, told) in read_all(stage, dir).into_iter().zip(told) {
                match told {
                    Ok(number) => assert_eq!(file, Ok((number, vec![0, 1]))),
                    Err(errno) => assert_eq!(errno, Errno::Io),
                }
            }
        }
    });
}

/// The kernel lets a killed caller go between its create's reply and its check.
#[test]
fn no_create_is_sent_for_a_caller_that_is_killed_before_its_check() {
    tell(|stage| {
        if stage.hints == Hints::Unknown {
            return;
        }
        let dir = new_directory(stage, 0);
        let made = stage.run(async move |mount| {
            save_all(&mount, &dir, O_EXCL, 1).await;
            let paths = Vec::from_iter((0..RANKS).map(|rank| format!("{dir}/killed{rank}")));
            let open = |path| mount.open_unless_killed(path, O_WRONLY | O_CREAT, 0o644, true);
            assert!(join_all(paths.iter().map(|it| open(it))).await.iter().all(Result::is_err));
            sleep(LEASE).await;
            mount.list(&dir).await.unwrap().len() - RANKS
        });
        // The first and the last may find no crowd, and then wait in their creates.
        assert!(made <= 2, "{made} files were made");
    });
}

#[test]
fn no_file_of_a_killed_crowd_appears_after_its_directory_was_listed() {
    tell(|stage| {
        // A create that holds the directory's lock cannot be killed.
        if stage.hints == Hints::Unknown {
            return;
        }
        let mut made = 0;
        for round in 0..10 {
            let (dir, life) = (new_directory(stage, round), stage.rng.u64(..100));
            let begun = stage.nodes[0].user.begin(async move |client| {
                let lone = ModelMount::new(client.clone(), Caller::root());
                save_all(&lone, &dir, O_EXCL, 1).await;
                let path = |rank| format!("{dir}/killed{rank}");
                let paths = Vec::from_iter((0..RANKS).map(path));
                let opens = paths.iter().map(|it| lone.open(it, O_WRONLY | O_CREAT, 0o644));
                let _killed = timeout(Duration::from_millis(life / 20), join_all(opens)).await;
                let listed = lone.list(&dir).await.unwrap();
                sleep(LEASE).await;
                assert_eq!(lone.list(&dir).await.unwrap().len(), listed.len());
                listed.len() - RANKS
            });
            made += stage.finish(begun);
        }
        assert!(made > 0);
    });
}

/// Every lease has lapsed by the time that its answer comes.
#[test]
fn a_crowd_stays_side_by_side_when_a_round_trip_outlasts_a_lease() {
    crate::eviction::tell(|cluster, user, _| {
        let mount = user.run(cluster, async |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            for dir in ["warm", "slow"] {
                mount.mkdir(dir, 0o755).await.unwrap();
            }
            save_all(&mount, "warm", 0, 1).await;
            sleep(2 * LEASE).await;
            mount
        });
        let mut crowd = user.begin(async move |_| {
            let began = Instant::now();
            assert!(save_all(&mount, "slow", 0, 1).await.iter().all(Result::is_ok));
            began.elapsed()
        });
        let mut stalls = 0;
        while crowd.is_empty() {
            cluster.world.run_for(1);
            pause(cluster, user, 1100);
            stalls += 1;
        }
        assert!(stalls < RANKS, "{stalls} stalls in {:?}", crowd.try_recv());
    });
}

/// HDF5's calls. Each close waits for the other files too, as its lock may have guarded them.
#[test]
fn a_rank_that_locks_its_new_file_sends_a_lookup_a_create_a_commit_and_the_locks_return() {
    crate::eviction::tell(|cluster, user, _| {
        user.run(cluster, async |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            mount.mkdir("run", 0o755).await.unwrap();
            save_all(&mount, "run", 0, 1).await;
            let (mount, before) = (&mount, client.session().sent());
            let rank = async |rank| {
                let path = format!("run/{rank}.nc");
                assert_eq!(mount.open(&path, O_RDWR, 0).await.err(), Some(Errno::NotFound));
                let file = mount.open(&path, O_RDWR | O_CREAT | O_TRUNC, 0o644).await.unwrap();
                mount.try_flock(&file).await.and(mount.write(&file, 0, b"HDF").await).unwrap();
                mount.close(file).await.unwrap();
            };
            join_all((0..RANKS).map(rank)).await;
            sleep(4 * LEASE).await;
            let sent = client.session().sent() - before;
            assert!(sent <= 4 * RANKS as u64 + 4, "{sent} messages");
        });
    });
}

/// The shard grants no cache lock on an empty file that it takes its creator to be writing.
#[test]
fn a_refused_create_brings_the_old_file_so_that_overwriting_takes_no_lookup() {
    for (writes, most) in [(true, 3), (false, 4)] {
        crate::eviction::tell(|cluster, user, other| {
            other.run(cluster, async move |client| {
                let mount = ModelMount::new(client.clone(), Caller::root());
                for dir in ["warm", "run"] {
                    mount.mkdir(dir, 0o755).await.unwrap();
                }
                if writes {
                    save_all(&mount, "run", 0, 2).await;
                }
                for rank in (0..RANKS).filter(|_| !writes) {
                    super::touch(&mount, &format!("run/{rank}")).await;
                }
            });
            user.run(cluster, async move |client| {
                let delay = Box::new(|| Duration::ZERO);
                let mount = ModelMount::exact(client.clone(), Caller::root(), Hints::Known, delay);
                save_all(&mount, "warm", 0, 1).await;
                let before = client.session().sent();
                assert!(save_all(&mount, "run", O_TRUNC, 1).await.iter().all(Result::is_ok));
                let sent = client.session().sent() - before;
                assert!(sent <= most * RANKS as u64 + 8, "{sent} messages");
                assert_eq!(mount.lstat("run/0").await.unwrap().size, 2);
            });
        });
    }
}

/// The commit has taken up the first write, and the second waits for its end.
#[test]
fn the_close_of_a_locked_file_waits_for_a_write_that_anothers_commit_has_left_behind() {
    crate::eviction::tell(|cluster, user, _| {
        user.run(cluster, async |client| {
            let mount = ModelMount::new(client.clone(), Caller::root());
            let open = async |path| mount.open(path, O_RDWR | O_CREAT, 0o644).await.unwrap();
            let (lock, data) = (open("lock").await, open("data").await);
            let file = shoal_proto::FileId(mount.fstat(&data).await.unwrap().ino.0);
            mount.try_flock(&lock).await.and(mount.write(&data, 0, b"first").await).unwrap();
            let close = async {
                mount.close(lock).await.unwrap();
                assert!(!client.has_unsettled_times(file));
            };
            let (synced, written, ()) =
                tokio::join!(biased; mount.fsync(&data), mount.write(&data, 5, b"second"), close);
            synced.and(written).and(mount.close(data).await).unwrap();
        });
    });
}
