//! Trees whose shards are of different times, used and then repaired.

mod busy;
mod closure;
mod last_copies;
mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use shoal_client::OpenFlags;
use shoal_proto::manager::Verb;
use shoal_proto::meta::{Change, RenameMode, SetAttr};
use shoal_proto::quota::{Account, QUOTA_MASTER, SetLimit};
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Caller, Errno, FileId, Kind, ShardId};
use tokio::time::timeout;

use super::stories::{back_up, delete_and_wait, walk, write};
use super::*;
use crate::user::{User, tell_of};

/// A call in a directory whose stripes disagree may wait for the repair.
const PATIENCE: Duration = Duration::from_secs(3);

/// Changes a small tree at random. Most calls fail.
fn stir(cluster: &mut Cluster, calls: usize) {
    let seed = cluster.world.rng.u64(..);
    let stir = async move |client: &Client, _: &Operator| {
        let (root, mut rng) = (Caller::root(), fastrand::Rng::with_seed(seed));
        let paths = client.paths(&root);
        for _ in 0..calls {
            let [from, to] = [(); 2].map(|()| {
                String::from_iter((0..rng.u8(1..4)).map(|_| format!("/{}", rng.u8(..5))))
            });
            let call = async {
                match rng.u8(..16) {
                    0..4 => paths.mkdir(from, 0o755).await.map(drop),
                    4..7 if from.len() > 2 => {
                        paths.open(from, OpenFlags::WRITE.create_new(0o644)).await?.close().await
                    }
                    7 if to.len() > 2 => paths.link(from, to).await.map(drop),
                    8 => paths.unlink(from).await,
                    9 => paths.rmdir(from).await,
                    10 => client
                        .split(&root, paths.stat(from).await?.file, rng.u16(2..5))
                        .await
                        .map(drop),
                    _ => paths.rename(from, to, RenameMode::Replace).await,
                }
            };
            _ = timeout(PATIENCE, call).await;
        }
    };
    operate(cluster, stir).unwrap();
}

/// The inode at each path that [`stir`] uses.
fn look(cluster: &mut Cluster) -> BTreeMap<String, FileId> {
    let look = async |client: &Client, _: &Operator| {
        let (root, mut found, mut agenda) = (Caller::root(), BTreeMap::new(), vec![String::new()]);
        while let Some(dir) = agenda.pop() {
            for path in (0..5).map(|it| format!("{dir}/{it}")) {
                if let Ok(Ok(attr)) = timeout(PATIENCE, client.paths(&root).lstat(&path)).await {
                    agenda.extend(
                        (attr.kind == Kind::Directory && path.len() < 8).then(|| path.clone()),
                    );
                    found.insert(path, attr.file);
                }
            }
        }
        found
    };
    operate(cluster, look).unwrap()
}

/// Returns the paths that the repair has said that it removes.
fn repair_aloud(cluster: &mut Cluster) -> BTreeSet<PathBuf> {
    let repair = async |client: &Client, operator: &Operator| {
        let told = RefCell::new(BTreeSet::new());
        let removing = &|path: &Path, _: Option<&Path>| _ = told.borrow_mut().insert(path.into());
        let (options, mut done) = (Options { removing, ..Options::default() }, Repairs::default());
        let Findings { tree, .. } =
            shoal_fsck::repair(client, operator, options, &mut done).await.unwrap();
        assert_eq!(tree.flaws, [""; 0]);
        assert_eq!(walk(client).await, tree.files + tree.directories);
        told.take()
    };
    operate(cluster, repair).unwrap()
}

#[test]
fn a_damaged_tree_that_has_been_used_is_repaired_and_no_path_goes_untold() {
    tell_at_level_5(0..20, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        let backups = ["a", "b", "c"].map(|name| {
            stir(cluster, 200);
            back_up(cluster, &dir.path().join(name), LIMIT)
        });
        let times = [(); 64].map(|()| cluster.world.rng.usize(..3));
        restore(cluster, |group| &backups[times[group.0 as usize]]);
        cluster.world.run_for(15_000);
        stir(cluster, 100);
        let (before, told, after) = (look(cluster), repair_aloud(cluster), look(cluster));
        // Two stripes may have had one name for different inodes. The loser is in lost+found.
        let is_replaced = |path: &str| after.get(path).is_some_and(|it| *it != before[path]);
        for path in before.keys().filter(|path| !after.contains_key(*path)) {
            let dir = path.rsplit_once('/').unwrap().0;
            let has_gone_with_dir =
                !dir.is_empty() && (!after.contains_key(dir) || is_replaced(dir));
            assert!(has_gone_with_dir || told.contains(Path::new(path)), "{path} of {told:?}");
        }
        assert_eq!(repair(cluster).unwrap().1, Repairs::default());
    });
}

