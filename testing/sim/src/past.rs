//! More disks go wrong than a group can stand. It may wait, but never serves the past as the present.

use shoal_client::OpenFlags;
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno, SessionId};
use shoal_session::Managers;
use shoal_testkit::known_bug;
use tokio::sync::oneshot;

use crate::absence::{kill_managers, read_back, tell};
use crate::cluster::Cluster;
use crate::server::Drive;
use crate::slips::{copy, empty, swap};
use crate::user::User;
use crate::world::Host;

#[track_caller]
fn assert_status_says(cluster: &mut Cluster, words: &str) {
    let (managers, (sender, mut status)) = (cluster.managers(), oneshot::channel());
    let host = cluster.world.add_host("status".into());
    cluster.start_guest(host, async move |endpoint| {
        drop(sender.send(Managers::new(&endpoint, managers).status().await));
    });
    cluster.world.run_for(7000);
    let problems = status.try_recv().unwrap().unwrap().problems;
    assert!(problems.iter().any(|problem| problem.contains(words)), "{problems:?}");
}

/// The session of a new client, if it gets one soon.
fn new_session(cluster: &mut Cluster) -> Option<SessionId> {
    let (host, (sender, mut session)) = (cluster.world.add_host("new".into()), oneshot::channel());
    cluster.start_client(host, async move |client| _ = sender.send(client.session().id()));
    cluster.world.run_for(10_000);
    cluster.kill(host);
    session.try_recv().ok()
}

/// The servers of these roles run on empty drives, and then get their own back one at a time.
fn boot_before_mounting(roles: &[Role], meanwhile: fn(&mut Cluster)) {
    tell(|cluster, writer, reader| {
        writer.save(cluster);
        let hosts = Vec::from_iter(roles.iter().flat_map(|&role| cluster.hosts_of(Some(role))));
        let drives = swap(cluster, &hosts, empty(&hosts));
        // They then have all their fragments judged, as after a scrub.
        let objects = cluster.hosts_of(Some(Role::Object));
        let same = copy(cluster, &objects);
        swap(cluster, &objects, same);
        cluster.world.run_for(10_000);
        meanwhile(cluster);
        let mut reading = reader.begin(read_back);
        for (&host, drive) in hosts.iter().rev().zip(drives.into_iter().rev()) {
            cluster.world.run_for(3000);
            swap(cluster, &[host], vec![drive]);
        }
        assert!(cluster.world.run_until(30_000, || reading.try_recv().is_ok()), "it has stalled");
        let host = cluster.clients[2];
        User::start(cluster, host).check(cluster);
    });
}

#[test]
fn servers_that_start_before_their_disks_are_mounted_found_no_file_system_beside_the_old() {
    boot_before_mounting(&[Role::Manager, Role::Meta], |cluster| {
        assert_eq!(new_session(cluster), None);
        assert_status_says(cluster, "another file system");
    });
}

#[test]
fn a_file_system_that_was_founded_on_bare_mount_points_harms_no_disk_that_returns() {
    boot_before_mounting(&[Role::Manager, Role::Meta, Role::Object], |cluster| {
        assert!(new_session(cluster).is_some());
    });
}

#[test]
fn managers_that_get_their_disks_back_in_turn_lose_none_of_them() {
    boot_before_mounting(&[Role::Manager], |_| {});
}

/// One metadata server misses a save, and all the others then get the drives that `spares` made
/// beforehand. Returns their own.
fn lose_the_majority(
    cluster: &mut Cluster,
    writer: &User,
    spares: fn(&mut Cluster, &[Host]) -> Vec<Drive>,
) -> (Vec<Host>, Vec<Drive>) {
    let mut victims = cluster.hosts_of(Some(Role::Meta));
    let laggard = victims.remove(0);
    let spares = spares(cluster, &victims);
    cluster.kill(laggard);
    cluster.world.run_for(5000);
    writer.save(cluster);
    cluster.world.run_for(3000);
    let own = swap(cluster, &victims, spares);
    cluster.start(laggard);
    (victims, own)
}

/// A reader waits until the servers have their own drives again, and is then answered rightly.
fn read_across(cluster: &mut Cluster, reader: &User, hosts: &[Host], own: Vec<Drive>) {
    let mut reading = reader.begin(read_back);
    cluster.world.run_for(20_000);
    swap(cluster, hosts, own);
    assert!(cluster.world.run_until(20_000, || reading.try_recv().is_ok()), "it has stalled");
}

#[test]
fn a_shard_with_two_empty_disks_waits_even_if_the_managers_are_away() {
    tell(|cluster, writer, reader| {
        let (victims, own) = lose_the_majority(cluster, writer, |_, hosts| empty(hosts));
        // Long enough for them to get a map.
        cluster.world.run_for(1000);
        kill_managers(cluster);
        // So that they forget the managers' word.
        let metas = cluster.hosts_of(Some(Role::Meta));
        let same = copy(cluster, &metas);
        swap(cluster, &metas, same);
        read_across(cluster, reader, &victims, own);
    });
}

