//! A scan tells once of every name that stays, whatever happens around it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_client::{Budget, Client, ListingMemory, OpenFlags};
use shoal_proto::map::Role;
use shoal_proto::meta::{Answer, NewNode, Query, RenameMode, SetAttr};
use shoal_proto::object::Depth;
use shoal_proto::quota::Account;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Caller, Errno, FileId, Kind, Name};
use shoal_scan::{Item, Options, Scan};

use crate::WIDENING_SEEDS;
use crate::user::{User, tell_of, users};

/// The inode of each path below `top`, or `None` below one that cannot be read.
type Found = BTreeMap<PathBuf, Option<FileId>>;

/// `pause` is awaited after each page.
async fn scan(client: &Client, caller: &Caller, top: &str, pause: impl AsyncFn()) -> Found {
    let entry = client.paths(caller).resolve(top).await.unwrap();
    let top = Arc::new(Item { parent: None, name: top.into(), entry, facts: None });
    let options = Options { levels: u32::MAX, with_facts: true };
    let memory = ListingMemory::new(Budget::unlimited());
    let mut listings = pin!(Scan::new(client, caller, &memory, entry.file, options).listings(&top));
    let mut found = Found::new();
    while let Some(listing) = listings.next().await {
        let Ok(children) = listing.children else {
            found.insert(listing.dir.path().join("?"), None);
            continue;
        };
        for item in children {
            assert!(item.facts.is_some());
            let earlier = found.insert(item.path(), Some(item.entry.file));
            assert!(earlier.is_none(), "{:?} came twice", item.path());
        }
        pause().await;
    }
    found
}

async fn make(client: &Client, kind: Kind, paths: impl Iterator<Item = String>) -> Found {
    let root = &Caller::root();
    let make = async |path: String| {
        let made = client.paths(root).make(&path, NewNode::new(kind, 0o755)).await;
        (path.into(), Some(made.unwrap().file))
    };
    stream::iter(paths).map(make).buffer_unordered(200).collect().await
}

/// How many requests with this verb the shards have had.
async fn so_far(client: &Client, verb: &str) -> u64 {
    let ask = async |shard| match client.query(shard, &Caller::root(), Query::Report).await {
        Ok(Answer::Report(report)) => report.requests.get(verb).copied().unwrap_or(0),
        other => panic!("{other:?}"),
    };
    join_all(client.map().shard_ids().map(ask)).await.iter().sum()
}

#[test]
fn every_name_that_stays_comes_once_across_failovers_splits_and_renames() {
    tell_of(1..4, |cluster| {
        cluster.world.run_for(15_000);
        let [scanner, other]: [User; 2] = users(cluster);
        let mut made = other.begin(async |client: &Client| {
            client.paths(&Caller::root()).mkdir("/top", 0o755).await.unwrap();
            let mut made =
                make(client, Kind::Directory, (0..40).map(|it| format!("/top/{it}"))).await;
            let small = (0..400).map(|it| format!("/top/{}/{it}", it % 40));
            let large = (0..1200 * client.map().shards.len()).map(|it| format!("/top/0/large{it}"));
            made.extend(make(client, Kind::File, small.chain(large)).await);
            made
        });
        assert!(cluster.world.run_until(600_000, || !made.is_empty()));
        let made = made.try_recv().unwrap();

        let pages = Rc::new(Cell::new(0));
        let counted = pages.clone();
        let mut found = scanner.begin(async move |client: &Client| {
            let pause = async || {
                counted.set(counted.get() + 1);
                tokio::time::sleep(Duration::from_millis(300)).await;
            };
            scan(client, &Caller::root(), "/top", pause).await
        });
        assert!(cluster.world.run_until(15_000, || pages.get() > 0));
        // The scan has found these, and has yet to read them.
        let changes = other.begin(async |client: &Client| {
            let (root, mode) = (&Caller::root(), RenameMode::Replace);
            let change = async |number: u32| {
                let [old, new] = ["", "moved"].map(|prefix| format!("/top/{prefix}{number}"));
                let dir = client.paths(root).directory(&old).await.unwrap();
                client.split(root, dir, 0).await.unwrap();
                client.paths(root).rename(old, new, mode).await.unwrap();
            };
            join_all((1..20).map(change)).await
        });
        for server in cluster.hosts_of(Some(Role::Meta)) {
            cluster.kill(server);
            cluster.world.run_for(3000);
            cluster.start(server);
            cluster.world.run_for(3000);
        }
        assert!(cluster.world.run_until(120_000, || !found.is_empty() && !changes.is_empty()));
        assert!(found.try_recv().unwrap() == made);
    });
}

