//! Fragments that are stored, but that readers or `fsck` may not reach.

use shoal_client::OpenFlags;
use shoal_proto::Caller;

use super::stories::back_up;
use super::*;
use crate::outages::{as_new_client, await_health};
use crate::perform::DIRECT_READ;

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
