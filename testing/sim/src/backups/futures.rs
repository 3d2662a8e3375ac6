//! A restore leaps over every future: that of the backup, of earlier restores, and of later servers.

use std::collections::BTreeSet;

use shoal_client::OpenFlags;
use shoal_proto::manager::{Request, Verb};
use shoal_proto::{Caller, FileId, SessionId};

use super::*;
use crate::outages::{as_new_client, await_health, status};
use crate::server::Drive;
use crate::slips::swap;
use crate::user::tell_of;

fn back_up(cluster: &mut Cluster, dir: &TempDir, name: &str) -> Backup {
    await_health(cluster, 60_000);
    let dir = dir.path().join(name);
    let take =
        async move |_: &Client, it: &Operator| shoal_backup::take(it, &dir, LIMIT, &drop).await;
    operate(cluster, take).unwrap().unwrap()
}

fn add(cluster: &mut Cluster, role: Role, count: usize) {
    (0..count).for_each(|_| cluster.add_server(role));
    cluster.world.run_for(10_000);
    await_health(cluster, 60_000);
}

/// Saves a file with an object in each of many new directories, and returns the numbers of them all.
fn fill(cluster: &mut Cluster) -> BTreeSet<FileId> {
    await_health(cluster, 60_000);
    as_new_client(cluster, async |client| {
        let (root, mut made) = (Caller::root(), BTreeSet::new());
        let (paths, flags) = (client.paths(&root), OpenFlags::WRITE.create_new(0o644));
        for nth in 0..24 {
            let dir = format!("/{}-{nth}", client.session().id());
            made.insert(paths.mkdir(&dir, 0o755).await.unwrap().file);
            let file = paths.open(format!("{dir}/file"), flags).await.unwrap();
            file.write(0, &vec![1; [20_000, 1_100_000][nth % 2]]).await.unwrap();
            made.insert(file.id());
            file.close().await.unwrap();
        }
        made
    })
}

#[test]
fn no_inode_number_repeats_whichever_backup_is_restored_and_whichever_shards_came_later() {
    tell_of(0..2, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let first = back_up(cluster, &dir, "first");
        add(cluster, Role::Meta, 1);
        let mut used = fill(cluster);
        let mut restore_and_fill = |cluster: &mut Cluster, backup: &Backup| {
            restore(cluster, |_| backup);
            cluster.world.run_for(10_000);
            let made = fill(cluster);
            assert_eq!(&made & &used, [].into());
            used.extend(made);
        };
        restore_and_fill(cluster, &first);
        let second = back_up(cluster, &dir, "second");
        [&first, &second, &second].into_iter().for_each(|it| restore_and_fill(cluster, it));
    });
}

#[test]
fn each_restore_goes_on_beyond_the_sessions_of_all_earlier_ones() {
    tell_of(0..2, |cluster| {
        let (dir, mut last) = (tempfile::tempdir().unwrap(), SessionId::default());
        let mut restore_and_open = |cluster: &mut Cluster, backup: &Backup| {
            restore(cluster, |_| backup);
            let session = as_new_client(cluster, async |client| client.session().id());
            assert!(session > last, "{session} follows {last}");
            last = session;
            cluster.world.run_for(10_000);
        };
        let first = back_up(cluster, &dir, "first");
        (0..3).for_each(|_| restore_and_open(cluster, &first));
        let second = back_up(cluster, &dir, "second");
        [&second, &second, &first].into_iter().for_each(|it| restore_and_open(cluster, it));
    });
}

#[test]
fn a_server_that_has_kept_its_disk_through_a_restore_is_named_and_stops_nobody() {
    tell_of(0..2, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = back_up(cluster, &dir, "backup");
        add(cluster, Role::Meta, 1);
        let late = *cluster.hosts_of(Some(Role::Meta)).last().unwrap();
        restore_without(cluster, &[late], |_| &backup);
        fill(cluster);

        let refusal = format!("{} ({}) is refused", cluster.world.name(late), late.address());
        for _ in 0..2 {
            cluster.kill(late);
            cluster.start(late);
            cluster.world.run_for(15_000);
            let problems = status(cluster).problems;
            assert!(matches!(&problems[..], [only] if only.starts_with(&refusal)), "{problems:?}");
        }
        swap(cluster, &[late], vec![Drive::empty()]);
        cluster.world.run_for(10_000);
        fill(cluster);
        assert_eq!(status(cluster).servers.len(), cluster.servers.len());
    });
}

