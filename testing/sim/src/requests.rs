//! What calls cost, counted at the shards. On the simulator's clock no lease lapses by chance.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join_all;
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::data::INLINE_BYTES;
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, Query, SetAttr};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno, Name};

use crate::cluster::Cluster;
use crate::user::{User, tell_of, users};
use crate::world::Millis;

const RANKS: usize = 21;
const NEW_FILE: OpenFlags = OpenFlags::READ_WRITE.create_new(0o644);

/// Clients' requests by verb, and the shards' recalls.
pub type Counts = BTreeMap<String, u64>;

fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_of(0..4, |cluster| {
        cluster.world.run_for(40_000);
        let [client, other] = users(cluster);
        story(cluster, &client, &other);
    });
}

pub async fn counts_so_far(observer: &Client) -> Counts {
    let mut counts = Counts::new();
    for shard in observer.map().shard_ids() {
        let report = observer.query(shard, &Caller::root(), Query::Report).await;
        let Ok(Answer::Report(report)) = report else { panic!("{report:?}") };
        for (verb, count) in report.requests.into_iter().chain([("recall".into(), report.recalls)])
        {
            *counts.entry(verb).or_default() += count;
        }
    }
    counts
}

/// All that `act` makes the shards count, however late that comes.
fn cost(cluster: &mut Cluster, observer: &User, act: impl FnOnce(&mut Cluster)) -> Counts {
    let before = observer.run(cluster, counts_so_far);
    act(cluster);
    cluster.world.run_for(LEASE.as_millis() as Millis);
    counts_since(cluster, observer, &before)
}

pub fn counts_since(cluster: &mut Cluster, observer: &User, before: &Counts) -> Counts {
    let mut counts = observer.run(cluster, counts_so_far);
    counts.retain(|verb, count| {
        *count -= before.get(verb).unwrap_or(&0);
        *count > 0 && verb != "inspect" && verb != "collect"
    });
    counts
}

fn total(counts: &Counts) -> u64 {
    counts.values().sum()
}

#[test]
fn an_idle_client_sends_nothing_and_then_revalidates_a_shard_with_one_request() {
    let paths = || (0..100).map(|number| format!("/{number}"));
    let stat_all = move |cluster: &mut Cluster, user: &User| {
        user.run(cluster, async move |client| {
            for path in paths() {
                client.paths(&Caller::root()).stat(path).await.unwrap();
            }
        })
    };
    tell(|cluster, client, observer| {
        client.run(cluster, async move |client| {
            let write = async |path| {
                let file = client.paths(&Caller::root()).open(path, NEW_FILE).await.unwrap();
                file.write(0, b"x").await.and(file.close().await).unwrap();
            };
            join_all(paths().map(write)).await
        });
        // This count ends only when a renewal that the last call has begun is over.
        cost(cluster, observer, |cluster| stat_all(cluster, client));

        assert_eq!(cost(cluster, observer, |it| it.world.run_for(2100)), Counts::new());
        let counts = cost(cluster, observer, |cluster| stat_all(cluster, client));
        assert_eq!(total(&counts), 1, "{counts:?}");
    });
}

#[test]
fn the_ranks_of_a_client_share_one_lookup_for_each_component() {
    tell(|cluster, client, maker| {
        maker.run(cluster, async |maker| {
            for dir in ["/a", "/a/b", "/a/b/c"] {
                maker.paths(&Caller::root()).mkdir(dir, 0o755).await.unwrap();
            }
        });
        let counts = cost(cluster, maker, |cluster| {
            client.run(cluster, async |client| {
                let root = Caller::root();
                let found = join_all((0..RANKS).map(|_| client.paths(&root).directory("/a/b/c")));
                assert!(found.await.iter().all(Result::is_ok));
            })
        });
        assert_eq!(counts, [("lookup".into(), 3)].into());
    });
}

#[test]
fn the_ranks_of_a_client_that_all_make_one_change_send_it_twice_at_most() {
    tell(|cluster, client, observer| {
        let file = client.run(cluster, async |client| {
            let flags = OpenFlags::WRITE.create(0o644);
            client.paths(&Caller::root()).open("/input", flags).await.unwrap().id()
        });
        let counts = cost(cluster, observer, |cluster| {
            client.run(cluster, async move |client| {
                let root = Caller::root();
                let made = join_all((0..RANKS).map(|_| client.paths(&root).mkdir("/out", 0o755)));
                let refusals = Vec::from_iter(made.await.into_iter().filter_map(Result::err));
                assert_eq!(refusals, [Errno::Exists; RANKS - 1]);
                let set = SetAttr { mode: Some(0o444), ..SetAttr::default() };
                let changes = (0..RANKS).map(|_| client.set_attr(&root, file, set.clone()));
                for attr in join_all(changes).await {
                    assert_eq!(attr.unwrap().access.mode, 0o444);
                }
            })
        });
        assert!(counts["mkdir"] <= 2 && counts["setattr"] == 2, "{counts:?}");
    });
}

