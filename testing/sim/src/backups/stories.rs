//! Stories of what the object servers keep for a backup and after a restore, and of repairs.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures_util::future::try_join_all;
use shoal_client::{File, OpenFlags};
use shoal_proto::manager::{Request, Verb};
use shoal_proto::marks::{self, Mark};
use shoal_proto::recovery::Retention;
use shoal_proto::{Caller, Errno};

use super::*;
use crate::perform::DIRECT_READ;
use crate::server::Drive;
use crate::user::tell_of;
use crate::{BACKUP_SEEDS, PACK_SEEDS};

const FILES: u8 = 20;
const SURVIVORS: u8 = 6;
pub const FILE_BYTES: usize = 70_000;
/// The grace of the deleted files, that of the emptied pack, and some rounds of collection.
const EMPTYING: u64 = 130_000;

fn pack_seeds() -> std::ops::Range<u64> {
    PACK_SEEDS.start..PACK_SEEDS.start + 2
}

pub fn back_up(cluster: &mut Cluster, dir: &Path, limit: u64) -> Backup {
    let dir = dir.to_owned();
    let take =
        async move |_: &Client, it: &Operator| shoal_backup::take(it, &dir, limit, &drop).await;
    operate(cluster, take).unwrap().unwrap()
}

/// Each file is filled with its number. Several share a pack.
pub fn write(cluster: &mut Cluster, numbers: std::ops::Range<u8>, offset: usize) {
    let write = async move |client: &Client, _: &Operator| {
        let (root, mut files) = (Caller::root(), Vec::new());
        let flags = if offset == 0 { OpenFlags::WRITE.create_new(0o644) } else { OpenFlags::WRITE };
        for nth in numbers.clone() {
            let file = client.paths(&root).open(format!("/{nth}"), flags).await.unwrap();
            file.write(offset as u64, &[nth; FILE_BYTES]).await.unwrap();
            files.push(file);
        }
        client.session().suspect_congestion();
        try_join_all(files.into_iter().map(File::close)).await.unwrap();
    };
    operate(cluster, write).unwrap();
}

pub fn delete_and_wait(cluster: &mut Cluster, numbers: std::ops::Range<u8>) {
    let delete = async move |client: &Client, _: &Operator| {
        for nth in numbers.clone() {
            client.paths(&Caller::root()).unlink(format!("/{nth}")).await.unwrap();
        }
    };
    operate(cluster, delete).unwrap();
    cluster.world.run_for(EMPTYING);
}

pub fn read(cluster: &mut Cluster, path: String) -> Vec<u8> {
    try_read(cluster, path, 4 * FILE_BYTES).unwrap()
}

fn try_read(cluster: &mut Cluster, path: String, len: usize) -> Result<Vec<u8>, Errno> {
    let read = async move |client: &Client, _: &Operator| {
        let file = client.paths(&Caller::root()).open(&path, DIRECT_READ).await?;
        Ok(file.read(0, len).await?.to_vec())
    };
    operate(cluster, read).unwrap()
}

fn look(cluster: &mut Cluster) -> (shoal_fsck::Objects, Option<Retention>) {
    let look = async |client: &Client, _: &Operator| {
        let findings = shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await.unwrap();
        (findings.objects, client.session().recovery().await.unwrap().backup)
    };
    operate(cluster, look).unwrap()
}

/// Writes a pack, takes a backup, and has the pack emptied.
fn empty_a_pack(cluster: &mut Cluster, dir: &Path, limit: u64) -> Backup {
    cluster.world.run_for(15_000);
    write(cluster, 0..FILES, 0);
    let backup = back_up(cluster, &dir.join("first"), limit);
    delete_and_wait(cluster, SURVIVORS..FILES);
    assert!(marks::take().contains_key(&Mark("a file was moved out of a sparse pack")));
    backup
}

#[test]
fn a_file_whose_pack_was_emptied_after_the_backup_is_restored_to_the_byte() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = empty_a_pack(cluster, dir.path(), LIMIT);
        restore(cluster, |_| &backup);
        assert_eq!(repair(cluster).unwrap().1, Repairs::default());
        for nth in 0..FILES {
            assert!(read(cluster, format!("/{nth}")) == [nth; FILE_BYTES]);
        }
    });
}

#[test]
fn an_emptied_pack_stays_until_the_next_backup_is_saved() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        empty_a_pack(cluster, dir.path(), LIMIT);
        // Its count of the quotas is an attempt that is not saved.
        repair(cluster).unwrap();
        cluster.world.run_for(EMPTYING);
        let (objects, retention) = look(cluster);
        assert_eq!((objects.retained_objects, objects.orphan_objects), (1, 0));
        assert!(retention.is_some_and(|it| it.is_whole && it.bytes > 0), "{retention:?}");

        back_up(cluster, &dir.path().join("second"), LIMIT);
        cluster.world.run_for(EMPTYING);
        let (objects, retention) = look(cluster);
        assert_eq!((objects.retained_objects, objects.orphan_objects), (0, 0));
        assert!(retention.is_some_and(|it| it.is_whole && it.bytes == 0), "{retention:?}");
    });
}