#[test]
fn so_is_one_that_the_backup_knows_and_that_has_later_shards() {
    for seed in 0..2 {
        let (cluster, dir) =
            (&mut Cluster::boot_with(seed, &[], Some(4)), tempfile::tempdir().unwrap());
        let late = *cluster.hosts_of(Some(Role::Meta)).first().unwrap();
        cluster.world.run_for(15_000);
        let backup = back_up(cluster, &dir, "backup");
        add(cluster, Role::Meta, 2);
        let absent = [&[late], &cluster.hosts_of(Some(Role::Meta))[4..]].concat();
        restore_without(cluster, &absent, |_| &backup);
        cluster.world.run_for(15_000);
        cluster.operate(late, Verb::Vouch);
        cluster.world.run_for(15_000);

        cluster.start(late);
        cluster.world.run_for(15_000);
        let problems = status(cluster).problems;
        assert!(problems.iter().any(|it| it.contains("is refused")), "{problems:?}");
        assert!(!problems.iter().any(|it| it.starts_with("managers")), "{problems:?}");
        swap(cluster, &[late], vec![Drive::empty()]);
        cluster.world.run_for(10_000);
        fill(cluster);
    }
}

#[test]
fn no_inode_number_repeats_after_a_second_restore_by_a_clock_that_is_behind() {
    tell_of(0..2, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = back_up(cluster, &dir, "backup");
        restore(cluster, |_| &backup);
        cluster.world.run_for(10_000);
        let used = fill(cluster).iter().map(|file| file.serial()).max().unwrap();
        for host in cluster.hosts_of(Some(Role::Manager)) {
            cluster.world.step_wall_clock(host, -86_400);
        }
        restore(cluster, |_| &backup);
        cluster.world.run_for(15_000);
        crate::past::assert_status_says(cluster, "shoal server vouch manager");
        cluster.operate(cluster.hosts_of(Some(Role::Manager))[0], Verb::Vouch);
        cluster.world.run_for(15_000);
        crate::slips::restart(cluster, &cluster.hosts_of(None));
        // The lost future could as well have had a million files.
        assert!(fill(cluster).iter().all(|file| file.serial() > used + 1_000_000));
    });
}

#[test]
fn later_objects_are_collected_though_the_restored_map_lacks_their_groups_and_shards() {
    tell_of(0..2, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        let backup = back_up(cluster, &dir, "backup");
        add(cluster, Role::Meta, 1);
        add(cluster, Role::Object, 8);
        fill(cluster);
        let late = *cluster.hosts_of(Some(Role::Meta)).last().unwrap();
        restore_without(cluster, &[late], |_| &backup);
        cluster.world.run_for(30_000);
        let stored = |cluster: &mut Cluster| {
            let objects = cluster.hosts_of(Some(Role::Object));
            as_new_client(cluster, async move |client| count_fragments(client, &objects).await)
        };
        assert!(stored(cluster) > 0);
        cluster.order(Request::ResumeCollection);
        cluster.world.run_for(60_000);
        assert_eq!(stored(cluster), 0);
    });
}

async fn count_fragments(client: &Client, servers: &[Host]) -> usize {
    let (session, mut count) = (client.session(), 0);
    let (peers, map) = (shoal_erasure::Servers::new(session.endpoint()), session.map());
    for host in servers {
        let inventory =
            shoal_proto::object::Request::Inventory { after: None, depth: Depth::Index };
        count += peers.at(&map, NodeId(host.0 as u32)).list(&inventory).await.unwrap().0.len();
    }
    count
}

/// Drains a server, and forgets it for good.
fn remove(cluster: &mut Cluster, server: Host) {
    cluster.operate(server, Verb::Drain);
    cluster.world.run_for(40_000);
    cluster.kill(server);
    cluster.operate(server, Verb::Forget);
    cluster.servers.remove(&server);
    cluster.world.run_for(10_000);
    await_health(cluster, 60_000);
}

#[test]
fn a_server_that_has_reused_a_name_since_the_backup_is_admitted_after_the_restore() {
    tell_of(0..1, |cluster| {
        let dir = tempfile::tempdir().unwrap();
        add(cluster, Role::Object, 1);
        let backup = back_up(cluster, &dir, "backup");
        let old = cluster.hosts_of(Some(Role::Object))[0];
        remove(cluster, old);
        let host = cluster.world.add_host("object0".into());
        cluster
            .servers
            .insert(host, crate::cluster::Server { role: Role::Object, drive: Drive::empty() });
        cluster.start(host);
        cluster.world.run_for(10_000);
        restore(cluster, |_| &backup);
        cluster.world.run_for(30_000);
        let servers = status(cluster).servers;
        let seen = |host: Host| {
            let node = &servers.iter().find(|it| it.id == NodeId(host.0 as u32))?.node;
            Some((node.name.clone(), node.up))
        };
        assert_eq!(seen(host), Some(("object0".into(), true)));
        assert_eq!(seen(old), Some((format!("object0.id{}", old.0), false)));
    });
}

