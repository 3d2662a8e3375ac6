//! Stories of what the object servers keep for a backup and after a restore, and of repairs.

use std::path::Path;

use futures_util::future::try_join_all;
use shoal_client::{File, OpenFlags};
use shoal_proto::Caller;
use shoal_proto::manager::Request;
use shoal_proto::marks::{self, Mark};
use shoal_proto::recovery::Retention;

use super::*;
use crate::perform::DIRECT_READ;
use crate::user::tell_of;
use crate::{BACKUP_SEEDS, PACK_SEEDS};

const FILES: u8 = 20;
const SURVIVORS: u8 = 6;
const FILE_BYTES: usize = 70_000;
/// The grace of the deleted files, that of the emptied pack, and some rounds of collection.
const EMPTYING: u64 = 130_000;

fn pack_seeds() -> std::ops::Range<u64> {
    PACK_SEEDS.start..PACK_SEEDS.start + 2
}

fn back_up(cluster: &mut Cluster, dir: &Path, limit: u64) -> Backup {
    let dir = dir.to_owned();
    let take =
        async move |_: &Client, it: &Operator| shoal_backup::take(it, &dir, limit, &drop).await;
    operate(cluster, take).unwrap().unwrap()
}

/// Each file is filled with its number. Several share a pack.
fn write(cluster: &mut Cluster, numbers: std::ops::Range<u8>, offset: usize) {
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

fn delete_and_wait(cluster: &mut Cluster, numbers: std::ops::Range<u8>) {
    let delete = async move |client: &Client, _: &Operator| {
        for nth in numbers.clone() {
            client.paths(&Caller::root()).unlink(format!("/{nth}")).await.unwrap();
        }
    };
    operate(cluster, delete).unwrap();
    cluster.world.run_for(EMPTYING);
}

fn read(cluster: &mut Cluster, path: String) -> Vec<u8> {
    let read = async move |client: &Client, _: &Operator| {
        let file = client.paths(&Caller::root()).open(&path, DIRECT_READ).await.unwrap();
        file.read(0, 4 * FILE_BYTES).await.unwrap().to_vec()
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
fn beyond_its_bound_a_backup_retains_nothing_and_is_no_longer_whole() {
    tell_of(pack_seeds(), |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = empty_a_pack(cluster, dir.path(), FILE_BYTES as u64);
        let (objects, retention) = look(cluster);
        assert_eq!((objects.retained_objects, objects.orphan_objects), (0, 0));
        assert!(retention.is_some_and(|it| !it.is_whole), "{retention:?}");
        restore(cluster, |_| &backup);
        assert_eq!(repair(cluster).unwrap().1.removed.len(), usize::from(FILES));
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
fn a_repair_removes_the_paths_of_damaged_files_and_saves_the_bytes_that_are_left() {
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
        assert_eq!(Vec::from_iter(repairs.removed.keys()), [Path::new("/1"), Path::new("/2")]);
        let rest = repairs.removed[Path::new("/2")];
        assert_eq!((findings.tree.files, repairs.lost_and_found), (2, [rest].into()));
        let expected = [[2; FILE_BYTES], [0; FILE_BYTES]].concat();
        assert!(read(cluster, format!("/lost+found/{rest}")) == expected);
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
    let Repairs { mended_flaws, corrected_quotas, lost_and_found, removed } = total.take();
    assert!(mended_flaws > 20 && corrected_quotas > 0, "{mended_flaws}, {corrected_quotas}");
    assert!(!lost_and_found.is_empty() && !removed.is_empty());
}

/// Counts the inodes that a program can reach from the root.
async fn walk(client: &Client) -> u64 {
    let (root, mut reached) = (Caller::root(), std::collections::BTreeSet::new());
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