#[test]
fn a_backup_that_is_killed_after_its_manifest_does_not_verify_but_can_be_restored() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        write(cluster, 0..1, 0);
        back_up(cluster, &dir.path().join("first"), LIMIT).verify().unwrap();
        let (path, second) = (dir.path().join("second"), dir.path().join("second"));
        let host = cluster.start_operator(async move |_, operator| {
            _ = shoal_backup::take(operator, &path, LIMIT, &drop).await;
        });
        cluster.world.run_until(AUDIT_LIMIT, || second.join("manifest").exists());
        cluster.world.kill(host);

        let backup = Backup::open(&second).unwrap();
        assert!(backup.verify().is_err_and(|it| it.to_string().contains("intact")));
        restore(cluster, |_| &backup);
        assert!(read(cluster, "/0".into()) == [0; FILE_BYTES]);
    });
}

#[test]
fn at_its_bound_a_backup_stays_whole_and_sparse_packs_wait_for_the_next() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        write(cluster, 0..FILES, 0);
        back_up(cluster, &dir.path().join("first"), FILE_BYTES as u64);
        delete_and_wait(cluster, SURVIVORS..FILES);
        let (objects, retention) = look(cluster);
        assert!(retention.is_some_and(|it| it.is_whole), "{retention:?}");
        assert_eq!(objects.orphan_objects, 0);

        back_up(cluster, &dir.path().join("second"), LIMIT);
        cluster.world.run_for(EMPTYING);
        let sparse = operate(cluster, async |client, _| audit::sparse_packs(client).await);
        assert_eq!(sparse.unwrap(), Ok(()));
    });
}

#[test]
fn with_a_bound_of_zero_a_backup_retains_nothing_and_is_no_longer_whole() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = empty_a_pack(cluster, dir.path(), 0);
        let (objects, retention) = look(cluster);
        assert_eq!((objects.retained_objects, objects.orphan_objects), (0, 0));
        assert!(retention.is_some_and(|it| !it.is_whole), "{retention:?}");
        restore(cluster, |_| &backup);
        assert_eq!(repair(cluster).unwrap().1.written_off.len(), usize::from(FILES));
    });
}

#[test]
fn a_restore_erases_no_later_file_until_collection_is_resumed() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        let earlier = back_up(cluster, &dir.path().join("earlier"), LIMIT);
        write(cluster, 7..8, 0);
        let later = back_up(cluster, &dir.path().join("later"), LIMIT);
        restore(cluster, |_| &earlier);
        cluster.world.run_for(EMPTYING);
        restore(cluster, |_| &later);
        assert!(read(cluster, "/7".into()) == [7; FILE_BYTES]);

        restore(cluster, |_| &earlier);
        assert_eq!(repair(cluster).unwrap().0.objects.orphan_objects, 1);
        cluster.order(Request::ResumeCollection);
        cluster.world.run_for(30_000);
        assert_eq!(look(cluster).0.orphan_objects, 0);
    });
}

#[test]
fn a_repaired_file_keeps_the_bytes_that_are_left_and_is_whole_once_the_rest_is_overwritten() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        for (nth, offset) in [(1, 0), (2, 0), (2, FILE_BYTES), (3, 0)] {
            write(cluster, nth..nth + 1, offset);
        }
        let backup = back_up(cluster, dir.path(), LIMIT);
        write(cluster, 2..3, FILE_BYTES);
        delete_and_wait(cluster, 1..2);
        restore(cluster, |_| &backup);
        let (findings, repairs) = repair(cluster).unwrap();
        assert_eq!((findings.tree.files, repairs.written_off.len()), (3, 2));
        assert_eq!(findings.objects.written_off_inodes, repairs.written_off);
        assert_eq!(try_read(cluster, "/1".into(), 1), Err(Errno::Io));
        assert_eq!(try_read(cluster, "/2".into(), FILE_BYTES + 1), Err(Errno::Io));
        assert!(try_read(cluster, "/2".into(), FILE_BYTES).unwrap() == [2; FILE_BYTES]);

        write(cluster, 2..3, FILE_BYTES / 2);
        assert_eq!(look(cluster).0.written_off_objects, 2);
        write(cluster, 2..3, FILE_BYTES);
        assert!(read(cluster, "/2".into()) == [2; 2 * FILE_BYTES]);
        assert_eq!(look(cluster).0.written_off_objects, 1);
    });
}

