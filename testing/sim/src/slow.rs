//! Checkpoints beside a metadata server whose link, disk or CPU is slow.
//!
//! The rates are real, and so each server must get megabytes. Fewer and larger files than a real
//! job's bring them. Computing takes no time here, so a lack of CPU only delays a server's turns.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::manager::{Resource, Status};
use shoal_proto::map::Role;
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, NodeId};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;
use crate::world::{Host, Millis};

/// It has four metadata servers.
const SEED: u64 = 1;
const CLIENTS: usize = 64;
const RANKS_A_CLIENT: usize = 21;
static CONTENTS: [u8; 60 << 10] = [1; _];
/// Long enough for a suspect to be cleared several times over, were it judged only while idle.
const BETWEEN_CHECKPOINTS: Millis = 30_000;

struct Site {
    cluster: Cluster,
    users: Vec<User>,
    checkpoints: u32,
    ranks_a_client: usize,
}

/// Of the slowest rank, from the barrier.
#[derive(Clone, Copy, Debug)]
struct Times {
    create: Duration,
    close: Duration,
}

impl Site {
    fn open() -> Self {
        Self::with(None)
    }

    fn with(metas: Option<usize>) -> Self {
        crate::log_if_asked();
        let mut cluster = Cluster::boot_with(SEED, &[], metas);
        cluster.servers.values().for_each(|server| server.drive.use_shipped_limits());
        cluster.inline_bytes = CONTENTS.len();
        cluster.world.run_for(10_000);
        let start = |number| {
            let host = cluster.world.add_host(format!("node{number}"));
            User::start(&mut cluster, host)
        };
        let users = (0..CLIENTS).map(start).collect();
        Self { cluster, users, checkpoints: 0, ranks_a_client: RANKS_A_CLIENT }
    }

    fn metas(&self) -> Vec<Host> {
        self.cluster.hosts_of(Some(Role::Meta))
    }

    fn set_slow(&mut self, host: Host, resource: Resource, is_slow: bool) {
        let Cluster { world, servers, .. } = &mut self.cluster;
        match resource {
            Resource::Cpu => world.set_throttle(host, is_slow.then_some(100)),
            Resource::Disk => servers[&host].drive.set_write_rate(is_slow.then_some(5 << 20)),
            Resource::Link => world.network.set_bandwidth(host, is_slow.then_some(100_000_000 / 8)),
        }
    }

    fn status(&mut self) -> Status {
        let ask = async |client: &Client| client.session().managers().status().await;
        self.users[0].run(&mut self.cluster, ask).unwrap()
    }

    /// `at_barrier` is called once the directory is made.
    fn checkpoint(&mut self, at_barrier: impl FnOnce(&mut Self)) -> Times {
        self.checkpoints += 1;
        let (number, ranks) = (self.checkpoints, self.ranks_a_client);
        let mkdir = async move |client: &Client| {
            client.paths(&Caller::root()).mkdir(format!("/{number}"), 0o755).await
        };
        self.users[0].run(&mut self.cluster, mkdir).unwrap();
        at_barrier(self);
        let begin = |(node, user): (usize, &User)| {
            user.begin(async move |client| {
                let path = |rank| format!("/{number}/{node}.{rank}");
                join_all((0..ranks).map(|rank| write(client, path(rank)))).await
            })
        };
        let results = Vec::from_iter(self.users.iter().enumerate().map(begin));
        assert!(self.cluster.world.run_until(60_000, || results.iter().all(|it| !it.is_empty())));
        let ranks = results.into_iter().flat_map(|mut result| result.try_recv().unwrap());
        let slowest = |a: Times, b: Times| Times {
            create: a.create.max(b.create),
            close: a.close.max(b.close),
        };
        ranks.reduce(slowest).unwrap()
    }
}

async fn write(client: &Client, path: String) -> Times {
    let (root, barrier) = (Caller::root(), Instant::now());
    let file = client.paths(&root).open(path, OpenFlags::WRITE.create_new(0o644)).await.unwrap();
    let create = barrier.elapsed();
    file.write(0, &CONTENTS).await.unwrap();
    file.close().await.unwrap();
    Times { create, close: barrier.elapsed() }
}

fn a_slow_server_is_stood_down_until_it_is_well(resource: Resource) {
    let story = || {
        let mut site = Site::open();
        let (before, victim) = (site.status(), site.metas()[1]);
        let plain = site.checkpoint(|_| ());
        site.cluster.world.run_for(5000);

        let first = site.checkpoint(|site| site.set_slow(victim, resource, true));
        site.cluster.world.run_for(BETWEEN_CHECKPOINTS);
        let status = site.status();
        let next = site.checkpoint(|_| ());
        println!("{resource:?}: plain {plain:?}, first {first:?}, next {next:?}");
        assert!(first.create < Duration::from_secs(5), "{first:?}");
        assert!(next.create < plain.create * 3 / 2, "{next:?} beside {plain:?}");
        assert!(next.close < plain.close * 3 / 2, "{next:?} beside {plain:?}");
        let verdict = format!("the {} of meta1 is slower than its peers'", resource.name());
        assert_eq!(status.problems[0], verdict);
        assert!(status.shards.iter().all(|shard| shard.leader != Some(NodeId(victim.0 as u32))));

        site.set_slow(victim, resource, false);
        site.cluster.world.run_for(15_000);
        let after = site.status();
        assert_eq!((after.shards, after.problems), (before.shards, Vec::new()));
    };
    assert_eq!(panics::catch(story), Ok(()));
}

