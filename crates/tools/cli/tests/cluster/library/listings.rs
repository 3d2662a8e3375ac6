//! A listing is one snapshot, and a cheap way to `stat` everything.

use std::cell::Cell;
use std::collections::HashSet;
use std::thread;

use shoal_client::{Attributes, Budget, ListingMemory};
use shoal_proto::meta::NewNode;
use shoal_proto::meta::RenameMode::NoReplace;
use shoal_proto::{Errno, FileId, Kind, Name};
use shoal_testkit::{Role, cluster};
use tokio::join;

use super::*;

async fn fill(client: &Client, dir: FileId, prefix: &str, count: usize) {
    for_each(count, async |number| {
        let name = Name::new(format!("{prefix}{number}")).unwrap();
        client.make(&ROOT, dir, &name, NewNode::new(Kind::File, 0o644)).await.unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_being_renamed_shows_once_also_while_the_directory_splits() {
    const MOVERS: usize = 16;
    let cluster = cluster!();
    let [mover, lister, filler] = clients(&cluster).await;

    // The last round has several pages on each stripe.
    for (round, bystanders) in [1500, 1500, 1500, 15_000].into_iter().enumerate() {
        let path = format!("/{round}");
        let dir = root(&mover).mkdir(&path, 0o755).await.unwrap().file;
        fill(&mover, dir, "0-", MOVERS).await;
        let (is_full, listings) = (Cell::new(false), Cell::new(0));
        let is_done = || is_full.get() && listings.get() >= 10;

        let rename = for_each(MOVERS, async |file| {
            let name = |step: u64| Name::new(format!("{}-{file}", step * 7919 % 1000)).unwrap();
            for step in (0..).take_while(|_| !is_done()) {
                mover
                    .rename(&ROOT, dir, &name(step), dir, &name(step + 1), NoReplace)
                    .await
                    .unwrap();
            }
        });
        let list = async {
            while !is_done() {
                let names = names(&lister, &path).await;
                let files = names.iter().filter_map(|name| name.split_once('-')?.1.parse().ok());
                let mut files: Vec<usize> = files.collect();
                files.sort_unstable();
                assert_eq!(files, Vec::from_iter(0..MOVERS));
                listings.set(listings.get() + usize::from(is_full.get()));
            }
        };
        let grow = async {
            fill(&filler, dir, "5", bystanders).await;
            is_full.set(true);
        };
        join!(rename, list, grow);
        assert!(root(&lister).stat(&path).await.unwrap().stripes.is_split());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_lister_holds_nobody_up_and_keeps_its_snapshot_through_a_restart_of_all_servers() {
    let cluster = cluster!();
    let [lister, changer] = clients(&cluster).await;
    let dir = root(&changer).mkdir("/dir", 0o755).await.unwrap().file;
    fill(&changer, dir, "old", 40_000).await;
    let count_old = async |mut listing: shoal_client::Listing| {
        let mut count = 0;
        while let Some(listed) = listing.next().await? {
            assert!(listed.name.as_bytes().starts_with(b"old"));
            count += 1;
        }
        Ok::<_, Errno>(count)
    };

    let paused = lister.list(&ROOT, dir, true).await.unwrap();
    let outliving = lister.list(&ROOT, dir, true).await.unwrap();
    fill(&changer, dir, "other", 100).await;
    for_each(100, async |number| {
        root(&changer).unlink(format!("/dir/old{number}")).await.unwrap();
        assert_eq!(root(&lister).stat(format!("/dir/old{number}")).await, Err(Errno::NotFound));
    })
    .await;
    assert_eq!(count_old(paused).await, Ok(40_000));

    cluster.names(Role::Meta).iter().for_each(|server| cluster.restart(server));
    assert_eq!(count_old(outliving).await, Ok(40_000));
    assert_eq!(names(&lister, "/dir").await.len(), 40_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn ls_l_of_400_000_names_takes_at_most_2_000_requests() {
    let cluster = cluster!(meta: 4);
    let [lister, maker] = clients(&cluster).await;
    let dir = root(&maker).mkdir("/run", 0o755).await.unwrap().file;
    fill(&maker, dir, "restart.", 400_000).await;
    // Some were renamed into place, so that their inodes are not with their names.
    for_each(10_000, async |number| {
        let [from, to] = ["restart", "renamed"].map(|name| format!("/run/{name}.{number}"));
        root(&maker).rename(from, to, NoReplace).await.unwrap();
    })
    .await;

    let before = Counts::take(&maker).await;
    let (mut listing, mut count) = (root(&lister).list("/run", true).await.unwrap(), 0);
    while let Some(listed) = listing.next().await.unwrap() {
        let attr = root(&lister).lstat(format!("/run/{}", listed.name)).await.unwrap();
        assert!(lister.xattrs(&ROOT, attr.file).await.unwrap().is_empty());
        assert_eq!(Some(attr), listed.attr);
        count += 1;
    }
    let counts = Counts::take(&maker).await.since(&before);
    println!("{counts:?}");
    assert_eq!(count, 400_000);
    assert!(counts.total() <= 2000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_glob_fetches_names_alone_and_the_stats_that_follow_fetch_whole_pages() {
    const NAMES: u64 = 30_000;
    let cluster = cluster!(meta: 4);
    let [lister, maker] = clients(&cluster).await;
    let dir = root(&maker).mkdir("/run", 0o755).await.unwrap().file;
    fill(&maker, dir, "restart.", NAMES as usize).await;
    lister.stat(&ROOT, dir).await.unwrap();

    let memory = ListingMemory::new(Budget::unlimited());
    drop(lister.list_within(&memory, &ROOT, dir, Attributes::Cached).await.unwrap());
    let names = || (0..NAMES).map(|number| Name::new(format!("restart.{number}")).unwrap());
    assert!(names().all(|name| !lister.is_cached(dir, &name)));

    let before = Counts::take(&maker).await;
    for name in names() {
        lister.stat_at(&ROOT, dir, &name).await.unwrap();
    }
    let counts = Counts::take(&maker).await.since(&before);
    assert!(counts.total() < NAMES / 20, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn names_that_are_unlinked_together_share_requests_and_each_has_its_own_outcome() {
    let cluster = cluster!(meta: 4);
    let [client] = clients(&cluster).await;
    let dir = root(&client).mkdir("/run", 0o755).await.unwrap().file;
    fill(&client, dir, "f", 4000).await;
    root(&client).mkdir("/run/sub", 0o755).await.unwrap();
    let name = |text: &str| Name::new(text).unwrap();

    let before = Counts::take(&client).await;
    let most = Vec::from_iter((2..4000).map(|number| name(&format!("f{number}"))));
    assert!(client.unlink_all(&ROOT, dir, &most).await.iter().all(Result::is_ok));
    let counts = Counts::take(&client).await.since(&before);
    assert!(counts.total() < 400, "{counts:?}");

    let outcomes = client.unlink_all(&ROOT, dir, &["sub", "f1", "f2", "f0"].map(name)).await;
    assert_eq!(outcomes, [Err(Errno::IsDirectory), Ok(()), Err(Errno::NotFound), Ok(())]);
    assert_eq!(names(&client, "/run").await, ["sub"]);
}

#[test]
fn ls_of_a_large_directory_shows_one_snapshot_while_leaders_die() {
    const NAMES: usize = 200_000;
    let cluster = cluster!(mounts: 1);
    let made = cluster.json(&format!("bench checkpoint --clients 100 --ranks {NAMES} --bytes 0"));
    let dir = cluster.mount(0).join(made["directory"].as_str().unwrap().trim_matches('/'));
    let list = || std::fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().file_name());
    let mut slow = list();
    let mut seen = HashSet::from([slow.next().unwrap()]);

    thread::scope(|scope| {
        let deaths = scope.spawn(|| {
            for server in cluster.names(Role::Meta) {
                cluster.restart(server);
                cluster.wait_until_healthy();
            }
        });
        while !deaths.is_finished() {
            assert_eq!(list().count(), NAMES);
        }
    });
    std::fs::write(dir.join("late"), "").unwrap();
    slow.for_each(|name| assert!(seen.insert(name)));
    assert_eq!(seen.len(), NAMES);
}
