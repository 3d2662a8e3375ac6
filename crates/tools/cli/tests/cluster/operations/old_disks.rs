//! What the hosts' marks tell of real directories that are copied, moved and put back.

use std::path::PathBuf;

use shoal_testkit::{Role, cluster, eventually, run};

use super::*;

const FILES: usize = 12;

fn save_all(dir: &Path) {
    (0..FILES).for_each(|number| save(dir, number).unwrap());
}

/// Kills a server, and copies its directory.
fn copy_disk(cluster: &TestCluster, server: &str) {
    cluster.kill(server);
    run(Command::new("cp")
        .arg("-aT")
        .arg(cluster.node(server).place.path())
        .arg(spare(cluster, server)));
}

fn spare(cluster: &TestCluster, server: &str) -> PathBuf {
    cluster.node(server).place.path().with_extension("spare")
}

/// Restarts the servers together, each with its directory and its spare exchanged.
fn swap_disks(cluster: &TestCluster, servers: &[&str]) {
    servers.iter().for_each(|server| cluster.kill(server));
    for server in servers {
        let (disk, spare) = (cluster.node(server).place.path(), spare(cluster, server));
        let held = disk.with_extension("held");
        for (from, to) in [(disk, &*held), (&spare, disk), (&held, &spare)] {
            fs::rename(from, to).unwrap();
        }
    }
    servers.iter().for_each(|server| cluster.restart(server));
}

#[test]
fn a_shard_on_two_old_disks_waits_for_the_latest_though_the_managers_are_away() {
    let (cluster, victims) = (cluster!(mounts: 2), ["meta0", "meta1"]);
    for server in victims {
        copy_disk(&cluster, server);
        cluster.up();
    }
    cluster.names(Role::Manager).iter().for_each(|manager| cluster.kill(manager));
    cluster.kill("meta2");
    save_all(&cluster.mount(0));
    swap_disks(&cluster, &victims);
    cluster.restart("meta2");
    thread::scope(|scope| {
        scope.spawn(|| check_saved(&cluster.mount(1), FILES));
        // Time to elect a leader without the managers.
        thread::sleep(Duration::from_secs(10));
        swap_disks(&cluster, &victims);
    });
}

#[test]
fn after_a_vouch_for_two_empty_disks_programs_wait_for_the_repair_and_find_every_file() {
    let cluster = cluster!(mounts: 2);
    save_all(&cluster.mount(0));
    cluster.wait_until_healthy();
    cluster.kill("meta2");
    ["meta0", "meta1"].iter().for_each(|server| cluster.wipe(server));
    ["meta0", "meta1"].iter().for_each(|server| cluster.restart(server));
    // The only disk that has the files comes last, and the vouch at once.
    thread::sleep(std::time::Duration::from_secs(8));
    cluster.restart("meta2");
    let says = |command: &str, words: &str| {
        String::from_utf8_lossy(&cluster.shoal(command).output().unwrap().stdout).contains(words)
    };
    let waits = "programs wait there until you run `shoal fsck --repair`";
    eventually("the vouch asks for a repair", TIMEOUT, || says("server vouch meta0", waits));
    eventually("every shard has a leader", TIMEOUT, || {
        // A shard that says only now that it has stopped takes another vouch.
        cluster.shoal("server vouch meta0").output().unwrap();
        !says("status", "has no leader")
    });
    // The root is closed too, and `up` waits for no repair.
    cluster.kill(cluster.names(Role::Mount)[0]);
    cluster.up();
    thread::scope(|scope| {
        let reader = scope.spawn(|| check_saved(&cluster.mount(1), FILES));
        assert_eq!(cluster.json("fsck")["files"], FILES);
        assert!(says("status", waits) && !reader.is_finished());
        assert_eq!(cluster.json("fsck --repair")["mended_flaws"], 0);
    });
    cluster.wait_until_healthy();
}

#[test]
fn managers_stop_on_perfect_copies_and_go_on_by_themselves_on_the_originals() {
    let cluster = cluster!();
    let managers = cluster.names(Role::Manager);
    managers.iter().for_each(|manager| copy_disk(&cluster, manager));
    swap_disks(&cluster, &managers);
    eventually("status names the remedy", TIMEOUT, || {
        let status = cluster.shoal("status").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("shoal server vouch manager")
    });
    swap_disks(&cluster, &managers);
    cluster.wait_until_healthy();
}

#[test]
fn a_cluster_that_has_run_without_its_marks_goes_on_when_they_are_back() {
    let cluster = cluster!(mounts: 2);
    let servers = [Role::Manager, Role::Meta, Role::Object].map(|it| cluster.names(it)).concat();
    let restart_around = |change: &dyn Fn()| {
        servers.iter().for_each(|server| cluster.kill(server));
        change();
        servers.iter().for_each(|server| cluster.restart(server));
        cluster.wait_until_healthy();
    };
    let marks = cluster.local().dir().join("config/marks");
    let away = marks.with_extension("away");
    restart_around(&|| fs::rename(&marks, &away).unwrap());
    save_all(&cluster.mount(0));
    restart_around(&|| fs::remove_dir_all(&marks).and(fs::rename(&away, &marks)).unwrap());
    check_saved(&cluster.mount(1), FILES);
}

#[test]
fn a_stopped_cluster_that_is_moved_by_tar_opens_whole_with_no_alarm() {
    let cluster = cluster!(mounts: 1);
    save_all(&cluster.mount(0));
    cluster.local().down().unwrap();
    // It ends where it began, for the test's own cleanup, with the configs of another place.
    let pack_and_unpack = r#"tar -cSf all.tar --remove-files *.toml config data && tar -xf all.tar &&
        sed -i "s,$PWD,$PWD/elsewhere," client.toml config/*.toml"#;
    run(Command::new("sh").args(["-c", pack_and_unpack]).current_dir(cluster.local().dir()));
    cluster.up();
    check_saved(&cluster.mount(0), FILES);
    for node in cluster.local().nodes() {
        assert!(!fs::read_to_string(&node.log).unwrap().contains("must catch up"), "{}", node.name);
    }
}