#[test]
fn a_file_that_is_renamed_within_a_long_directory_comes_once() {
    tell_of(1..3, |cluster| {
        cluster.world.run_for(15_000);
        let done = User::on(cluster, 0).begin(async |client: &Client| {
            let root = &Caller::root();
            client.paths(root).mkdir("/top", 0o755).await.unwrap();
            let others = (0..1200 * client.map().shards.len()).map(|it| format!("/top/m{it}"));
            let ends = ["/top/a".into(), "/top/z".into()];
            let made = make(client, Kind::File, others.chain(ends)).await;
            let cross = async || {
                for (old, new) in [("/top/a", "/top/y"), ("/top/z", "/top/b")] {
                    _ = client.paths(root).rename(old, new, RenameMode::Replace).await;
                }
            };
            let found = scan(client, root, "/top", cross).await;
            assert_eq!(found.len(), made.len());
            assert!(BTreeSet::from_iter(found.values()) == BTreeSet::from_iter(made.values()));
        });
        assert!(cluster.world.run_until(600_000, || !done.is_empty()));
    });
}

/// How many files a scan tells twice, if one replaces another after the first page, and the scan then pauses.
fn told_twice_after_a_replacement(pause: Duration) -> usize {
    let twice = Cell::new(0);
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let mut found = User::on(cluster, 0).begin(async move |client: &Client| {
            let root = &Caller::root();
            let dir = client.paths(root).mkdir("/top", 0o755).await.unwrap().file;
            client.split(root, dir, 1).await.unwrap();
            let others = (0..16_400).map(|it| format!("/top/{it}"));
            make(client, Kind::File, others.chain(["/top/y".into(), "/top/z".into()])).await;
            let save = async || {
                _ = client.paths(root).rename("/top/y", "/top/z", RenameMode::Replace).await;
                tokio::time::sleep(pause).await;
            };
            scan(client, root, "/top", save).await
        });
        assert!(cluster.world.run_until(600_000, || !found.is_empty()));
        let found = found.try_recv().unwrap();
        assert!(found.contains_key(&PathBuf::from("/top/z")), "that name was never absent");
        twice.set(found.len() - BTreeSet::from_iter(found.values()).len());
    });
    twice.get()
}

#[test]
fn a_file_that_replaces_another_after_the_snapshot_comes_once() {
    assert_eq!(told_twice_after_a_replacement(Duration::ZERO), 0);
}

#[test]
fn a_slow_scan_keeps_a_replaced_name_and_tells_only_the_file_that_took_it_twice() {
    assert_eq!(told_twice_after_a_replacement(2 * READER_GRACE), 1);
}

#[test]
fn a_user_sees_what_they_may_list_and_small_directories_share_requests() {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        User::on(cluster, 0).run(cluster, async |client: &Client| {
            let (root, user) = (&Caller::root(), &Caller::new(1000, 1000));
            let dirs = ["/top", "/top/closed", "/top/blind", "/top/closed/open"];
            let mut all = Found::new();
            for dir in dirs {
                all.extend(make(client, Kind::Directory, [dir.into()].into_iter()).await);
            }
            all.extend(make(client, Kind::File, dirs.iter().map(|it| format!("{it}/f"))).await);
            for (dir, mode) in [("/top/closed", 0o711), ("/top/blind", 0o744)] {
                let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
                client.paths(root).set_attr(dir, set).await.unwrap();
            }
            let seen = scan(client, user, "/top", async || {}).await.into_keys();
            let expected = ["/top/blind", "/top/blind/?", "/top/closed", "/top/closed/?", "/top/f"];
            assert_eq!(Vec::from_iter(seen), expected.map(PathBuf::from));

            make(client, Kind::Directory, (0..500).map(|it| format!("/top/closed/open/{it}")))
                .await;
            let before = so_far(client, "scan").await;
            assert_eq!(scan(client, root, "/top", async || {}).await.len(), all.len() - 1 + 500);
            let requests = so_far(client, "scan").await - before;
            assert!(requests < 10 * client.map().shards.len() as u64, "{requests}");
        });
    });
}

