//! What a restore or a vouch must not cost, beyond the changes that it gives up.

use shoal_client::{Budget, ListingMemory};
use shoal_proto::manager::Request;
use shoal_proto::marks::{self, Mark};
use shoal_scan::undelete::{Undelete, Wanted};

use super::*;
use crate::PACK_SEEDS;
use crate::backups::stories::{FILE_BYTES, read};
use crate::perform::DIRECT_READ;
use crate::server::Drive;
use crate::slips::{copy, restart, swap};
use crate::user::User;

fn leave_room(cluster: &mut Cluster, total_bytes: impl Fn(&Drive) -> u64) {
    for host in cluster.hosts_of(Some(Role::Object)) {
        let drive = &cluster.servers[&host].drive;
        drive.set_fragment_room(total_bytes(drive));
    }
    cluster.world.run_for(15_000);
}

async fn store(client: &Client, path: &str, bytes: usize) -> Result<(), Errno> {
    let file = client.paths(&Caller::root()).open(path, OpenFlags::WRITE.create_new(0o644)).await?;
    file.write(0, &vec![1; bytes]).await.and(file.close().await)
}

fn keep_two_deleted_files(cluster: &mut Cluster, seconds: u64) {
    cluster.world.run_for(15_000);
    let keep = async move |client: &Client, _: &Operator| {
        client.set_retention(&Caller::root(), 0, Duration::from_secs(seconds)).await
    };
    operate(cluster, keep).unwrap().unwrap();
    write(cluster, 0..2, 0);
    delete_and_wait(cluster, 0..2);
}

/// Has a write refused by full disks. Returns how many kept files can be undeleted afterwards.
fn undelete_after_refusal(cluster: &mut Cluster, name: &'static str) -> usize {
    leave_room(cluster, |_| 1);
    let store = async move |client: &Client, _: &Operator| store(client, name, 100_000).await;
    assert_eq!(operate(cluster, store).unwrap(), Err(Errno::NoSpace));
    leave_room(cluster, |_| 1 << 30);
    undelete_all(cluster)
}

fn undelete_all(cluster: &mut Cluster) -> usize {
    let undelete = async |client: &Client, _: &Operator| {
        let all = Wanted { path: Vec::new(), since: Duration::from_secs(3600) };
        let memory = ListingMemory::new(Budget::unlimited());
        let root = Caller::root();
        let mut run = Undelete::new(client, &root, &memory, FileId::ROOT, all);
        let mut restored = 0;
        while let Some(outcomes) = run.next().await.unwrap() {
            restored += outcomes.iter().filter(|it| it.result.is_ok()).count();
        }
        restored
    };
    operate(cluster, undelete).unwrap()
}

#[test]
fn kept_files_give_way_after_a_restore_only_once_that_frees_room() {
    tell_of(0..1, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        keep_two_deleted_files(cluster, 3600);
        let backup = back_up(cluster, dir.path(), LIMIT);
        restore(cluster, |_| &backup);
        repair(cluster).unwrap();
        assert_eq!(undelete_after_refusal(cluster, "/first"), 2);

        delete_and_wait(cluster, 0..2);
        cluster.order(Request::ResumeCollection);
        assert_eq!(undelete_after_refusal(cluster, "/second"), 0);
    });
}

#[test]
fn no_kept_file_gives_way_to_the_orphans_of_a_restore() {
    tell_of(0..1, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        // They will be over half their time, so they would give way within seconds.
        keep_two_deleted_files(cluster, 300);
        let backup = back_up(cluster, dir.path(), LIMIT);
        let store_many = async |client: &Client, _: &Operator| {
            // Enough for every disk to stop being full without them.
            for nth in 0..100 {
                store(client, &format!("/later{nth}"), 1 << 20).await.unwrap();
            }
        };
        operate(cluster, store_many).unwrap();
        restore(cluster, |_| &backup);
        repair(cluster).unwrap();
        leave_room(cluster, |drive| drive.fragment_bytes());

        let writer = User::on(cluster, 0);
        cluster.order(Request::ResumeCollection);
        let mut stored = writer.begin(async |client| store(client, "/next", 100_000).await);
        cluster.world.run_for(60_000);
        assert_eq!(stored.try_recv(), Ok(Ok(())));
        assert_eq!(undelete_all(cluster), 2);
    });
}

