//! The shapes of real programs' I/O, and what each costs the busiest shard.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags, Paths};
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Query, SetAttr};
use shoal_proto::{Caller, Errno, FileId, Name};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;

const NODES: u64 = 40;
const RANKS_A_NODE: u64 = 21;
/// Enough that those whose requests come before a split are a small part.
const MANY_NODES: u64 = 500;
const NEW_FILE: OpenFlags = OpenFlags::WRITE.create_new(0o644);

struct Job {
    cluster: Cluster,
    nodes: Vec<User>,
}

impl Job {
    fn start(seed: u64, nodes: u64) -> Self {
        let mut cluster = Cluster::boot(seed);
        cluster.world.run_for(15_000);
        let start = |node| {
            let host = cluster.world.add_host(format!("node{node}"));
            User::start(&mut cluster, host)
        };
        Self { nodes: (0..nodes).map(start).collect(), cluster }
    }

    /// Runs every rank from a barrier, and returns their results in order.
    fn run<T: 'static>(
        &mut self,
        program: impl AsyncFn(Paths<'_>, u64) -> T + Copy + 'static,
    ) -> Vec<T> {
        let begin = |(user, node): (&User, u64)| {
            user.begin(async move |client| {
                let (root, ranks) = (Caller::root(), node * RANKS_A_NODE..);
                let ranks = ranks.take(RANKS_A_NODE as usize);
                join_all(ranks.map(|rank| program(client.paths(&root), rank))).await
            })
        };
        let nodes = Vec::from_iter(self.nodes.iter().zip(0..).map(begin));
        assert!(self.cluster.world.run_until(60_000, || nodes.iter().all(|it| !it.is_empty())));
        nodes.into_iter().flat_map(|mut results| results.try_recv().unwrap()).collect()
    }

