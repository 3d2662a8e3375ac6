//! Fragments that are stored, but that readers or `fsck` may not reach.

use shoal_client::OpenFlags;
use shoal_proto::Caller;
use shoal_proto::manager::Verb;

use super::stories::back_up;
use super::*;
use crate::outages::{as_new_client, await_health, status};
use crate::perform::DIRECT_READ;
use crate::slips::{copy, empty, restart, swap};

const FILE_BYTES: usize = 1 << 20;

fn boot(servers: u8) -> Cluster {
    let mut cluster = Cluster::boot_in(0, &Vec::from_iter((0..servers).map(|it| it.to_string())));
    await_health(&mut cluster, 60_000);
    cluster
}

fn save(cluster: &mut Cluster, numbers: std::ops::Range<u8>) {
    as_new_client(cluster, async move |client| {
        let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
        for nth in numbers.clone() {
            let file = client.paths(&root).open(format!("/{nth}"), flags).await.unwrap();
            file.write(0, &vec![nth; FILE_BYTES]).await.unwrap();
            file.close().await.unwrap();
        }
    });
}

fn unreadable(cluster: &mut Cluster, numbers: std::ops::Range<u8>) -> Vec<u8> {
    as_new_client(cluster, async move |client| {
        let root = Caller::root();
        let failures = numbers.clone().map(async |nth| {
            let file = client.paths(&root).open(format!("/{nth}"), DIRECT_READ).await.unwrap();
            let read = file.read(0, FILE_BYTES).await;
            read.inspect(|bytes| assert!(*bytes == vec![nth; FILE_BYTES])).err().map(|_| nth)
        });
        futures_util::future::join_all(failures).await.into_iter().flatten().collect()
    })
}

#[test]
fn unchanged_files_are_read_after_the_restore_of_a_full_cluster_that_has_grown() {
    let (cluster, dir) = (&mut boot(6), tempfile::tempdir().unwrap());
    save(cluster, 0..40);
    let backup = back_up(cluster, dir.path(), LIMIT);
    (0..6).for_each(|_| cluster.add_server(Role::Object));
    cluster.world.run_for(15_000);
    await_health(cluster, 120_000);
    save(cluster, 40..80);
    for host in cluster.hosts_of(Some(Role::Object)) {
        let drive = &cluster.servers[&host].drive;
        drive.set_fragment_room(drive.fragment_bytes() + (1 << 20));
    }

    restore(cluster, |_| &backup);
    cluster.world.run_for(30_000);
    assert_eq!(unreadable(cluster, 0..40), [0; 0]);
}

/// Runs `fsck` on a host that does not reach three object servers, for so many milliseconds.
fn check_while_parted(span: u64) -> Findings {
    let cluster = &mut boot(6);
    save(cluster, 0..10);
    let found = Rc::new(RefCell::new(None));
    let sender = found.clone();
    let host = cluster.start_operator(async move |client, _| {
        let findings = shoal_fsck::check(&client.session(), Depth::Bytes, &drop).await;
        sender.replace(Some(findings.unwrap()));
        std::future::pending().await
    });
    let servers = &cluster.hosts_of(Some(Role::Object))[..3];
    cluster.part(&[host], servers);
    cluster.world.run_until(span, || found.borrow().is_some());
    cluster.reunite(&[host], servers);
    cluster.world.run_until(AUDIT_LIMIT, || found.borrow().is_some());
    found.take().unwrap()
}

#[test]
fn fsck_calls_nothing_missing_that_running_servers_may_have() {
    let found = check_while_parted(600_000);
    assert_eq!(found.objects.silent_servers.len(), 3);
    assert_eq!((found.objects.missing_objects, found.objects.damaged_inodes.len()), (0, 0));
    assert!(!found.is_sound());
}

#[test]
fn fsck_asks_again_a_running_server_that_has_not_answered() {
    let found = check_while_parted(12_000);
    assert!(found.is_sound() && found.objects.silent_servers.is_empty(), "{found:?}");
}