/// Makes 150 files of `owner`'s in `/tmp`. Each has two names, and so many an inode is not where a name is.
async fn make_linked(client: &Client, owner: &Caller, dir: FileId) -> Vec<Name> {
    let make = async |number| {
        let names = ["a", "b"].map(|it| Name::new(format!("{}.{number}{it}", owner.uid)).unwrap());
        let made = client.make(owner, dir, &names[0], NewNode::new(Kind::File, 0o644)).await;
        client.link(owner, made.unwrap().file, dir, &names[1]).await.unwrap();
        names
    };
    join_all((0..150).map(make)).await.concat()
}

#[test]
fn names_that_are_unlinked_together_go_once_and_only_by_right_whatever_fails_over() {
    tell_of(0..8, |cluster| {
        cluster.world.run_for(15_000);
        let mut rng = cluster.world.rng.fork();
        let [remover, reader]: [User; 2] = users(cluster);
        let (is_sticky, is_split) = (rng.bool(), rng.u8(..4) > 0);
        let (dir, own, others) = remover.run(cluster, async move |client: &Client| {
            let root = &Caller::root();
            let dir = client.paths(root).mkdir("/tmp", 0o755).await.unwrap().file;
            let mode = Some(if is_sticky { 0o1777 } else { 0o777 });
            client.set_attr(root, dir, SetAttr { mode, ..SetAttr::default() }).await.unwrap();
            if is_split {
                client.split(root, dir, 0).await.unwrap();
            }
            let own = make_linked(client, &Caller::new(1000, 1000), dir).await;
            (dir, own, make_linked(client, &Caller::new(1001, 1001), dir).await)
        });
        // One name is another user's, whose file keeps its second name.
        let names = [own, others[..1].to_vec()].concat();
        let look_up = |names: Vec<Name>| {
            async move |client: &Client| {
                let root = &Caller::root();
                let links = async |name| client.stat_at(root, dir, name).await.map(|it| it.links);
                join_all(names.iter().map(links)).await
            }
        };
        let watched = [&names, &others[1..2]].concat();
        assert_eq!(reader.run(cluster, look_up(watched.clone())), [Ok(2); 302]);

        let mut outcomes = remover.begin(async move |client: &Client| {
            client.unlink_all(&Caller::new(1000, 1000), dir, &names).await
        });
        for server in cluster.hosts_of(Some(Role::Meta)) {
            cluster.world.run_for(rng.u64(..2 * cluster.sync_time + 10));
            cluster.kill(server);
            cluster.world.run_for(rng.u64(..3000));
            cluster.start(server);
        }
        assert!(cluster.world.run_until(120_000, || !outcomes.is_empty()));

        let gone = Err(Errno::NotFound);
        let (last, left) = if is_sticky {
            (Err(Errno::NotPermitted), [Ok(2); 2])
        } else {
            (Ok(()), [gone, Ok(1)])
        };
        assert_eq!(outcomes.try_recv().unwrap(), [&[Ok(()); 300][..], &[last]].concat());
        assert_eq!(reader.run(cluster, look_up(watched)), [&[gone; 300][..], &left].concat());
        let usage = reader.run(cluster, async |client: &Client| {
            client.usage(&Caller::root(), Account::User(1000), 2).await.unwrap()
        });
        assert_eq!([usage[0].used.inodes, usage[1].used.inodes], [0, 150]);
    });
}