#[test]
fn a_creator_that_has_run_ahead_is_not_recalled_for_each_record_between_its_own() {
    tell(|cluster, creator, other| {
        let flags = [OpenFlags::WRITE.create(0o644), OpenFlags::WRITE];
        let files = [(creator, flags[0]), (other, flags[1])].map(|(user, flags)| {
            let open =
                async move |it: &Client| it.paths(&Caller::root()).open("/shared", flags).await;
            (user, user.run(cluster, open).unwrap())
        });
        let counts = cost(cluster, other, |cluster| {
            let write = |((user, file), turn): ((&User, shoal_client::File), u64)| {
                user.run(cluster, async move |_| {
                    for round in 0..200 {
                        file.write((2 * round + turn) * 100, &[turn as u8; 100]).await.unwrap();
                    }
                    file
                })
            };
            let _open_until_both_have_written =
                Vec::from_iter(files.into_iter().zip(0..).map(write));
        });
        assert!(counts["write"] <= 12, "{counts:?}");
    });
}

#[test]
fn only_one_create_goes_astray_in_a_directory_that_has_split() {
    tell(|cluster, client, maker| {
        maker.run(cluster, async |maker| {
            let dir = maker.paths(&Caller::root()).mkdir("/run", 0o777).await.unwrap().file;
            maker.split(&Caller::root(), dir, 0).await.unwrap();
        });
        let dir = client.run(cluster, async |it| it.paths(&Caller::root()).directory("/run").await);
        let counts = cost(cluster, maker, |cluster| {
            client.run(cluster, async move |client| {
                let create = async |rank: usize| {
                    let (root, name) = (Caller::root(), Name::new(rank.to_string()).unwrap());
                    let file = client.open_at(&root, dir.unwrap(), &name, NEW_FILE).await;
                    file.unwrap().close().await.unwrap();
                };
                join_all((0..RANKS).map(create)).await;
            })
        });
        assert!((21..=22).contains(&total(&counts)), "{counts:?}");
    });
}

#[test]
fn a_client_is_not_called_back_for_its_own_removal_of_a_directory() {
    tell(|cluster, client, observer| {
        let mut shards = Vec::new();
        let counts = cost(cluster, observer, |cluster| {
            shards = client.run(cluster, async |client| {
                let (root, mut shards) = (Caller::root(), Vec::new());
                for dir in (0..8).map(|number| format!("/{number}")) {
                    client.paths(&root).mkdir(&dir, 0o755).await.unwrap();
                    shards.push(client.paths(&root).stat(&dir).await.unwrap().file.shard());
                    client.paths(&root).stat(format!("{dir}/absent")).await.unwrap_err();
                    client.paths(&root).rmdir(&dir).await.unwrap();
                }
                shards
            })
        });
        assert!(shards.iter().any(|it| *it != shoal_proto::FileId::ROOT.shard()));
        assert_eq!(counts.get("recall"), None, "{counts:?}");
    });
}

/// A call of one user's on a path.
type Step<'a> = (&'a User, Call);

#[derive(Clone, Copy)]
enum Call {
    Touch,
    Save(usize),
    /// Any request to the file's shard takes the `Write` lock back with it.
    LookBeside,
    Size(u64),
    Read(OpenFlags, usize),
}

impl Call {
    async fn make(self, client: &Client, path: &str) {
        let root = Caller::root();
        let paths = client.paths(&root);
        match self {
            Self::Touch => paths.open(path, NEW_FILE).await.unwrap().close().await.unwrap(),
            Self::Save(size) => {
                let file = paths.open(path, NEW_FILE).await.unwrap();
                file.write(0, &vec![7; size]).await.and(file.close().await).unwrap();
            }
            Self::LookBeside => drop(paths.stat(format!("{path}.absent")).await.unwrap_err()),
            Self::Size(size) => assert_eq!(paths.stat(path).await.unwrap().size, size),
            Self::Read(how, size) => {
                let file = paths.open(path, how).await.unwrap();
                assert_eq!(file.read(0, 1 << 24).await.unwrap(), vec![7; size]);
                file.close().await.unwrap();
            }
        }
    }
}

fn take_steps(cluster: &mut Cluster, path: &'static str, steps: &[Step]) {
    for &(user, call) in steps {
        user.run(cluster, async move |client| call.make(client, path).await);
    }
}

/// Has `user` make and cache the directory of `path`, once all older leases have lapsed.
fn enter_anew(cluster: &mut Cluster, user: &User, path: &'static str) {
    cluster.world.run_for(2 * LEASE.as_millis() as Millis);
    user.run(cluster, async move |client| {
        let dir = path.rsplit_once('/').unwrap().0;
        client.paths(&Caller::root()).mkdir(dir, 0o755).await.unwrap();
        client.paths(&Caller::root()).stat(format!("{dir}/absent")).await.unwrap_err();
    });
}