#[test]
fn a_shard_with_two_old_disks_waits_whichever_manager_leads() {
    tell(|cluster, writer, reader| {
        let (victims, own) = lose_the_majority(cluster, writer, copy);
        let managers = cluster.hosts_of(Some(Role::Manager));
        let same = copy(cluster, &managers);
        swap(cluster, &managers, same);
        cluster.world.run_for(10_000);
        assert_status_says(cluster, "may have lost saved changes");
        read_across(cluster, reader, &victims, own);
    });
}

#[test]
fn a_shard_that_went_back_while_the_managers_were_away_stops_when_they_return() {
    tell(|cluster, writer, _| {
        lose_the_majority(cluster, writer, copy);
        kill_managers(cluster);
        cluster.world.run_for(10_000);
        cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
        cluster.world.run_for(10_000);
        assert_status_says(cluster, "may have lost saved changes");
    });
}

#[test]
fn a_shard_with_two_old_disks_waits_even_if_the_managers_were_away_throughout() {
    known_bug::always("two-old-disks", || {
        let cluster = &mut Cluster::boot(0);
        cluster.world.run_for(15_000);
        let [writer, reader] = [0, 1].map(|at| cluster.clients[at]);
        let [writer, reader] = [writer, reader].map(|host| User::start(cluster, host));
        kill_managers(cluster);
        lose_the_majority(cluster, &writer, copy);
        let mut found =
            reader.begin(async |client| client.paths(&Caller::root()).directory("/0").await);
        cluster.world.run_for(30_000);
        match found.try_recv() {
            Ok(Err(Errno::NotFound)) => Err("a directory that was saved is not found".into()),
            _ => Ok(()),
        }
    });
}

#[test]
fn no_object_dies_on_the_word_of_shards_that_went_back_while_the_managers_were_away() {
    tell(|cluster, writer, _| {
        let metas = cluster.hosts_of(Some(Role::Meta));
        let old = copy(cluster, &metas);
        writer.save(cluster);
        // Too soon for the object servers to have found the new objects live.
        cluster.world.run_for(1500);
        kill_managers(cluster);
        let own = swap(cluster, &metas, old);
        cluster.world.run_for(20_000);
        swap(cluster, &metas, own);
        cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
        let host = cluster.clients[2];
        User::start(cluster, host).check(cluster);
    });
}

#[test]
fn shards_go_on_from_what_is_left_once_an_operator_accepts_the_loss() {
    tell(|cluster, writer, reader| {
        // Of four servers, some shards would have no member left.
        let is_three = cluster.hosts_of(Some(Role::Meta)).len() == 3;
        let spares = if is_three { |_: &mut _, hosts: &[_]| empty(hosts) } else { copy };
        lose_the_majority(cluster, writer, spares);
        cluster.world.run_for(10_000);
        for host in cluster.hosts_of(Some(Role::Meta)) {
            cluster.operate(host, Verb::Vouch);
        }
        cluster.world.run_for(10_000);
        reader.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn managers_on_old_disks_give_no_number_of_a_session_twice_though_nobody_shows_their_loss() {
    tell(|cluster, _, _| {
        let managers = cluster.hosts_of(Some(Role::Manager));
        let (old, host) = (copy(cluster, &managers), cluster.clients[2]);
        let user = User::start(cluster, host);
        let forgotten = user.run(cluster, async |client| client.session().id());
        cluster.kill(host);
        cluster.world.run_for(1000);
        swap(cluster, &managers, old);
        assert!(new_session(cluster).is_some_and(|session| session != forgotten));
    });
}

/// One manager misses a change of the map and a new client. The others then get `spares`.
fn lose_the_managers_majority(spares: fn(&mut Cluster, &[Host]) -> Vec<Drive>) {
    tell(|cluster, writer, reader| {
        let mut victims = cluster.hosts_of(Some(Role::Manager));
        let laggard = victims.remove(0);
        let spares = spares(cluster, &victims);
        cluster.kill(laggard);
        let host = cluster.clients[2];
        let forgotten = User::start(cluster, host);
        cluster.world.run_for(10_000);
        swap(cluster, &victims, spares);
        cluster.start(laggard);

        assert_eq!(new_session(cluster), None);
        assert_status_says(cluster, "shoal server vouch manager");
        forgotten.save(cluster);

        cluster.operate(laggard, Verb::Vouch);
        cluster.world.run_for(10_000);
        assert!(new_session(cluster).is_some());
        writer.run(cluster, async |client| {
            let (root, flags) = (Caller::root(), OpenFlags::WRITE.create_new(0o644));
            let file = client.paths(&root).open("/later", flags).await.unwrap();
            file.write(0, &[1; 100_000]).await.unwrap();
            file.close().await.unwrap();
        });
        reader.check(cluster);
    });
}

#[test]
fn managers_with_two_empty_disks_stop_until_an_operator_accepts_the_loss() {
    lose_the_managers_majority(|_, hosts| empty(hosts));
}

#[test]
fn managers_with_two_old_disks_stop_until_an_operator_accepts_the_loss() {
    lose_the_managers_majority(copy);
}