    fn prepare(&mut self, program: impl AsyncFnOnce(Paths<'_>) + 'static) {
        let task = async |client: &Client| program(client.paths(&Caller::root())).await;
        self.nodes[0].run(&mut self.cluster, task);
    }

    /// How many requests with these verbs each shard has had.
    fn requests(&mut self, verbs: &'static [&str]) -> Vec<u64> {
        self.nodes[0].run(&mut self.cluster, async move |client| {
            let ask = async |shard| match client.query(shard, &Caller::root(), Query::Report).await
            {
                Ok(Answer::Report(it)) => verbs.iter().filter_map(|v| it.requests.get(*v)).sum(),
                other => panic!("{other:?}"),
            };
            join_all(client.map().shard_ids().map(ask)).await
        })
    }

    /// Beyond its even share, the busiest shard may have a few requests for each node.
    #[track_caller]
    fn assert_even(&mut self, verbs: &'static [&str], for_each_node: u64) {
        let requests = self.requests(verbs);
        let (least, most) = (requests.iter().min().unwrap(), requests.iter().max().unwrap());
        assert!(most - least <= for_each_node * self.nodes.len() as u64, "{requests:?}");
    }

    fn is_split(&mut self, path: String) -> bool {
        self.nodes[0].run(&mut self.cluster, async move |client| {
            client.paths(&Caller::root()).stat(path).await.unwrap().stripes.is_split()
        })
    }

    fn total(&mut self, verbs: &'static [&str]) -> u64 {
        self.requests(verbs).iter().sum()
    }
}

fn tell(nodes: u64, story: impl Fn(&mut Job)) {
    for seed in 0..2 {
        assert_eq!(panics::catch(|| story(&mut Job::start(seed, nodes))), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_node_asks_once_for_each_directory_that_all_its_ranks_make() {
    tell(NODES, |job| {
        let make_all = async |paths: Paths<'_>, _| {
            let mut made = 0;
            for path in ["/case", "/case/run", "/case/run/0001-01"] {
                match paths.mkdir(path, 0o755).await {
                    Ok(_) => made += 1,
                    Err(errno) => assert_eq!(errno, Errno::Exists),
                }
            }
            made
        };
        assert_eq!(job.run(make_all).iter().sum::<u64>(), 3);
        // A second is needed if the first one's lock was withheld for a rival.
        let requests = job.total(&["mkdir"]);
        assert!(requests <= 3 * NODES * 3 / 2, "{requests}");
        assert_eq!(job.run(make_all).iter().sum::<u64>(), 0);
    });
}

#[test]
fn a_directory_that_was_removed_is_made_again_by_one_of_those_who_had_it_cached() {
    tell(NODES, |job| {
        for _ in 0..3 {
            let results = job.run(async |paths, _| paths.mkdir("/scratch", 0o755).await);
            assert_eq!(results.iter().flatten().count(), 1);
            job.prepare(async |paths| paths.rmdir("/scratch").await.unwrap());
        }
    });
}

/// As with one history file that all ranks write.
#[test]
fn ranks_that_all_open_one_new_file_send_two_creates_a_node_at_most() {
    tell(NODES, |job| {
        let files = job.run(async |paths, _| {
            paths.open("/history.nc", OpenFlags::WRITE.create(0o644)).await.unwrap();
            paths.resolve("/history.nc").await.unwrap()
        });
        assert!(files.iter().all(|file| *file == files[0]));
        let requests = job.total(&["create"]);
        assert!(requests <= 2 * NODES, "{requests}");
    });
}

#[test]
fn ranks_that_write_a_slab_each_of_one_file_ask_for_one_lock_a_node() {
    const SLAB_BYTES: u64 = 4700;
    fn slab(rank: u64) -> [u8; SLAB_BYTES as usize] {
        [rank as u8; _]
    }
    tell(NODES, |job| {
        job.prepare(async |paths| _ = paths.open("/shared", NEW_FILE).await.unwrap());
        job.run(async |paths, rank| {
            let file = paths.open("/shared", OpenFlags::WRITE).await.unwrap();
            file.write(rank * SLAB_BYTES, &slab(rank)).await.unwrap();
            file.close().await.unwrap();
        });
        let requests = [job.total(&["write"]), job.total(&["commit"])];
        assert!(requests.iter().all(|count| *count <= 2 * NODES), "{requests:?}");
        job.prepare(async |paths| {
            let file = paths.open("/shared", OpenFlags::READ).await.unwrap();
            let all = Vec::from_iter((0..NODES * RANKS_A_NODE).flat_map(slab));
            assert!(file.read(0, all.len() + 1).await.unwrap() == all);
        });
    });
}

async fn stat_and_create(paths: Paths<'_>, rank: u64) {
    let path = format!("/run/restart.{rank}");
    assert_eq!(paths.stat(&path).await, Err(Errno::NotFound));
    paths.open(&path, NEW_FILE).await.unwrap();
}

#[test]
fn ranks_that_look_for_their_files_first_do_not_all_ask_the_home() {
    tell(MANY_NODES, |job| {
        job.prepare(async |paths| _ = paths.mkdir("/run", 0o755).await.unwrap());
        job.run(stat_and_create);
        job.assert_even(&["lookup", "create"], 9);
    });
}

#[test]
fn nor_do_they_after_each_node_has_listed_the_directory_and_read_its_namelists() {
    const NAMELISTS: [&str; 4] = ["/run/drv_in", "/run/atm_in", "/run/ocn_in", "/run/lnd_in"];
    tell(MANY_NODES, |job| {
        job.prepare(async |paths| {
            paths.mkdir("/run", 0o755).await.unwrap();
            for path in NAMELISTS {
                paths.open(path, NEW_FILE).await.unwrap().close().await.unwrap();
            }
        });
        job.run(async |paths, rank| {
            if rank % RANKS_A_NODE == 0 {
                paths.list("/run", false).await.unwrap();
            }
            for path in NAMELISTS {
                paths.stat(path).await.unwrap();
            }
        });
        job.run(stat_and_create);
        job.assert_even(&["lookup", "create"], 9 + NAMELISTS.len() as u64);
    });
}

#[test]
fn a_crowd_that_wants_the_same_few_names_splits_nothing() {
    tell(200, |job| {
        job.prepare(async |paths| _ = paths.mkdir("/lib", 0o755).await.unwrap());
        job.run(async |paths, _| {
            for path in ["/lib/libmpi.so", "/lib/libnetcdf.so", "/lib/libhdf5.so"] {
                assert_eq!(paths.stat(path).await, Err(Errno::NotFound));
            }
            let _ = paths.mkdir("/lib/__pycache__", 0o755).await;
        });
        assert!(!job.is_split("/lib".into()));
    });
}

#[test]
fn directories_that_a_few_nodes_fill_stay_whole() {
    const RANKS_A_DIRECTORY: u64 = 10 * RANKS_A_NODE;
    tell(NODES, |job| {
        job.run(async |paths, rank| {
            let dir = format!("/variable{}", rank / RANKS_A_DIRECTORY);
            let _ = paths.mkdir(&dir, 0o755).await;
            paths.open(format!("{dir}/chunk.{rank}"), NEW_FILE).await.unwrap();
        });
        assert!((0..4).all(|dir| !job.is_split(format!("/variable{dir}"))));
    });
}

/// As a wrapper script does that every rank runs: `rm -f`, `ln`, `: >log` and `chmod`.
#[test]
fn the_same_script_in_every_rank_costs_a_few_requests_a_node_for_each_line() {
    tell(NODES, |job| {
        job.prepare(async |paths| {
            for path in ["/done", "/input", "/log"] {
                paths.open(path, NEW_FILE).await.unwrap().close().await.unwrap();
            }
        });
        let results = job.run(async |paths, _| {
            let (removed, linked) =
                (paths.unlink("/done").await, paths.link("/input", "/in").await);
            assert!(matches!(removed, Ok(()) | Err(Errno::NotFound)));
            assert!(matches!(linked, Ok(()) | Err(Errno::Exists)));
            paths.set_attr("/log", SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
            let chmod = SetAttr { mode: Some(0o664), ..SetAttr::default() };
            assert_eq!(paths.set_attr("/log", chmod).await.unwrap().access.mode, 0o664);
            [removed, linked].map(|result| result.is_ok())
        });
        assert_eq!([0, 1].map(|line| results.iter().filter(|it| it[line]).count()), [1, 1]);
        // Each line lets a node's ranks drift one request further apart.
        let requests = job.total(&["unlink", "link", "setattr"]);
        assert!(requests <= 4 * 3 * NODES, "{requests}");
    });
}

#[test]
fn a_file_that_every_node_goes_on_reading_costs_its_shards_a_few_requests_for_each_relay() {
    const SECONDS: u64 = 10;
    tell(100, |job| {
        job.prepare(async |paths| {
            paths.mkdir("/case", 0o755).await.unwrap();
            paths.open("/case/grid", NEW_FILE).await.unwrap().close().await.unwrap();
        });
        job.run(async |paths, _| {
            for _ in 0..SECONDS * 10 {
                paths.open("/case/grid", OpenFlags::READ).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        // Each node asks once for each name, and once more to be told of the new access time.
        let questions = job.total(&["lookup", "getattr", "open"]);
        assert!(questions <= 3 * job.nodes.len() as u64, "{questions}");
        let relays = job.cluster.hosts_of(Some(Role::Meta)).len() as u64;
        let renewals = job.requests(&["renew"]);
        assert!(renewals.iter().all(|count| *count <= 5 * SECONDS * relays), "{renewals:?}");
    });
}

#[test]
fn a_file_that_every_node_reads_at_a_barrier_costs_a_few_requests_for_each_relay() {
    tell(MANY_NODES, |job| {
        job.prepare(async |paths| {
            paths.mkdir("/case", 0o755).await.unwrap();
            write(paths, "/case/namelist", 1).await;
        });
        job.run(async |paths, _| {
            assert_eq!(paths.stat("/case/absent").await.err(), Some(Errno::NotFound));
            assert_eq!(read(paths, "/case/namelist").await, [1]);
        });
        // Three names, of which one may have its inode elsewhere.
        let questions = job.total(&["lookup", "getattr", "open"]);
        let relays = job.cluster.hosts_of(Some(Role::Meta)).len() as u64;
        assert!(questions <= 4 * 12 * relays, "{questions}");

        // Each has its own lock on what it shared.
        job.prepare(async |paths| write(paths, "/case/namelist", 2).await);
        job.run(async |paths, _| assert_eq!(read(paths, "/case/namelist").await, [2]));
    });
}

#[test]
fn each_that_shares_an_open_can_use_the_file() {
    tell(100, |job| {
        job.prepare(async |paths| write(paths, "/table", 0).await);
        job.run(async |paths, rank| {
            let file = paths.open("/table", OpenFlags::WRITE).await.unwrap();
            if rank % RANKS_A_NODE == 0 {
                file.write(rank / RANKS_A_NODE, &[7]).await.unwrap();
            }
            file.close().await.unwrap();
        });
        job.prepare(async |paths| assert_eq!(read(paths, "/table").await, [7; 100]));
    });
}

async fn write(paths: Paths<'_>, path: &str, byte: u8) {
    let file = paths.open(path, OpenFlags::WRITE.create(0o644)).await.unwrap();
    file.write(0, &[byte]).await.unwrap();
    file.close().await.unwrap();
}

async fn read(paths: Paths<'_>, path: &str) -> Vec<u8> {
    paths.open(path, OpenFlags::READ).await.unwrap().read(0, 4096).await.unwrap().to_vec()
}

#[test]
fn after_a_pause_a_deep_path_costs_about_as_many_round_trips_as_a_shallow_one() {
    const DEEP: &str = "/a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p";
    tell(2, |job| {
        job.prepare(async |paths| {
            for end in (2..=DEEP.len()).step_by(2) {
                paths.mkdir(&DEEP[..end], 0o755).await.unwrap();
            }
        });
        // A kernel asks for each directory's mode first.
        let mut walk = |is_kernel: bool| {
            job.cluster.world.run_for(5000);
            job.nodes[1].run(&mut job.cluster, async move |client| {
                let (began, root) = (tokio::time::Instant::now(), Caller::root());
                let mut dir = FileId::ROOT;
                for name in DEEP.split('/').skip(1) {
                    if is_kernel {
                        client.directory_access(&root, dir).await.unwrap();
                    }
                    dir = client.lookup(&root, dir, &Name::new(name).unwrap()).await.unwrap().file;
                }
                began.elapsed()
            })
        };
        let (first, again) = (walk(false), [walk(false), walk(true)]);
        assert!(again.iter().all(|it| 4 * *it < first), "{first:?} and then {again:?}");
        let asked = job.requests(&["lookup", "getattr"]);
        assert!(asked.iter().sum::<u64>() <= 16 + 2 * asked.len() as u64, "{asked:?}");

        job.prepare(async |paths| paths.rmdir(DEEP).await.unwrap());
        job.cluster.world.run_for(5000);
        assert!(job.run(async |paths, _| paths.resolve(DEEP).await).iter().all(Result::is_err));
    });
}

#[test]
fn ranks_that_each_enter_another_subdirectory_share_one_lookup() {
    tell(3, |job| {
        job.prepare(async |paths| {
            for member in 0..RANKS_A_NODE {
                paths.mkdir(format!("/member{member}"), 0o755).await.unwrap();
            }
        });
        job.cluster.world.run_for(5000);
        let found = job.run(async |paths, rank| {
            paths.resolve(format!("/member{}", rank % RANKS_A_NODE)).await.unwrap().file
        });
        assert_eq!(shoal_proto::HashSet::from_iter(found).len() as u64, RANKS_A_NODE);
        let requests = job.total(&["lookup"]);
        assert!(requests <= 3, "{requests}");
    });
}

#[test]
fn only_the_first_nodes_of_a_jobs_second_checkpoint_are_redirected() {
    tell(MANY_NODES, |job| {
        let ranks = MANY_NODES * RANKS_A_NODE;
        job.prepare(async |paths| _ = paths.mkdir("/step1", 0o755).await.unwrap());
        job.run(async |paths, rank| _ = paths.open(format!("/step1/{rank}"), NEW_FILE).await);
        let first = job.total(&["create"]);
        assert!(first > ranks + MANY_NODES / 2, "{first}");

        job.prepare(async |paths| _ = paths.mkdir("/step2", 0o755).await.unwrap());
        job.run(async |paths, rank| {
            paths.open(format!("/step2/{rank}"), NEW_FILE).await.unwrap();
        });
        let redirected = job.total(&["create"]) - first - ranks;
        assert!(redirected < MANY_NODES / 4, "{redirected}");

        // Seven nodes are answered before the split. If they make nothing, no create is redirected.
        job.prepare(async |paths| _ = paths.mkdir("/step3", 0o755).await.unwrap());
        job.run(async |paths, rank| {
            if (1..8).contains(&(rank / RANKS_A_NODE)) {
                paths.directory("/step3").await.unwrap();
            }
        });
        let earlier = job.total(&["create"]);
        job.run(async |paths, rank| {
            if rank / RANKS_A_NODE >= 8 {
                paths.open(format!("/step3/{rank}"), NEW_FILE).await.unwrap();
            }
        });
        assert_eq!(job.total(&["create"]) - earlier, ranks - 8 * RANKS_A_NODE);
    });
}

#[test]
fn a_nodes_lookups_of_absent_names_share_requests_and_miss_no_name_that_is_there() {
    tell(NODES, |job| {
        let ranks = NODES * RANKS_A_NODE;
        let is_there = async |paths: Paths<'_>, rank| match paths.stat(format!("/out/{rank}")).await
        {
            Err(Errno::NotFound) => false,
            found => found.map(|_| true).unwrap(),
        };
        job.prepare(async |paths| _ = paths.mkdir("/out", 0o755).await.unwrap());
        assert!(!job.run(is_there).contains(&true));
        let lookups = job.total(&["lookup"]);
        assert!(lookups < ranks / 2, "{lookups}");

        job.prepare(async move |paths| {
            for rank in (0..ranks).step_by(5) {
                paths.open(format!("/out/{rank}"), NEW_FILE).await.unwrap();
                paths.open(format!("/out/{}", ranks + rank), NEW_FILE).await.unwrap();
            }
        });
        // First names that nobody has asked for, and then those that were found absent.
        for first in [ranks, 0] {
            let found = job.run(async move |paths, rank| is_there(paths, first + rank).await);
            assert_eq!(found, Vec::from_iter((0..ranks).map(|rank| rank % 5 == 0)));
        }
    });
}

#[test]
fn lookups_that_share_a_request_each_find_their_stripe_after_a_split() {
    tell(2, |job| {
        job.prepare(async |paths| _ = paths.mkdir("/out", 0o755).await.unwrap());
        job.run(async |paths, _| paths.stat("/out/index").await.unwrap_err());
        job.nodes[0].run(&mut job.cluster, async |client| {
            let dir = client.paths(&Caller::root()).directory("/out").await.unwrap();
            client.split(&Caller::root(), dir, 0).await.unwrap();
        });
        let errors = job.run(async |paths, rank| paths.stat(format!("/out/{rank}")).await.err());
        assert_eq!(errors, [Some(Errno::NotFound); 2 * RANKS_A_NODE as usize]);
    });
}