#[test]
fn a_tree_goes_whole_but_for_what_its_remover_may_not_take_whatever_fails_over() {
    tell_of(0..8, |cluster| {
        cluster.world.run_for(15_000);
        let mut rng = cluster.world.rng.fork();
        let [remover, reader]: [User; 2] = users(cluster);
        let (has_strangers, is_split) = (rng.bool(), rng.u8(..4) > 0);
        let (dir, names) = remover.run(cluster, async move |client: &Client| {
            let (root, user) = (&Caller::root(), &Caller::new(1000, 1000));
            let sticky = SetAttr { mode: Some(0o1777), ..SetAttr::default() };
            client.paths(root).set_attr("/", sticky.clone()).await.unwrap();
            client.paths(user).mkdir("/run", 0o755).await.unwrap();
            client.paths(user).mkdir("/run/out", 0o755).await.unwrap();
            let dir = client.paths(root).mkdir("/run/out/tmp", 0o755).await.unwrap().file;
            client.set_attr(root, dir, sticky).await.unwrap();
            if is_split {
                client.split(root, dir, 0).await.unwrap();
            }
            let names = make_linked(client, user, dir).await;
            let file = client.lookup(user, dir, &names[0]).await.unwrap().file;
            client.link(user, file, FileId::ROOT, &names[0]).await.unwrap();
            if has_strangers {
                make_linked(client, &Caller::new(1001, 1001), dir).await;
            }
            (dir, names)
        });
        let links = |dir, names: Vec<Name>| {
            async move |client: &Client| {
                let root = &Caller::root();
                let links = async |name| client.stat_at(root, dir, name).await.map(|it| it.links);
                join_all(names.iter().map(links)).await
            }
        };
        assert!(reader.run(cluster, links(dir, names.clone())).iter().all(Result::is_ok));

        let mut outcome = remover.begin(async move |client: &Client| {
            client.paths(&Caller::new(1000, 1000)).remove_tree("/run").await
        });
        for server in cluster.hosts_of(Some(Role::Meta)) {
            cluster.world.run_for(rng.u64(..8 * cluster.sync_time + 10));
            cluster.kill(server);
            cluster.world.run_for(rng.u64(..3000));
            cluster.start(server);
        }
        assert!(cluster.world.run_until(240_000, || !outcome.is_empty()));

        let expected = if has_strangers { Err(Errno::NotPermitted) } else { Ok(()) };
        assert_eq!(outcome.try_recv().unwrap(), expected);
        assert_eq!(reader.run(cluster, links(FileId::ROOT, names[..1].to_vec())), [Ok(1)]);
        assert_eq!(reader.run(cluster, links(dir, names)), [Err(Errno::NotFound); 300]);
        let usage = reader.run(cluster, async |client: &Client| {
            client.usage(&Caller::root(), Account::User(1000), 2).await.unwrap()
        });
        let used = Vec::from_iter(usage.iter().map(|it| it.used.inodes));
        assert_eq!(
            used[..1 + usize::from(has_strangers)],
            *if has_strangers { &[3, 150][..] } else { &[1] }
        );
    });
}