/// Nothing that runs knows of the later servers: the restored map lacks them, and all the others' disks are new.
#[test]
fn a_repair_gives_up_nothing_that_unknown_stopped_servers_have() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.world.run_for(15_000);
        write(cluster, 0..1, 0);
        write(cluster, 1..FILES, 0);
        let backup = back_up(cluster, dir.path(), LIMIT);
        let earlier = cluster.hosts_of(Some(Role::Object));
        earlier.iter().for_each(|_| cluster.add_server(Role::Object));
        let later = cluster.hosts_of(Some(Role::Object)).split_off(earlier.len());
        cluster.world.run_for(15_000);
        earlier.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
        cluster.world.run_for(60_000);

        restore(cluster, |_| &backup);
        earlier.iter().chain(&later).for_each(|&host| cluster.kill(host));
        for &host in &earlier {
            cluster.put_in(host, Drive::empty());
            cluster.start(host);
        }
        cluster.world.run_for(15_000);
        cluster.operate(earlier[0], Verb::Vouch);
        let listed = repair(cluster).unwrap().1.written_off;
        cluster.order(Request::ResumeCollection);
        cluster.world.run_for(EMPTYING);

        later.iter().for_each(|&host| cluster.start(host));
        cluster.world.run_for(EMPTYING);
        for nth in 0..FILES {
            assert!(read(cluster, format!("/{nth}")) == [nth; FILE_BYTES]);
        }
        assert_eq!(listed.len(), usize::from(FILES));
        let (Findings { objects, .. }, repairs) = repair(cluster).unwrap();
        assert_eq!(repairs.reinstated_objects, objects.objects);
        let amiss =
            [objects.written_off_objects, objects.returned_objects, objects.degraded_objects];
        assert_eq!(amiss, [0; 3]);
    });
}

#[test]
fn a_repair_takes_no_drain_for_leave_to_do_without_a_server() {
    tell_of(pack_seeds(), |cluster| {
        cluster.world.run_for(15_000);
        let holders = cluster.hosts_of(Some(Role::Object));
        let bytes = |cluster: &Cluster, host| cluster.servers[&host].drive.fragment_bytes();
        let before = Vec::from_iter(holders.iter().map(|&host| (host, bytes(cluster, host))));
        write(cluster, 7..8, 0);
        let (lost, _) = before.into_iter().max_by_key(|it| bytes(cluster, it.0) - it.1).unwrap();
        holders.iter().for_each(|&host| cluster.kill(host));
        holders.iter().for_each(|_| cluster.add_server(Role::Object));
        holders.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
        cluster.world.run_for(EMPTYING);
        let names = Vec::from_iter(holders.iter().map(|&it| cluster.world.name(it).to_owned()));
        let [refused, done] = [Vec::new(), names].map(|without| {
            let repair = async move |client: &Client, operator: &Operator| {
                let options = Options { without: &without, ..Options::default() };
                shoal_fsck::repair(client, operator, options, &mut Repairs::default()).await
            };
            operate(cluster, repair).unwrap()
        });
        assert!(matches!(refused, Err(shoal_fsck::Error::Stopped(_))), "{refused:?}");
        assert_eq!(done.unwrap().objects.written_off_objects, 1);
        cluster.world.run_for(EMPTYING);

        holders.iter().filter(|&&host| host != lost).for_each(|&host| cluster.start(host));
        cluster.world.run_for(30_000);
        assert!(read(cluster, "/7".into()) == [7; FILE_BYTES]);
        assert_eq!(repair(cluster).unwrap().1.reinstated_objects, 1);
        assert_eq!(look(cluster).0.degraded_objects, 0);
    });
}

/// That leaves every kind of flaw, as a vouch for some shards' old disks does.
#[test]
fn a_repair_makes_a_sound_tree_of_shards_that_are_of_different_times() {
    let total = RefCell::new(Repairs::default());
    tell_of(BACKUP_SEEDS.start..BACKUP_SEEDS.start + 12, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        cluster.clients.clone().into_iter().for_each(|host| cluster.start(host));
        let backups = ["earlier", "later"].map(|name| {
            cluster.world.run_for(10_000);
            back_up(cluster, &dir.path().join(name), LIMIT)
        });
        cluster.clients.clone().into_iter().for_each(|host| cluster.kill(host));
        let first = cluster.world.rng.usize(..2);
        restore(cluster, |group| &backups[(first + group.0 as usize) % 2]);
        let (findings, repairs) = repair(cluster).unwrap();
        let reached = operate(cluster, async |client, _| walk(client).await).unwrap();
        assert_eq!(reached, findings.tree.files + findings.tree.directories);
        assert_eq!(repair(cluster).unwrap().1, Repairs::default());

        let mut total = total.borrow_mut();
        total.mended_flaws += repairs.mended_flaws;
        total.corrected_quotas += repairs.corrected_quotas;
        total.lost_and_found.extend(repairs.lost_and_found);
        total.removed.extend(repairs.removed);
    });
    let Repairs { mended_flaws, corrected_quotas, lost_and_found, removed, .. } = total.take();
    assert!(mended_flaws > 20 && corrected_quotas > 0, "{mended_flaws}, {corrected_quotas}");
    assert!(!lost_and_found.is_empty() && !removed.is_empty());
}