/// What the shards have counted by the time that `act` ends.
fn prompt_cost(
    cluster: &mut Cluster,
    observer: &User,
    act: impl FnOnce(&mut Cluster),
) -> Vec<(String, u64)> {
    let before = observer.run(cluster, counts_so_far);
    act(cluster);
    Vec::from_iter(counts_since(cluster, observer, &before))
}

fn counts<const N: usize>(counts: [(&str, u64); N]) -> Vec<(String, u64)> {
    counts.map(|(verb, count)| (verb.into(), count)).into()
}

#[test]
fn a_small_file_costs_one_request_a_step_and_no_object_server() {
    tell_of(0..4, |cluster| {
        cluster.inline_bytes = INLINE_BYTES as usize;
        cluster.world.run_for(40_000);
        let [client, other] = &["client", "other"].map(|it| User::on_new_host(cluster, it));
        cluster.hosts_of(Some(Role::Object)).into_iter().for_each(|server| cluster.kill(server));
        let mut cost = |path, prepare: &[Step], call| {
            enter_anew(cluster, client, path);
            take_steps(cluster, path, prepare);
            prompt_cost(cluster, other, |cluster| take_steps(cluster, path, &[(client, call)]))
        };
        let (stat, read) = (Call::Size(4096), Call::Read(OpenFlags::READ, 4096));
        let by_another = [(other, Call::Save(4096)), (other, Call::LookBeside), (client, stat)];
        assert_eq!(cost("/a/file", &[], Call::Touch), counts([("create", 1)]));
        assert_eq!(cost("/b/file", &[], Call::Save(4096)), counts([("commit", 1), ("create", 1)]));
        assert_eq!(cost("/c/file", &by_another[..2], read), counts([("open", 1)]));
        assert_eq!(cost("/d/file", &by_another, stat), []);
    });
}

async fn open_to_write(client: &Client, path: &str, bytes: &[u8]) -> Arc<File> {
    let file = client.paths(&Caller::root()).open(path, OpenFlags::READ_WRITE).await.unwrap();
    file.write(0, bytes).await.unwrap();
    file.into()
}

/// A child that shares a descriptor closes it as its parent does.
#[test]
fn two_closes_at_once_announce_their_version_once() {
    const PATH: &str = "/dir/file";
    tell(|cluster, client, other| {
        enter_anew(cluster, client, PATH);
        take_steps(cluster, PATH, &[(other, Call::Save(3))]);
        let counts = cost(cluster, other, |cluster| {
            let file =
                client.run(cluster, async |client| open_to_write(client, PATH, b"new").await);
            // Whoever recalls the write lock may be a mapper.
            take_steps(cluster, PATH, &[(other, Call::Size(3))]);
            client.run(cluster, async move |_| {
                file.flush().await.unwrap();
                join_all([(); 2].map(|()| file.announce())).await;
            });
        });
        assert_eq!(counts["pages"], 1);
    });
}

#[test]
fn opening_to_read_and_write_leaves_other_readers_their_caches_until_the_first_write() {
    const PATH: &str = "/dir/file";
    tell(|cluster, client, other| {
        enter_anew(cluster, client, PATH);
        take_steps(cluster, PATH, &[(client, Call::Save(3)), (other, Call::Size(3))]);
        let only_read = [(client, Call::Read(OpenFlags::READ_WRITE, 3)), (other, Call::Size(3))];
        let cost = prompt_cost(cluster, other, |cluster| take_steps(cluster, PATH, &only_read));
        assert_eq!(cost, counts([("open", 1)]));

        let file = client.run(cluster, async |client| open_to_write(client, PATH, b"longer").await);
        take_steps(cluster, PATH, &[(other, Call::Size(6))]);
        client.run(cluster, async move |_| drop(file));
    });
}

#[test]
fn a_client_that_has_set_a_mode_sees_the_next_ones() {
    let chmod = |mode| SetAttr { mode: Some(mode), ..SetAttr::default() };
    tell(|cluster, client, other| {
        client.run(cluster, async |it| {
            let file = it.paths(&Caller::root()).open("/copy", NEW_FILE).await.unwrap();
            file.write(0, b"x").await.and(file.close().await).unwrap();
        });
        for (mode, [setter, reader]) in
            [(0o400, [other, client]), (0o604, [client, other]), (0o660, [other, client])]
        {
            setter.run(cluster, async move |it| {
                it.paths(&Caller::root()).set_attr("/copy", chmod(mode)).await.unwrap()
            });
            let stat = async |it: &Client| it.paths(&Caller::root()).stat("/copy").await.unwrap();
            assert_eq!(reader.run(cluster, stat).access.mode, mode);
        }
    });
}