const PLACES: usize = 8;

/// Moves a file from each of some directories into the next, and then takes half of the shards back.
fn restore_half_of_some_renames(cluster: &mut Cluster, is_immutable: bool) {
    restore_renames_on(cluster, is_immutable, |group| group.0 % 2 == 1);
}

/// The other shards get a backup from before the renames.
fn restore_renames_on(
    cluster: &mut Cluster,
    is_immutable: bool,
    has_them: impl Fn(GroupId) -> bool,
) {
    let dir = tempfile::tempdir().unwrap();
    cluster.world.run_for(15_000);
    let backups = ["staged", "final"].map(|stage| {
        let work = async move |client: &Client, _: &Operator| {
            let root = Caller::root();
            let paths = client.paths(&root);
            for place in 0..PLACES {
                let (staged, done) =
                    (format!("/{place}/staged"), format!("/{}/final", (place + 1) % PLACES));
                if stage == "staged" {
                    paths.mkdir(format!("/{place}"), 0o755).await.unwrap();
                    let file = paths.open(staged, OpenFlags::WRITE.create_new(0o644)).await;
                    file.unwrap().close().await.unwrap();
                } else {
                    paths.rename(staged, &done, RenameMode::Replace).await.unwrap();
                    let set = SetAttr { is_immutable: Some(is_immutable), ..SetAttr::default() };
                    client
                        .set_attr(&root, paths.stat(done).await.unwrap().file, set)
                        .await
                        .unwrap();
                }
            }
        };
        operate(cluster, work).unwrap();
        back_up(cluster, &dir.path().join(stage), LIMIT)
    });
    restore(cluster, |group| &backups[usize::from(has_them(group))]);
}

fn undo_half_of_some_renames(cluster: &mut Cluster, is_immutable: bool) {
    restore_half_of_some_renames(cluster, is_immutable);
    cluster.world.run_for(15_000);
}

/// The old and the new path of each file that has both.
async fn twice_named(client: &Client) -> Vec<[String; 2]> {
    let (root, mut found) = (Caller::root(), Vec::new());
    for place in 0..PLACES {
        let both = [format!("/{place}/staged"), format!("/{}/final", (place + 1) % PLACES)];
        let paths = client.paths(&root);
        if paths.stat(&both[0]).await.is_ok() && paths.stat(&both[1]).await.is_ok() {
            found.push(both);
        }
    }
    assert!(!found.is_empty());
    found
}

#[test]
fn an_unlink_before_the_repair_destroys_no_file_under_its_other_name() {
    tell_at_level_5(0..2, |cluster| {
        undo_half_of_some_renames(cluster, false);
        let clear_staging = async |client: &Client, _: &Operator| {
            let twice_named = twice_named(client).await;
            for [staged, _] in &twice_named {
                client.paths(&Caller::root()).unlink(staged).await.unwrap();
            }
            sleep(2 * READER_GRACE).await;
            let problems = client.session().managers().status().await.unwrap().problems;
            assert!(problems.iter().any(|it| it.contains("shoal fsck --repair")), "{problems:?}");
            twice_named
        };
        let twice_named = operate(cluster, clear_staging).unwrap();
        assert_eq!(repair(cluster).unwrap().1.removed, [].into());
        let check = async move |client: &Client, _: &Operator| {
            sleep(2 * READER_GRACE).await;
            for [_, path] in &twice_named {
                assert_eq!(client.paths(&Caller::root()).stat(path).await.unwrap().links, 1);
            }
        };
        operate(cluster, check).unwrap();
    });
}

#[test]
fn an_immutable_file_without_a_name_is_adopted() {
    tell_of(0..2, |cluster| {
        undo_half_of_some_renames(cluster, true);
        assert!(!repair(cluster).unwrap().1.lost_and_found.is_empty());
    });
}

#[test]
fn the_objects_of_shards_that_came_after_the_backup_are_orphans() {
    tell_of(0..1, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        let backup = back_up(cluster, dir.path(), LIMIT);
        cluster.add_server(Role::Meta);
        cluster.world.run_for(30_000);
        let shards = backup.shards();
        let write = async move |client: &Client, _: &Operator| {
            let root = Caller::root();
            let paths = client.paths(&root);
            for dir in (0..).map(|it| format!("/{it}")) {
                paths.mkdir(&dir, 0o755).await.unwrap();
                if usize::from(paths.stat(&dir).await.unwrap().file.shard().0) >= shards {
                    let file =
                        paths.open(dir + "/f", OpenFlags::WRITE.create_new(0o644)).await.unwrap();
                    file.write(0, &[1; 100_000]).await.unwrap();
                    return file.close().await.unwrap();
                }
            }
        };
        operate(cluster, write).unwrap();
        restore(cluster, |_| &backup);
        cluster.kill(cluster.hosts_of(Some(Role::Meta)).pop().unwrap());
        assert_eq!(repair(cluster).unwrap().0.objects.orphan_objects, 1);
    });
}