/// Restores shard 0, which has the root's names, from another time than the other shards. Before the later
/// backup, nested directories are made, on several shards.
fn restore_root_apart(cluster: &mut Cluster, is_root_later: bool) {
    let dir = tempfile::tempdir().unwrap();
    cluster.world.run_for(15_000);
    let earlier = back_up(cluster, &dir.path().join("earlier"), LIMIT);
    make_directories(cluster, nested_paths().collect());
    let later = back_up(cluster, &dir.path().join("later"), LIMIT);
    restore(cluster, |group| if (group.0 == 0) == is_root_later { &later } else { &earlier });
    cluster.world.run_for(15_000);
}

fn nested_paths() -> impl Iterator<Item = String> {
    (1..20).map(|depth| "/d".repeat(depth))
}

fn make_directories(cluster: &mut Cluster, paths: Vec<String>) {
    let make = async move |client: &Client, _: &Operator| {
        for path in &paths {
            client.paths(&Caller::root()).mkdir(path, 0o755).await.unwrap();
        }
    };
    operate(cluster, make).unwrap();
}

#[test]
fn a_repair_lets_only_root_into_lost_and_found() {
    tell_at_level_5(pack_seeds(), |cluster| {
        restore_root_apart(cluster, false);
        make_directories(cluster, vec!["/lost+found".into()]);
        assert!(matches!(repair(cluster), Err(Failure::Damage(it)) if it.contains("Exposed")));
        let remove = async |client: &Client, _: &Operator| {
            client.paths(&Caller::root()).rmdir("/lost+found").await.unwrap();
        };
        operate(cluster, remove).unwrap();
        let found = repair(cluster).unwrap().1.lost_and_found.pop_first().unwrap();
        let stat = async move |client: &Client, _: &Operator| {
            let path = format!("/lost+found/{found}");
            for (caller, refusal) in
                [(Caller::root(), None), (Caller::new(1000, 1000), Some(Errno::Denied))]
            {
                assert_eq!(client.paths(&caller).stat(&path).await.err(), refusal);
            }
            client.paths(&Caller::root()).stat("/lost+found").await.unwrap().access
        };
        let access = operate(cluster, stat).unwrap();
        assert_eq!((access.uid, access.mode), (0, 0o700));
    });
}

#[test]
fn a_repair_that_is_killed_has_told_of_every_path_that_it_has_removed() {
    tell_at_level_5(pack_seeds(), |cluster| {
        restore_root_apart(cluster, true);
        let repair_a_little = async |client: &Client, operator: &Operator| {
            let names = async || {
                let (root, mut paths) = (Caller::root(), BTreeSet::new());
                for dir in [String::new()].into_iter().chain(nested_paths()) {
                    let Ok(mut names) = client.paths(&root).list(format!("{dir}/"), false).await
                    else {
                        break;
                    };
                    while let Ok(Some(listed)) = names.next().await {
                        paths.insert(PathBuf::from(format!("{dir}/{}", listed.name)));
                    }
                }
                paths
            };
            let (before, told) = (names().await, RefCell::new(BTreeSet::new()));
            let removing =
                &|path: &Path, _: Option<&Path>| _ = told.borrow_mut().insert(path.to_owned());
            let (options, mut done) =
                (Options { removing, ..Options::default() }, Repairs::default());
            let first_removal = async {
                while names().await.is_superset(&before) {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::select! {
                biased;
                () = first_removal => {}
                ended = shoal_fsck::repair(client, operator, options, &mut done) => panic!("{ended:?}"),
            }
            sleep(Duration::from_secs(5)).await;
            assert!((&before - &names().await).is_subset(&told.borrow()));
        };
        operate(cluster, repair_a_little).unwrap();
    });
}

/// Counts the inodes that a program can reach from the root.
pub async fn walk(client: &Client) -> u64 {
    let (root, mut reached) = (Caller::root(), BTreeSet::new());
    let mut agenda = vec![String::from("/")];
    while let Some(path) = agenda.pop() {
        let attr = client.paths(&root).lstat(&path).await.expect(&path);
        reached.insert(attr.file);
        if attr.kind == shoal_proto::Kind::Directory {
            let mut names = client.paths(&root).list(&path, false).await.expect(&path);
            while let Some(listed) = names.next().await.expect(&path) {
                agenda.push(format!("{path}/{}", listed.name));
            }
        }
    }
    reached.len() as u64
}