#[test]
fn a_backup_is_restored_on_metadata_servers_that_have_replaced_its_own() {
    // The vouches come before or after the managers have given the removed servers up.
    for wait in [10_000, 80_000] {
        let (cluster, dir) =
            (&mut Cluster::boot_with(0, &[], Some(3)), tempfile::tempdir().unwrap());
        let saved = fill(cluster);
        let (backup, old) = (back_up(cluster, &dir, "backup"), cluster.hosts_of(Some(Role::Meta)));
        add(cluster, Role::Meta, 2);
        old[..2].iter().for_each(|server| remove(cluster, *server));
        restore(cluster, |_| &backup);
        cluster.world.run_for(wait);
        crate::past::assert_status_says(cluster, "shoal server vouch");
        old[..2].iter().for_each(|server| cluster.operate(*server, Verb::Vouch));
        cluster.world.run_for(60_000);

        let status = status(cluster);
        assert!(status.shards.iter().all(|it| it.leader.is_some()), "{:?}", status.problems);
        assert!(status.shards.iter().all(|shard| shard.members.len() == 3));
        let (Findings { tree, .. }, repairs) = repair(cluster).unwrap();
        assert_eq!(repairs, Repairs::default());
        assert_eq!(tree.files + tree.directories, saved.len() as u64 + 1);
        cluster.kill(old[2]);
        let reached = operate(cluster, async |client, _| stories::walk(client).await).unwrap();
        assert_eq!(reached, tree.files + tree.directories);
    }
}

#[test]
fn restored_servers_that_start_after_their_vouch_form_no_second_group() {
    for (seed, wait) in (0..).zip([300, 1500, 4000, 20_000]) {
        let (cluster, dir) =
            (&mut Cluster::boot_with(seed, &[], Some(3)), tempfile::tempdir().unwrap());
        let mut saved = fill(cluster);
        let (backup, old) = (back_up(cluster, &dir, "backup"), cluster.hosts_of(Some(Role::Meta)));
        restore(cluster, |_| &backup);
        old[..2].iter().for_each(|&server| cluster.world.kill(server));
        cluster.world.run_for(10_000);
        old[..2].iter().for_each(|&server| cluster.operate(server, Verb::Vouch));
        cluster.world.run_for(wait);
        if wait > 10_000 {
            assert_eq!(repair_at_once(cluster), Repairs::default());
            saved.insert(as_new_client(cluster, async |client| {
                client.paths(&Caller::root()).mkdir("/alone", 0o755).await.unwrap().file
            }));
        }
        old[..2].iter().for_each(|&server| cluster.start(server));
        let (Findings { tree, .. }, repairs) = repair(cluster).unwrap();
        assert_eq!(repairs, Repairs::default());
        assert_eq!(tree.files + tree.directories, saved.len() as u64 + 1);
    }
}

#[test]
fn a_backup_is_restored_though_all_its_metadata_servers_have_been_replaced() {
    let (cluster, dir) = (&mut Cluster::boot_with(0, &[], Some(3)), tempfile::tempdir().unwrap());
    let (backup, old) = (back_up(cluster, &dir, "backup"), cluster.hosts_of(Some(Role::Meta)));
    add(cluster, Role::Meta, 3);
    old.iter().for_each(|server| remove(cluster, *server));
    restore(cluster, |_| &backup);
    cluster.world.run_for(10_000);
    old.iter().for_each(|server| cluster.operate(*server, Verb::Vouch));
    cluster.world.run_for(60_000);
    let sign = status(cluster).problems.into_iter().find(|it| it.contains("no leader"));
    shoal_testkit::known_bug::always("restore-after-new-metadata-servers", || {
        sign.map_or(Ok(()), Err)
    });
}

#[test]
fn a_metadata_server_that_wakes_after_it_was_replaced_changes_nothing() {
    for (seed, is_forgotten) in [(0, false), (1, true)] {
        let cluster = &mut Cluster::boot_with(seed, &[], Some(4));
        let mut saved = fill(cluster);
        let id = status(cluster).shards[0].leader.unwrap();
        let sleeper = Host(id.0 as usize);
        cluster.world.set_paused(sleeper, true);
        cluster.world.run_for(100_000);
        let servers = status(cluster).servers;
        assert!(servers.iter().any(|it| it.id == id && it.node.gone && it.holds == 0));
        if is_forgotten {
            cluster.operate(sleeper, Verb::Forget);
        }
        saved.extend(fill(cluster));

        cluster.world.set_paused(sleeper, false);
        for _ in 0..2 {
            let reached = operate(cluster, async |client, _| stories::walk(client).await).unwrap();
            assert_eq!(reached, saved.len() as u64 + 1);
            assert_eq!(repair(cluster).unwrap().1, Repairs::default());
        }
    }
}