#[test]
fn a_kept_file_whose_objects_a_restore_lacks_is_listed() {
    let keep_for = |cluster: &mut Cluster, seconds| {
        let retention = Some(Duration::from_secs(seconds));
        let set = SetLimit { retention, ..SetLimit::hard(Account::Project(0), None, None) };
        let set = async move |_: &Client, it: &Operator| {
            it.change(QUOTA_MASTER, Change::SetLimit(set)).await
        };
        operate(cluster, set).unwrap().unwrap();
        cluster.world.run_for(30_000);
    };
    tell_of(0..1, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        keep_for(cluster, 3600);
        write(cluster, 0..1, 0);
        delete_and_wait(cluster, 0..1);
        let backup = back_up(cluster, dir.path(), LIMIT);
        keep_for(cluster, 0);
        restore(cluster, |_| &backup);
        assert_eq!(repair(cluster).unwrap().1.written_off.len(), 1);
    });
}

#[test]
fn a_vouch_calls_for_no_repair_because_a_newcomer_is_empty() {
    tell_of(0..1, |cluster| {
        cluster.world.run_for(15_000);
        let metas = cluster.hosts_of(Some(Role::Meta));
        metas[..2].iter().for_each(|&host| cluster.kill(host));
        cluster.start(metas[1]);
        cluster.add_server(Role::Meta);
        cluster.world.run_for(90_000);
        cluster.operate(metas[0], Verb::Vouch);
        let health = async |client: &Client, _: &Operator| {
            audit::eventually(SETTLING, || audit::problems(client)).await
        };
        operate(cluster, health).unwrap().unwrap();
    });
}

#[test]
fn a_write_before_the_repair_spares_a_file_under_its_other_name() {
    tell_of(0..4, |cluster| {
        // The job is there before the shards are.
        restore_half_of_some_renames(cluster, false);
        let job = User::on(cluster, 1);
        let mut staging = job.begin(async |client| {
            let stage = async |place| {
                let path = format!("/{place}/staged");
                let file = client.paths(&Caller::root()).open(path, OpenFlags::WRITE).await?;
                file.write(0, b"next").await.and(file.close().await)
            };
            futures_util::future::join_all((0..PLACES).map(stage)).await
        });
        cluster.world.run_for(25_000);
        assert!(staging.try_recv().is_err(), "the job has not waited");
        assert!(crate::outages::status(cluster).closed_shards_problem().is_some());
        repair(cluster).unwrap();
        cluster.world.run_for(5000);
        assert!(staging.try_recv().unwrap().contains(&Err(Errno::NotPermitted)));
        let check = async |client: &Client, _: &Operator| {
            for [_, done] in twice_named(client).await {
                assert_eq!(client.paths(&Caller::root()).stat(done).await.unwrap().size, 0);
            }
        };
        operate(cluster, check).unwrap();
    });
}

#[test]
fn a_write_to_a_name_that_has_come_back_spares_the_renamed_file() {
    let cluster = &mut Cluster::boot(0);
    undo_half_of_some_renames(cluster, false);
    let stage_again = async |client: &Client, _: &Operator| {
        let (root, twice_named) = (Caller::root(), twice_named(client).await);
        let paths = client.paths(&root);
        for [staged, _] in &twice_named {
            assert_eq!(paths.open(staged, OpenFlags::WRITE).await.err(), Some(Errno::NotPermitted));
            let (file, set) = (
                paths.stat(staged).await.unwrap().file,
                SetAttr { size: Some(1), ..SetAttr::default() },
            );
            assert_eq!(client.set_attr(&root, file, set).await.err(), Some(Errno::NotPermitted));
        }
        for flags in [OpenFlags::WRITE.create_new(0o644), OpenFlags::WRITE] {
            paths.open("/0/new", flags).await.unwrap().close().await.unwrap();
        }
        paths.unlink("/0/new").await.unwrap();
    };
    let count = async |client: &Client, _: &Operator| twice_named(client).await.len();
    assert_eq!(repair(cluster).unwrap().1.overnamed_inodes.len(), operate(cluster, count).unwrap());
    operate(cluster, stage_again).unwrap();
    let choose = async |client: &Client, _: &Operator| {
        let root = Caller::root();
        let paths = client.paths(&root);
        for [staged, done] in twice_named(client).await {
            paths.unlink(&staged).await.unwrap();
            paths.link(&done, &staged).await.unwrap();
            paths.open(done, OpenFlags::WRITE).await.unwrap().close().await.unwrap();
        }
    };
    operate(cluster, choose).unwrap();
}