#[test]
fn scans_and_unlinks_of_many_names_go_on_while_a_directory_widens() {
    let widths = RefCell::new(BTreeSet::new());
    tell_of(WIDENING_SEEDS.start..WIDENING_SEEDS.start + 12, |cluster| {
        cluster.world.run_for(15_000);
        let [scanner, writer]: [User; 2] = users(cluster);
        let (dir, stayer) = writer.run(cluster, async |client: &Client| {
            let dir = client.paths(&Caller::root()).mkdir("/top", 0o755).await.unwrap().file;
            (dir, make(client, Kind::File, ["/top/first".into()].into_iter()).await)
        });
        let (staying, is_over) = (Rc::new(RefCell::new(stayer)), Rc::new(Cell::new(false)));
        let (stayed, has_ended) = (staying.clone(), is_over.clone());
        let mut scans = scanner.begin(async move |client: &Client| {
            let (root, mut widths) = (&Caller::root(), BTreeSet::new());
            while !has_ended.get() {
                let expected = stayed.borrow().clone();
                let found = scan(client, root, "/top", async || {}).await;
                assert!(expected.iter().all(|(path, file)| found.get(path) == Some(file)));
                widths.insert(client.stat(root, dir).await.unwrap().stripes.count());
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            widths
        });
        let written = writer.begin(async move |client: &Client| {
            for round in 0..30 {
                let names = ["a", "b", "c"].map(|it| format!("{round}{it}"));
                let paths = names.iter().map(|it| format!("/top/{it}"));
                let first = make(client, Kind::File, paths).await.pop_first();
                staying.borrow_mut().extend(first);
                let going = [1, 2].map(|at| Name::new(names[at].clone()).unwrap());
                assert_eq!(client.unlink_all(&Caller::root(), dir, &going).await, [Ok(()); 2]);
            }
            let found = scan(client, &Caller::root(), "/top", async || {}).await;
            assert!(found == *staying.borrow());
            is_over.set(true);
        });
        assert!(cluster.world.run_until(300_000, || !scans.is_empty() && !written.is_empty()));
        widths.borrow_mut().extend(scans.try_recv().unwrap());
    });
    assert!(widths.borrow().len() > 2, "{widths:?}");
}

#[test]
fn fsck_counts_the_same_objects_with_room_for_few_at_a_time() {
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let user = User::on(cluster, 0);
        for number in 0..30 {
            user.run(cluster, async move |client: &Client| {
                let (root, flags) = (&Caller::root(), OpenFlags::WRITE.create_new(0o644));
                let file = client.paths(root).open(format!("/{number}"), flags).await.unwrap();
                file.write(0, &[7; 200_000]).await.and(file.close().await).unwrap();
            });
        }
        let server = cluster.hosts_of(Some(Role::Object))[0];
        cluster.kill(server);
        let mut counts = user.begin(async |client: &Client| {
            let count = async |room| {
                let session = client.session();
                let found = shoal_fsck::check_objects(&session, Depth::Index, room, &drop).await;
                found.map(|it| (it.objects, it.degraded_objects, it.orphan_objects)).unwrap()
            };
            tokio::join!(count(usize::MAX), count(4))
        });
        assert!(cluster.world.run_until(300_000, || !counts.is_empty()));
        let (whole, sliced) = counts.try_recv().unwrap();
        assert!(whole.0 >= 30 && whole.1 > 0 && whole.2 == 0, "{whole:?}");
        assert_eq!(sliced, whole);
    });
}

#[test]
fn nodes_that_list_one_directory_at_once_share_its_pages() {
    const NODES: usize = 300;
    tell_of(1..2, |cluster| {
        cluster.world.run_for(15_000);
        let maker = User::on(cluster, 0);
        let (dir, stripes) = maker.run(cluster, async |client: &Client| {
            let root = &Caller::root();
            let dir = client.paths(root).mkdir("/run", 0o755).await.unwrap().file;
            client.split(root, dir, 0).await.unwrap();
            make(client, Kind::File, (0..100).map(|it| format!("/run/{it}"))).await;
            (dir, client.map().shards.len())
        });
        let start = |node| {
            let host = cluster.world.add_host(format!("node{node}"));
            User::start(cluster, host)
        };
        let nodes = Vec::from_iter((0..NODES).map(start));
        let before = maker.run(cluster, async |client: &Client| so_far(client, "list").await);

        let list = async move |client: &Client| client.list_all(&Caller::root(), dir, false).await;
        let listings = Vec::from_iter(nodes.iter().map(|node| node.begin(list)));
        assert!(cluster.world.run_until(15_000, || listings.iter().all(|it| !it.is_empty())));
        for mut listing in listings {
            assert_eq!(listing.try_recv().unwrap().unwrap().len(), 100);
        }
        let pages =
            maker.run(cluster, async |client: &Client| so_far(client, "list").await) - before;
        assert!(pages < (NODES * stripes / 3) as u64, "{pages} of {}", NODES * stripes);
        println!("{pages} of {}", NODES * stripes);
    });
}
