//! More disks go wrong than a group can stand. It may wait, but never serves the past as the present.

use std::time::Duration;

use shoal_client::OpenFlags;
use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::{Caller, SessionId};
use shoal_session::Managers;
use tokio::sync::oneshot;

use crate::absence::{kill_managers, read_back, write_all};
use crate::cluster::Cluster;
use crate::eviction::open;
use crate::outages::await_health;
use crate::server::Drive;
use crate::slips::{copy, empty, restart, swap};
use crate::user::{User, users};
use crate::world::Host;

/// Tells a story of whole machines that are swapped, and again of data disks alone.
fn tell(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_of_machines(&story);
    tell_of_disks(&story);
}

/// The hosts keep their marks.
fn tell_of_disks(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_with_marks(true, story);
}

/// The marks go back with the disks.
fn tell_of_machines(story: impl Fn(&mut Cluster, &User, &User)) {
    tell_with_marks(false, story);
}

fn tell_with_marks(keeps_marks: bool, story: impl Fn(&mut Cluster, &User, &User)) {
    crate::absence::tell(|cluster, writer, reader| {
        cluster.keeps_marks = keeps_marks;
        story(cluster, writer, reader);
    });
}

fn copy_files(cluster: &mut Cluster, hosts: &[Host]) -> Vec<Drive> {
    copy(cluster, hosts).into_iter().map(Drive::reborn).collect()
}

