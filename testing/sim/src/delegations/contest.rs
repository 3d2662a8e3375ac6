//! Programs on two nodes lock two files at random, and each grant is checked against all that are held.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::future::{join, join_all};
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::lock::LockFamily::{Fcntl, Flock};
use shoal_proto::lock::LockMode::{Exclusive, Shared, Unlocked};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno, FileId};
use tokio::time::sleep;

use crate::eviction::{FLOCK, open};
use crate::user::{tell_of, users};

/// One for each node. The other node comes seldom, or the shard would delegate nothing.
const PATHS: [&str; 2] = ["/0", "/1"];

#[derive(Default)]
struct Referee {
    /// From a grant's return until its owner's next call.
    held: RefCell<BTreeMap<(FileId, LockFamily, u64), LockMode>>,
    exclusive_grants: Cell<u64>,
    is_over: Cell<bool>,
}

impl Referee {
    async fn set(&self, file: &File, lock @ FileLock { family, owner, mode, .. }: FileLock) {
        let key = |owner| (file.id(), family, owner);
        self.held.borrow_mut().remove(&key(owner));
        match file.try_lock(lock).await {
            Err(Errno::WouldBlock) if mode != Unlocked => return,
            outcome => outcome.unwrap(),
        }
        if mode != Unlocked {
            let mut held = self.held.borrow_mut();
            let rival = held.range(key(0)..key(u64::MAX)).find(|it| it.1.conflicts_with(mode));
            assert_eq!(rival, None, "{lock:?} was granted");
            held.insert(key(owner), mode);
            self.exclusive_grants.update(|it| it + u64::from(mode == Exclusive));
        }
    }

    async fn program(&self, client: &Client, path: &str, owner: u64, rest: u64, mut dice: Rng) {
        while !self.is_over.get() {
            sleep(Duration::from_millis(dice.u64(..rest))).await;
            let file = client.paths(&Caller::root()).open(path, OpenFlags::READ).await.unwrap();
            for _ in 0..dice.u8(1..4) {
                let family = dice.choice([Flock, Flock, Flock, Flock, Fcntl]).unwrap();
                let mode = dice.choice([Shared, Shared, Exclusive, Unlocked]).unwrap();
                self.set(&file, FileLock { family, mode, owner, ..FLOCK }).await;
                sleep(Duration::from_millis(dice.choice([0, 1, 5, 300, 1100]).unwrap())).await;
            }
            self.held.borrow_mut().retain(|key, _| key.2 != owner);
            // A file that is only dropped, as by a mount, may keep its delegation.
            if dice.bool() {
                file.close().await.unwrap();
            }
        }
    }

    /// More readers than one delegation holds. They leave in two halves, in either order.
    async fn crowd(&self, client: &Client, path: &str, first: u64, mut dice: Rng) {
        while !self.is_over.get() {
            sleep(Duration::from_millis(dice.u64(..40_000))).await;
            let file = open(client, path).await;
            let mut halves = [first..first + 1030, first + 1030..first + 1100];
            for mode in [Shared, Unlocked] {
                for owners in halves.clone() {
                    let set = |owner| self.set(&file, FileLock { mode, owner, ..FLOCK });
                    join_all(owners.map(set)).await;
                    sleep(Duration::from_millis(dice.u64(..2000))).await;
                }
                dice.shuffle(&mut halves);
            }
        }
    }
}

#[test]
fn no_two_locks_conflict_among_crowds_conversions_closes_and_failovers_and_none_is_left() {
    tell_of(0..1, |cluster| {
        let mut dice = Rng::with_seed(0);
        let (nodes, referee) = (users::<2>(cluster), Rc::<Referee>::default());
        for path in PATHS {
            nodes[0].run(cluster, async move |client| drop(open(client, path).await));
        }
        let ends = [0, 1].map(|node| {
            let (referee, mut dice) = (referee.clone(), dice.fork());
            nodes[node].begin(async move |client| {
                let (first, home) = (10_000 * node as u64, PATHS[node]);
                let programs = join_all((0..6).map(|nth| {
                    let (path, rest) =
                        if nth == 0 { (PATHS[1 - node], 30_000) } else { (home, 4000) };
                    referee.program(client, path, first + nth, rest, dice.fork())
                }));
                join(programs, referee.crowd(client, home, first + 10, dice.fork())).await;
            })
        });
        for server in cluster.hosts_of(Some(Role::Meta)) {
            cluster.world.run_for(40_000);
            cluster.kill(server);
            cluster.world.run_for(10_000);
            cluster.start(server);
        }
        referee.is_over.set(true);
        cluster.world.run_for(60_000);
        assert!(ends.into_iter().all(|mut it| it.try_recv().is_ok()));
        assert!(referee.exclusive_grants.get() > 20);
        for (node, path) in nodes.iter().rev().zip(PATHS) {
            node.run(cluster, async move |client| {
                let file = open(client, path).await;
                for family in [Flock, Fcntl] {
                    file.try_lock(FileLock { family, owner: 9, ..FLOCK }).await.unwrap();
                }
            });
        }
    });
}