#[test]
fn a_server_with_a_link_of_100_mbit_is_stood_down_until_it_is_well() {
    a_slow_server_is_stood_down_until_it_is_well(Resource::Link);
}

#[test]
fn a_server_with_a_disk_of_5_mib_a_second_is_stood_down_until_it_is_well() {
    a_slow_server_is_stood_down_until_it_is_well(Resource::Disk);
}

#[test]
fn a_server_with_a_tenth_of_its_cpu_is_stood_down_until_it_is_well() {
    a_slow_server_is_stood_down_until_it_is_well(Resource::Cpu);
}

#[test]
fn a_server_that_returns_is_not_stood_down_for_the_time_that_it_was_dead() {
    let story = || {
        let mut site = Site::open();
        let (before, victim) = (site.status(), site.metas()[1]);
        site.cluster.kill(victim);
        site.cluster.world.run_for(10_000);
        let while_dead = site.status().epoch;
        site.cluster.start(victim);
        site.cluster.world.run_for(12_000);
        let after = site.status();
        // One new map has it up. Standing it down would have made another.
        assert_eq!((after.epoch, after.shards), (while_dead + 1, before.shards));
    };
    assert_eq!(panics::catch(story), Ok(()));
}

#[test]
fn creates_wait_for_no_lease_when_a_server_gets_its_leads_back() {
    let story = || {
        let mut site = Site::open();
        let victim = site.metas()[0];
        site.set_slow(victim, Resource::Cpu, true);
        site.cluster.world.run_for(10_000);
        let while_slow = site.status().shards;
        site.set_slow(victim, Resource::Cpu, false);
        let mut longest = site.users[1].begin(async |client| {
            let mut longest = Duration::ZERO;
            for number in 0..200 {
                longest = longest.max(write(client, format!("/{number}")).await.create);
                sleep(Duration::from_millis(50)).await;
            }
            longest
        });
        assert!(site.cluster.world.run_until(60_000, || !longest.is_empty()));
        assert_ne!(site.status().shards[0], while_slow[0]);
        longest.try_recv().unwrap()
    };
    let longest = panics::catch(story).unwrap();
    println!("the longest create: {longest:?}");
    assert!(longest < LEASE / 4, "{longest:?}");
}

#[test]
fn a_checkpoint_that_is_too_much_for_all_servers_alike_moves_nothing() {
    for resource in Resource::ALL {
        let story = || {
            let mut site = Site::open();
            let before = site.status();
            site.metas().into_iter().for_each(|host| site.set_slow(host, resource, true));
            let times = site.checkpoint(|_| ());
            println!("{resource:?} of all: {times:?}");
            site.cluster.world.run_for(10_000);
            let after = site.status();
            // Standing anybody down would have made a new map.
            assert_eq!((after.epoch, after.shards), (before.epoch, before.shards));
        };
        assert_eq!(panics::catch(story), Ok(()), "{resource:?}");
    }
}

/// A directory of one stripe puts a whole checkpoint on three of eight servers. All would just pass the load tests.
#[test]
fn a_checkpoint_that_is_too_much_for_one_shard_moves_nothing() {
    for resource in [Resource::Disk, Resource::Link] {
        let story = || {
            let mut site = Site::with(Some(8));
            // A leader sends a burst to only one follower, so it takes twice the ranks to fill its link as long.
            site.ranks_a_client *= if resource == Resource::Link { 2 } else { 1 };
            for host in site.metas() {
                let Cluster { world, servers, .. } = &mut site.cluster;
                match resource {
                    Resource::Disk => servers[&host].drive.set_write_rate(Some(17 << 20)),
                    _ => world.network.set_bandwidth(host, Some(290_000_000 / 8)),
                }
            }
            let before = site.status();
            let times = site.checkpoint(|site| {
                site.users[0].run(&mut site.cluster, async |client| {
                    let dir = client.paths(&Caller::root()).directory("/1").await.unwrap();
                    client.split(&Caller::root(), dir, 1).await.unwrap();
                });
            });
            assert!(times.close > Duration::from_secs(3), "{times:?}");
            site.cluster.world.run_for(10_000);
            assert_eq!(site.status().epoch, before.epoch);
        };
        assert_eq!(panics::catch(story), Ok(()), "{resource:?}");
    }
}
