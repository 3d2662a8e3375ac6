//! What a restore or a vouch must not cost, beyond the changes that it gives up.

use shoal_client::{Budget, ListingMemory};
use shoal_proto::manager::Request;
use shoal_scan::undelete::{Undelete, Wanted};

use super::*;
use crate::PACK_SEEDS;
use crate::perform::DIRECT_READ;
use crate::server::Drive;

/// Has a write refused by full disks. Returns how many kept files can be undeleted afterwards.
fn undelete_after_refusal(cluster: &mut Cluster, name: &'static str) -> usize {
    let set_room = |cluster: &mut Cluster, bytes| {
        for host in cluster.hosts_of(Some(Role::Object)) {
            cluster.servers[&host].drive.set_fragment_room(bytes);
        }
        cluster.world.run_for(15_000);
    };
    set_room(cluster, 1);
    let store = async move |client: &Client, _: &Operator| {
        let flags = OpenFlags::WRITE.create_new(0o644);
        let file = client.paths(&Caller::root()).open(name, flags).await?;
        file.write(0, &[1; 100_000]).await.and(file.close().await)
    };
    assert_eq!(operate(cluster, store).unwrap(), Err(Errno::NoSpace));
    set_room(cluster, 1 << 30);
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
        cluster.world.run_for(15_000);
        let keep = async |client: &Client, _: &Operator| {
            client.set_retention(&Caller::root(), 0, Duration::from_secs(3600)).await
        };
        operate(cluster, keep).unwrap().unwrap();
        write(cluster, 0..2, 0);
        delete_and_wait(cluster, 0..2);
        let backup = back_up(cluster, dir.path(), LIMIT);
        restore(cluster, |_| &backup);
        repair(cluster).unwrap();
        assert_eq!(undelete_after_refusal(cluster, "/first"), 2);

        delete_and_wait(cluster, 0..2);
        cluster.order(Request::ResumeCollection);
        assert_eq!(undelete_after_refusal(cluster, "/second"), 0);
    });
}

/// The servers move some files out of a sparse pack while a replica is down. Then only that replica is left.
#[test]
fn the_new_objects_of_files_whose_move_a_vouch_has_undone_stay_until_the_files_are_deleted() {
    let cluster = &mut Cluster::boot_with(PACK_SEEDS.start, &[], Some(3));
    let metas = cluster.hosts_of(Some(Role::Meta));
    cluster.world.run_for(15_000);
    write(cluster, 0..20, 0);
    cluster.world.run_for(5000);
    cluster.kill(metas[0]);
    delete_and_wait(cluster, 6..20);
    for &lost in &metas[1..] {
        cluster.kill(lost);
        cluster.put_in(lost, Drive::empty());
    }
    metas.iter().for_each(|&host| cluster.start(host));
    cluster.world.run_for(15_000);
    metas[1..].iter().for_each(|&lost| cluster.operate(lost, Verb::Vouch));
    cluster.world.run_for(30_000);
    repair(cluster).unwrap();
    // A writer's orphans stay in any case for as long as its session lasts.
    for host in cluster.hosts_of(Some(Role::Object)) {
        cluster.kill(host);
        cluster.start(host);
    }
    cluster.world.run_for(90_000);

    let read = async |client: &Client, _: &Operator| {
        let file = client.paths(&Caller::root()).open("/0", DIRECT_READ).await.unwrap();
        file.read(0, 1).await.map(drop).map_err(|errno| format!("an unchanged file gives {errno}"))
    };
    shoal_testkit::known_bug::always("vouch-after-migration-loses-old-files", || {
        operate(cluster, read).unwrap()
    });
    let orphans = async |client: &Client, _: &Operator| {
        let found = shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await;
        found.unwrap().objects.orphan_objects
    };
    assert_ne!(operate(cluster, orphans).unwrap(), 0);
    delete_and_wait(cluster, 0..20);
    assert_eq!(operate(cluster, orphans).unwrap(), 0);
}