/// Managers that have been vouched for go on recalling positions for good, since a server may return at any time.
#[test]
fn an_earlier_vouch_for_the_managers_holds_up_neither_a_narrowing_nor_a_restore() {
    let domains = Vec::from_iter("ABCDEFG".chars().map(String::from));
    let (cluster, dir) = (&mut Cluster::boot_in(0, &domains), tempfile::tempdir().unwrap());
    await_health(cluster, 60_000);
    let (managers, all) = (cluster.hosts_of(Some(Role::Manager)), cluster.hosts_of(None));
    let copy = |host| cluster.servers[host].drive.after_power_loss(&mut cluster.world.rng);
    let old = Vec::from_iter(managers.iter().map(copy));
    fill(cluster);
    swap(cluster, &managers, old);
    cluster.world.run_for(15_000);
    crate::past::assert_status_says(cluster, "shoal server vouch manager");
    cluster.operate(managers[0], Verb::Vouch);
    cluster.world.run_for(15_000);
    crate::slips::restart(cluster, &all);
    await_health(cluster, 60_000);

    let leavers = &cluster.hosts_of(Some(Role::Object))[..2];
    leavers.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
    cluster.world.run_for(5000);
    crate::past::assert_status_says(cluster, "narrowing");
    await_health(cluster, 200_000);

    let backup = back_up(cluster, &dir, "backup");
    add(cluster, Role::Object, 5);
    fill(cluster);
    restore(cluster, |_| &backup);
    cluster.world.run_for(30_000);
    cluster.order(Request::ResumeCollection);
    cluster.world.run_for(60_000);
    let (Findings { objects, .. }, repairs) = repair(cluster).unwrap();
    assert_eq!((objects.orphan_objects, repairs), (0, Repairs::default()));
}

#[test]
fn a_backup_is_restored_after_most_of_its_object_servers_were_removed() {
    let domains = Vec::from_iter("ABCDEFGH".chars().map(String::from));
    let (cluster, dir) = (&mut Cluster::boot_in(0, &domains), tempfile::tempdir().unwrap());
    fill(cluster);
    let backup = back_up(cluster, &dir, "backup");
    let leavers = &cluster.hosts_of(Some(Role::Object))[..5];
    leavers.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
    cluster.world.run_for(30_000);
    stories::back_up(cluster, &dir.path().join("next"), 0);
    await_health(cluster, 200_000);
    leavers.iter().for_each(|&host| remove(cluster, host));

    restore(cluster, |_| &backup);
    cluster.world.run_for(10_000);
    leavers.iter().for_each(|&host| cluster.operate(host, Verb::Drain));
    cluster.world.run_for(90_000);
    let without = Vec::from_iter(leavers.iter().map(|&it| cluster.world.name(it).to_owned()));
    let delete_damaged = async move |client: &Client, operator: &Operator| {
        let (options, root) = (Options { without: &without, ..Options::default() }, Caller::root());
        let found = shoal_fsck::repair(client, operator, options, &mut Repairs::default()).await;
        let damaged = found.unwrap().objects.written_off_inodes;
        for (path, _) in shoal_fsck::paths_of(&client.session(), &damaged, &drop).await.unwrap() {
            client.paths(&root).unlink(path.to_str().unwrap()).await.unwrap();
        }
    };
    operate(cluster, delete_damaged).unwrap();
    cluster.order(Request::ResumeCollection);
    await_health(cluster, 200_000);
    fill(cluster);
}

#[test]
fn a_late_server_that_boots_while_the_managers_are_away_changes_nothing() {
    for restarted in 0..3 {
        let (cluster, dir) =
            (&mut Cluster::boot_with(restarted as u64, &[], Some(3)), tempfile::tempdir().unwrap());
        let (metas, mut saved) = (cluster.hosts_of(Some(Role::Meta)), fill(cluster));
        let (late, backup) = (metas[0], back_up(cluster, &dir, "backup"));
        for _later_term in 0..4 {
            crate::slips::restart(cluster, &metas);
            fill(cluster);
        }
        restore_without(cluster, &[late], |_| &backup);
        cluster.world.run_for(15_000);
        cluster.operate(late, Verb::Vouch);
        cluster.world.run_for(15_000);
        saved.insert(as_new_client(cluster, async |client| {
            client.paths(&Caller::root()).mkdir("/since", 0o755).await.unwrap().file
        }));

        let managers = cluster.hosts_of(Some(Role::Manager));
        managers.iter().for_each(|&host| cluster.kill(host));
        cluster.start(late);
        crate::slips::restart(cluster, &metas[1..][..restarted]);
        cluster.world.run_for(30_000);
        managers.iter().for_each(|&host| cluster.start(host));
        cluster.world.run_for(20_000);
        crate::past::assert_status_says(cluster, "is refused");
        swap(cluster, &[late], vec![Drive::empty()]);
        await_health(cluster, 60_000);
        let reached = operate(cluster, async |client, _| stories::walk(client).await).unwrap();
        assert_eq!(reached, saved.len() as u64 + 1);
    }
}