/// The servers move some files out of a sparse pack, while the first metadata server is down or after its disk
/// was copied. Returns that disk.
fn empty_a_pack(is_down: bool) -> (Cluster, Drive) {
    let mut cluster = Cluster::boot_with(PACK_SEEDS.start, &[], Some(3));
    let first = cluster.hosts_of(Some(Role::Meta))[0];
    cluster.world.run_for(15_000);
    write(&mut cluster, 0..20, 0);
    cluster.world.run_for(5000);
    let old = copy(&mut cluster, &[first]).remove(0);
    if is_down {
        cluster.kill(first);
    }
    delete_and_wait(&mut cluster, 6..20);
    assert!(marks::take().contains_key(&Mark("a file was moved out of a sparse pack")));
    (cluster, old)
}

/// The first metadata server starts on `drive`, and the others on empty ones.
fn go_on_from(cluster: &mut Cluster, drive: Drive) {
    let metas = cluster.hosts_of(Some(Role::Meta));
    swap(cluster, &metas, vec![drive, Drive::empty(), Drive::empty()]);
    cluster.world.run_for(15_000);
    metas[1..].iter().for_each(|&lost| cluster.operate(lost, Verb::Vouch));
    cluster.world.run_for(30_000);
    repair(cluster).unwrap();
    // A writer's orphans stay in any case for as long as its session lasts.
    restart(cluster, &cluster.hosts_of(Some(Role::Object)));
    cluster.world.run_for(90_000);
}

fn orphans(cluster: &mut Cluster) -> u64 {
    let check = async |client: &Client, _: &Operator| {
        shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await.unwrap()
    };
    operate(cluster, check).unwrap().objects.orphan_objects
}

#[test]
fn files_that_were_moved_while_a_member_was_down_outlive_a_vouch_that_leaves_only_that_member() {
    let (cluster, old) = &mut empty_a_pack(true);
    // The next leader finds the old objects among the garbage.
    restart(cluster, &cluster.hosts_of(Some(Role::Meta))[1..]);
    cluster.world.run_for(10_000);
    cluster.operate(cluster.hosts_of(Some(Role::Meta))[0], Verb::Vouch);
    cluster.world.run_for(90_000);
    go_on_from(cluster, std::mem::replace(old, Drive::empty()));
    (0..6).for_each(|nth| assert!(read(cluster, format!("/{nth}")) == [nth; FILE_BYTES]));
}

#[test]
fn replaced_objects_go_once_the_member_is_back_or_their_disks_are_tight() {
    for is_back in [false, true] {
        let cluster = &mut empty_a_pack(true).0;
        assert_ne!(orphans(cluster), 0);
        if is_back {
            cluster.start(cluster.hosts_of(Some(Role::Meta))[0]);
        } else {
            cluster
                .hosts_of(Some(Role::Object))
                .iter()
                .for_each(|it| cluster.servers[it].drive.fill(90));
        }
        cluster.world.run_for(30_000);
        assert_eq!(orphans(cluster), 0);
    }
}

#[test]
fn the_new_objects_of_files_whose_move_a_vouch_has_undone_stay_until_the_files_are_deleted() {
    let (mut cluster, old) = empty_a_pack(false);
    go_on_from(&mut cluster, old);
    let read = async |client: &Client, _: &Operator| {
        let file = client.paths(&Caller::root()).open("/0", DIRECT_READ).await.unwrap();
        file.read(0, 1).await.map(drop).map_err(|errno| format!("an unchanged file gives {errno}"))
    };
    shoal_testkit::known_bug::always("vouch-after-migration-loses-old-files", || {
        operate(&mut cluster, read).unwrap()
    });
    assert_ne!(orphans(&mut cluster), 0);
    delete_and_wait(&mut cluster, 0..20);
    assert_eq!(orphans(&mut cluster), 0);
}