#[test]
fn later_servers_that_start_without_their_disks_after_a_restore_take_nothing() {
    for are_lost in [false, true] {
        let (cluster, dir) = (&mut boot(6), tempfile::tempdir().unwrap());
        cluster.keeps_marks = true;
        let backup = back_up(cluster, dir.path(), LIMIT);
        (0..4).for_each(|_| cluster.add_server(Role::Object));
        cluster.world.run_for(30_000);
        let late = &cluster.hosts_of(Some(Role::Object))[6..];
        restore(cluster, |_| &backup);
        let real = swap(cluster, late, empty(late));
        cluster.world.run_for(30_000);
        save(cluster, 0..20);
        let problems = status(cluster).problems.concat();
        if are_lost {
            cluster.operate(late[0], Verb::Vouch);
        } else {
            swap(cluster, late, real);
        }
        cluster.world.run_for(15_000);
        assert_eq!(unreadable(cluster, 0..20), [0; 0]);
        assert!(late.iter().all(|&it| problems.contains(cluster.world.name(it))), "{problems}");
        await_health(cluster, 60_000);
    }
}

/// Saves files and a backup, and then goes on from metadata disks that are older than both.
fn vouch_for_disks_from_before_the_backup(cluster: &mut Cluster, dir: &TempDir) -> Backup {
    let shards = status(cluster).shards;
    let members = Vec::from_iter(shards[0].members.iter().map(|id| Host(id.0 as usize)));
    let old = copy(cluster, &members);
    save(cluster, 0..10);
    let backup = back_up(cluster, dir.path(), LIMIT);
    swap(cluster, &members, old);
    restart(cluster, &cluster.hosts_of(Some(Role::Object)));
    cluster.world.run_for(20_000);
    for &member in &members {
        if status(cluster).shards.iter().any(|shard| shard.leader.is_none()) {
            cluster.operate(member, Verb::Vouch);
            cluster.world.run_for(20_000);
        }
    }
    assert!(status(cluster).shards.iter().all(|shard| shard.leader.is_some()));
    cluster.world.run_for(60_000);
    backup
}

#[test]
fn a_vouch_erases_no_object_so_a_later_backup_can_still_be_restored() {
    let (cluster, dir) = (&mut boot(3), tempfile::tempdir().unwrap());
    let backup = vouch_for_disks_from_before_the_backup(cluster, &dir);
    restore(cluster, |_| &backup);
    cluster.world.run_for(15_000);
    assert_eq!(unreadable(cluster, 0..10), [0; 0]);
}

#[test]
fn the_repair_after_such_a_vouch_frees_the_objects_and_the_backup_is_no_longer_whole() {
    let (cluster, dir) = (&mut Cluster::boot_with(0, &[], Some(6)), tempfile::tempdir().unwrap());
    await_health(cluster, 60_000);
    vouch_for_disks_from_before_the_backup(cluster, &dir);
    let is_whole = |cluster: &mut Cluster| {
        let recovery = as_new_client(cluster, async |client| client.session().recovery().await);
        recovery.unwrap().backup.unwrap().is_whole
    };
    assert!(is_whole(cluster));
    repair(cluster).unwrap();
    cluster.world.run_for(30_000);
    assert_eq!(repair(cluster).unwrap().0.objects.orphan_objects, 0);
    assert!(!is_whole(cluster));
    back_up(cluster, &dir.path().join("next"), LIMIT);
    cluster.world.run_for(5000);
    assert!(is_whole(cluster));
}

#[test]
fn fsck_counts_every_orphan_while_their_fragments_move() {
    let (cluster, dir) = (&mut boot(6), tempfile::tempdir().unwrap());
    let backup = back_up(cluster, dir.path(), LIMIT);
    save(cluster, 0..40);
    restore(cluster, |_| &backup);
    cluster.world.run_for(15_000);
    (0..8).for_each(|_| cluster.add_server(Role::Object));
    let counts = operate(cluster, async |client, _| {
        let mut counts = Vec::new();
        for _ in 0..8 {
            let found = shoal_fsck::check(&client.session(), Depth::Index, &drop).await.unwrap();
            counts.push(found.objects.orphan_objects);
        }
        counts
    });
    assert_eq!(counts.unwrap(), [40; 8]);
}