#[track_caller]
pub fn assert_status_says(cluster: &mut Cluster, words: &str) {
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
        User::on(cluster, 2).check(cluster);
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

#[test]
fn managers_disks_from_the_release_before_join_no_file_system_that_was_formed_without_them() {
    tell(|cluster, writer, _| {
        writer.save(cluster);
        let managers = cluster.hosts_of(Some(Role::Manager));
        let own = swap(cluster, &managers, empty(&managers));
        for (&host, drive) in managers.iter().zip(own) {
            cluster.world.run_for(5000);
            swap(cluster, &[host], vec![drive.unmarked()]);
        }
        User::on(cluster, 2).check(cluster);
    });
}

#[test]
fn an_empty_manager_carries_no_message_from_one_file_system_to_another() {
    tell(|cluster, writer, _| {
        writer.save(cluster);
        let managers = cluster.hosts_of(Some(Role::Manager));
        let mut own = swap(cluster, &managers, empty(&managers));
        // So that the other file system's log has the later term.
        for _ in 0..4 {
            cluster.world.run_for(4000);
            restart(cluster, &managers);
        }
        cluster.world.run_for(4000);
        swap(cluster, &[managers[2], managers[0]], vec![own.pop().unwrap(), Drive::empty()]);
        cluster.world.run_for(20_000);
        swap(cluster, &managers[..2], own);
        User::on(cluster, 2).check(cluster);
    });
}

#[test]
fn shards_on_old_disks_wait_for_managers_that_are_slow_to_elect_after_a_loss_of_power() {
    tell(|cluster, writer, reader| {
        let (victims, own) = lose_the_majority(cluster, writer, copy);
        let managers = cluster.hosts_of(Some(Role::Manager));
        restart(cluster, &cluster.hosts_of(None));
        // The other two wait for it.
        cluster.kill(managers[0]);
        let mut reading = reader.begin(read_back);
        cluster.world.run_for(7000);
        cluster.start(managers[0]);
        cluster.world.run_for(10_000);
        swap(cluster, &victims, own);
        assert!(cluster.world.run_until(20_000, || reading.try_recv().is_ok()), "it has stalled");
    });
}

/// A settled cluster, with a writer and a reader.
fn settle() -> (Cluster, [User; 2]) {
    let mut cluster = Cluster::boot(0);
    cluster.world.run_for(15_000);
    let users = users(&mut cluster);
    (cluster, users)
}

/// So many object servers start on `spares`, one after the other, while a writer waits. Then they
/// get their own drives back.
fn save_on_spare_drives(count: usize, spares: fn(&mut Cluster, &[Host]) -> Vec<Drive>) {
    tell(|cluster, writer, reader| {
        let mut victims = cluster.hosts_of(Some(Role::Object));
        victims.truncate(count);
        let spares = spares(cluster, &victims);
        cluster.world.run_for(3000);
        victims.iter().for_each(|&host| cluster.kill(host));
        let (mut saving, mut own) = (writer.begin(write_all), Vec::new());
        for (&host, spare) in victims.iter().zip(spares) {
            own.extend(swap(cluster, &[host], vec![spare]));
            cluster.world.run_for(1500);
        }
        cluster.world.run_for(10_000);
        swap(cluster, &victims, own);
        assert!(cluster.world.run_until(30_000, || saving.try_recv().is_ok()), "it has stalled");
        await_health(cluster, 30_000);
        reader.check(cluster);
    });
}

#[test]
fn what_is_saved_while_object_servers_lack_their_disks_is_there_once_they_have_them() {
    (1..=6).for_each(|count| save_on_spare_drives(count, |_, hosts| empty(hosts)));
}

#[test]
fn what_is_saved_while_object_servers_have_old_disks_is_there_once_they_have_their_own() {
    (1..=6).for_each(|count| save_on_spare_drives(count, copy));
}

#[test]
fn object_servers_that_are_all_on_new_disks_go_on_once_an_operator_accepts_the_loss() {
    tell(|cluster, _, user| {
        let objects = cluster.hosts_of(Some(Role::Object));
        swap(cluster, &objects, empty(&objects));
        for roles in [&[Role::Manager][..], &[Role::Manager, Role::Meta, Role::Object]] {
            let hosts = Vec::from_iter(roles.iter().flat_map(|&it| cluster.hosts_of(Some(it))));
            restart(cluster, &hosts);
            cluster.world.run_for(10_000);
            assert_status_says(cluster, "shoal server vouch object0");
        }
        cluster.operate(objects[0], Verb::Vouch);
        await_health(cluster, 15_000);
        user.save(cluster);
        user.check(cluster);
    });
}

#[test]
fn every_object_server_may_get_a_new_disk_in_its_turn_with_no_operator() {
    tell(|cluster, writer, reader| {
        writer.save(cluster);
        for host in cluster.hosts_of(Some(Role::Object)) {
            swap(cluster, &[host], vec![Drive::empty()]);
            await_health(cluster, 15_000);
            restart(cluster, &cluster.hosts_of(None));
        }
        reader.check(cluster);
    });
}

/// They log their clock and the shards' commits every second, which here takes longer than that.
#[test]
fn managers_whose_disks_are_slow_still_open_sessions_and_notice_a_death() {
    for sync_time in [600, 1200, 2500, 5000] {
        let (mut cluster, [writer, _]) = settle();
        let cluster = &mut cluster;
        let _writing = writer.begin(async |client| {
            for name in 0..u32::MAX {
                client.paths(&Caller::root()).mkdir(format!("/d{name}"), 0o755).await.unwrap();
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
        for host in cluster.hosts_of(Some(Role::Manager)) {
            cluster.servers[&host].drive.set_sync_time(sync_time);
        }
        cluster.world.run_for(10_000);
        cluster.kill(cluster.hosts_of(Some(Role::Object))[0]);
        User::on(cluster, 2);
        cluster.world.run_for(15_000);
        assert_status_says(cluster, "is down");
    }
}

#[test]
fn managers_and_shards_that_went_back_together_serve_no_past_and_condemn_no_object() {
    tell(|cluster, writer, reader| {
        let hosts = [Role::Manager, Role::Meta].map(|role| cluster.hosts_of(Some(role))).concat();
        let old = copy(cluster, &hosts);
        writer.save(cluster);
        cluster.world.run_for(3000);
        let own = swap(cluster, &hosts, old);
        restart(cluster, &cluster.hosts_of(Some(Role::Object)));
        read_across(cluster, reader, &hosts, own);
    });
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
    tell_of_disks(|cluster, writer, reader| {
        kill_managers(cluster);
        let (victims, own) = lose_the_majority(cluster, writer, copy);
        read_across(cluster, reader, &victims, own);
    });
}

#[test]
fn shards_move_to_whole_copies_with_no_operator_and_the_originals_are_then_old() {
    tell_of_disks(|cluster, writer, reader| {
        let metas = cluster.hosts_of(Some(Role::Meta));
        kill_managers(cluster);
        metas.iter().for_each(|&host| cluster.kill(host));
        let copies = copy_files(cluster, &metas);
        let originals = swap(cluster, &metas, copies);
        writer.save(cluster);
        let latest = swap(cluster, &metas, originals);
        read_across(cluster, reader, &metas, latest);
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
        User::on(cluster, 2).check(cluster);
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
        crate::backups::repair(cluster).unwrap();
        reader.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_shard_whose_lost_table_had_the_last_copy_says_so_and_goes_on_once_that_is_accepted() {
    tell(|cluster, writer, reader| {
        let metas = cluster.hosts_of(Some(Role::Meta));
        let old = copy(cluster, &metas[1..2]);
        cluster.kill(metas[0]);
        // More than is kept of a log.
        writer.run(cluster, async |client| {
            let names = (0..1500).map(async |name| {
                client.paths(&Caller::root()).mkdir(format!("/d{name}"), 0o755).await.unwrap()
            });
            futures_util::future::join_all(names).await;
        });
        cluster.world.run_for(5000);
        cluster.kill(metas[2]);
        cluster.servers[&metas[2]].drive.lose_tables();
        swap(cluster, &metas[1..2], old);
        metas.iter().for_each(|&host| cluster.start(host));
        for _ in 0..3 {
            cluster.world.run_for(15_000);
            metas.iter().for_each(|&host| cluster.operate(host, Verb::Vouch));
        }
        assert_status_says(cluster, "shoal fsck --repair");
        crate::backups::repair(cluster).unwrap();
        await_health(cluster, 30_000);
        reader.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_vouch_for_a_lost_server_calls_for_a_repair_if_another_has_lost_its_disk() {
    for is_vouch_first in [false, true] {
        tell_of_disks(|cluster, writer, reader| {
            writer.save(cluster);
            let metas = cluster.hosts_of(Some(Role::Meta));
            metas[..2].iter().for_each(|&host| cluster.kill(host));
            for vouches in [is_vouch_first, !is_vouch_first] {
                cluster.world.run_for(10_000);
                match vouches {
                    true => cluster.operate(metas[0], Verb::Vouch),
                    false => drop(swap(cluster, &metas[1..2], vec![Drive::empty()])),
                }
            }
            assert_status_says(cluster, "shoal fsck --repair");
            assert_eq!(crate::backups::repair_at_once(cluster), Default::default());
            reader.check(cluster);
        });
    }
}

#[test]
fn managers_on_old_disks_give_no_number_of_a_session_twice_though_nobody_shows_their_loss() {
    tell_of_machines(|cluster, _, _| {
        let managers = cluster.hosts_of(Some(Role::Manager));
        let (old, host) = (copy(cluster, &managers), cluster.clients[2]);
        let user = User::start(cluster, host);
        let forgotten = user.run(cluster, async |client| client.session().id());
        cluster.kill(host);
        cluster.world.run_for(1000);
        // Their disks would show it.
        cluster.hosts_of(Some(Role::Object)).into_iter().for_each(|host| cluster.kill(host));
        swap(cluster, &managers, old);
        assert!(new_session(cluster).is_some_and(|session| session != forgotten));
    });
}

/// The managers get their `own` disks back after a restart of an object server, which would change the map.
fn assert_managers_go_on_with(cluster: &mut Cluster, own: Vec<Drive>) {
    let managers = cluster.hosts_of(Some(Role::Manager));
    restart(cluster, &cluster.hosts_of(Some(Role::Object))[..1]);
    cluster.world.run_for(10_000);
    swap(cluster, &managers, own);
    cluster.world.run_for(60_000);
    assert!(new_session(cluster).is_some());
}

#[test]
fn managers_go_on_with_their_own_disks_though_old_ones_have_run_meanwhile() {
    tell(|cluster, writer, reader| {
        let managers = cluster.hosts_of(Some(Role::Manager));
        let old = copy(cluster, &managers);
        // The old disks lack this session, and no server is left to show that.
        assert!(new_session(cluster).is_some());
        writer.save(cluster);
        let own = swap(cluster, &managers, old);
        assert_managers_go_on_with(cluster, own);
        reader.check(cluster);
    });
}

#[test]
fn managers_go_on_with_their_own_disks_though_a_perfect_copy_has_run_meanwhile() {
    tell_of_disks(|cluster, writer, reader| {
        writer.save(cluster);
        let managers = cluster.hosts_of(Some(Role::Manager));
        let copies = copy_files(cluster, &managers);
        let own = swap(cluster, &managers, copies);
        assert_managers_go_on_with(cluster, own);
        reader.check(cluster);
    });
}

#[test]
fn a_cluster_whose_directories_were_all_copied_goes_on_whole_after_one_vouch() {
    tell_of_disks(|cluster, writer, _| {
        writer.save(cluster);
        let hosts = cluster.hosts_of(None);
        hosts.iter().for_each(|&host| cluster.kill(host));
        let copies = copy_files(cluster, &hosts);
        swap(cluster, &hosts, copies);
        cluster.world.run_for(10_000);
        assert_status_says(cluster, "shoal server vouch manager");
        cluster.operate(hosts[0], Verb::Vouch);
        cluster.world.run_for(10_000);
        restart(cluster, &hosts);
        await_health(cluster, 30_000);
        User::on(cluster, 2).check(cluster);
    });
}

/// All object servers start on the `old` drives while the managers are away. A file that is closed
/// meanwhile must be there once they have their own again.
fn save_without_managers(
    cluster: &mut Cluster,
    [writer, reader]: [&User; 2],
    old: Vec<Drive>,
) -> Result<(), String> {
    let objects = cluster.hosts_of(Some(Role::Object));
    let own = swap(cluster, &objects, old);
    let mut saving = writer.begin(write_all);
    cluster.world.run_for(20_000);
    swap(cluster, &objects, own);
    assert!(cluster.world.run_until(20_000, || saving.try_recv().is_ok()), "it has stalled");
    cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
    let mut read = reader.begin(async |client| open(client, "/0/file").await.read(0, 1).await);
    let mut outcome = None;
    cluster.world.run_until(150_000, || {
        outcome = read.try_recv().ok();
        outcome.is_some()
    });
    let outcome = outcome.expect("it has stalled");
    outcome.map(drop).map_err(|errno| format!("a file that was closed gives {errno:?}"))
}

#[test]
fn object_servers_on_old_disks_take_nothing_even_if_the_managers_are_away() {
    for do_witnesses_restart in [false, true] {
        tell(|cluster, writer, reader| {
            let old = copy(cluster, &cluster.hosts_of(Some(Role::Object)));
            cluster.world.run_for(5000);
            kill_managers(cluster);
            if do_witnesses_restart {
                cluster.world.run_for(5000);
                restart(cluster, &cluster.hosts_of(Some(Role::Meta)));
            }
            assert_eq!(save_without_managers(cluster, [writer, reader], old), Ok(()));
        });
    }
}

#[test]
fn object_servers_take_nothing_on_copies_that_were_made_after_the_managers_had_left() {
    tell_of_disks(|cluster, writer, reader| {
        kill_managers(cluster);
        cluster.world.run_for(5000);
        let copies = copy_files(cluster, &cluster.hosts_of(Some(Role::Object)));
        assert_eq!(save_without_managers(cluster, [writer, reader], copies), Ok(()));
    });
}

#[test]
fn object_servers_are_barred_on_snapshots_that_lack_only_the_last_moment() {
    tell_of_disks(|cluster, writer, reader| {
        let objects = cluster.hosts_of(Some(Role::Object));
        let old = copy(cluster, &objects);
        writer.save(cluster);
        let own = swap(cluster, &objects, old);
        cluster.world.run_for(3000);
        assert_status_says(cluster, "shoal server vouch object");
        read_across(cluster, reader, &objects, own);
    });
}

/// One manager misses a change of the map and a new client. The others then get `spares`.
fn lose_the_managers_majority(spares: fn(&mut Cluster, &[Host]) -> Vec<Drive>) {
    tell(|cluster, writer, reader| {
        let mut victims = cluster.hosts_of(Some(Role::Manager));
        let laggard = victims.remove(0);
        let spares = spares(cluster, &victims);
        cluster.kill(laggard);
        let forgotten = User::on(cluster, 2);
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

#[test]
fn a_vouch_for_the_managers_waits_for_one_that_has_not_answered_unless_it_names_that_one() {
    crate::log_if_asked();
    for is_named in [false, true] {
        let cluster = &mut Cluster::boot(crate::FIVE_REPLICA_SEEDS.start);
        cluster.keeps_marks = true;
        cluster.world.run_for(15_000);
        let mut victims = cluster.hosts_of(Some(Role::Manager));
        let current = victims.pop().unwrap();
        let old = copy(cluster, &victims);
        let user = User::on(cluster, 0);
        cluster.world.run_for(3000);
        cluster.kill(current);
        swap(cluster, &victims, old);
        cluster.world.run_for(20_000);

        // Once for the group, and once for what the servers have seen.
        for _ in 0..2 {
            cluster.operate(if is_named { current } else { victims[0] }, Verb::Vouch);
            cluster.world.run_for(10_000);
        }
        assert_eq!(new_session(cluster).is_some(), is_named);
        if !is_named {
            assert_status_says(cluster, "shoal server vouch manager4");
            cluster.start(current);
            cluster.world.run_for(10_000);
            cluster.operate(victims[0], Verb::Vouch);
            cluster.world.run_for(10_000);
            assert!(new_session(cluster).is_some());
            // Only the current disk knows of its session.
            user.save(cluster);
        }
    }
}
