//! Clusters and disks of earlier levels.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use shoal_local::Cluster;
use shoal_testkit::{Role, Shape, TestCluster, chmod, cluster, run};

const SERVERS: [Role; 3] = [Role::Manager, Role::Meta, Role::Object];

/// Stops a server, and leaves its disk with the version marker of release 0.3.
fn mark_as_level_3(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.kill(name);
    let disk = cluster.node(name).place.path();
    run(Command::new("sh")
        .args(["-c", "rm shoal.level-* && touch shoal.level-3"])
        .current_dir(disk));
    disk.into()
}

#[test]
fn a_cluster_below_level_4_is_told_what_to_run_and_its_disks_are_left_untouched() {
    let cluster = cluster!();
    let names = SERVERS.into_iter().flat_map(|role| cluster.names(role));
    let disks = Vec::from_iter(names.map(|name| mark_as_level_3(&cluster, name)));
    let describe = || run(Command::new("find").args(&disks).args(["-printf", "%p %s %C@\n"]));
    let before = describe();

    let said = cluster.local().up().unwrap_err().to_string();

    assert!(said.contains("run `shoal upgrade --level 4` under release 0.4"), "{said}");
    assert_eq!(describe(), before);
}

#[test]
fn a_disk_of_level_3_catches_up_in_a_cluster_that_has_gone_on() {
    let cluster = cluster!(meta: 3, object: 3);
    for role in SERVERS {
        let disk = mark_as_level_3(&cluster, cluster.names(role)[0]);
        cluster.up();
        shoal_testkit::eventually("its marker is raised", super::TIMEOUT, || {
            disk.join("shoal.level-5").exists()
        });
    }
}

#[test]
fn an_old_disk_that_takes_entries_of_level_5_without_the_managers_bars_the_release_before() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { meta: 3, ..Shape::SMALLEST });
    let program = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    let (node, old) = (cluster.node("meta0"), cluster.scratch("old"));
    let (disk, pledge) = (node.place.path(), node.place.path().join("shoal.level-5"));
    upgraded.down().unwrap();
    run(Command::new("cp").arg("-a").args([disk, &old]));
    upgraded.up().unwrap();
    run(Command::new(program).args(["upgrade", "--level", "5", "--config"]).arg(cluster.config()));

    cluster.names(Role::Manager).into_iter().for_each(|name| cluster.kill(name));
    cluster.wipe("meta0");
    fs::rename(old, disk).unwrap();
    assert!(!pledge.exists());
    upgraded.start("meta0").unwrap();
    shoal_testkit::eventually("its peers have pledged it", super::TIMEOUT, || pledge.exists());
    cluster.kill("meta0");

    let rolled_back = cluster.tool("meta --config").arg(&node.config).output().unwrap();
    let said = String::from_utf8_lossy(&rolled_back.stderr);
    assert!(rolled_back.status.code() == Some(1) && said.contains("level 5"), "{said}");
}

/// Inline, packed, coded and sparse files, with links, modes, times and labels.
fn fill(root: &Path, random: &mut fastrand::Rng) {
    fs::create_dir_all(root).unwrap();
    for number in 0..125 {
        let path = root.join(format!("restart.{number}"));
        let file = File::create_new(&path).unwrap();
        for offset in [0, random.u64(..1 << (number % 27))] {
            let mut bytes = vec![0; random.usize(..1 << (number % 25))];
            random.fill(&mut bytes);
            file.write_all_at(&bytes, offset).unwrap();
        }
        file.sync_all().unwrap();
        match number % 6 {
            0 => fs::hard_link(&path, path.with_added_extension("link")).unwrap(),
            1 => symlink(path.file_name().unwrap(), path.with_added_extension("sym")).unwrap(),
            2 => xattr::set(&path, "user.step", &[number; 300]).unwrap(),
            3 => chmod(&path, 0o440),
            4 => file.set_modified(SystemTime::UNIX_EPOCH).unwrap(),
            _ => file.set_len(random.u64(..1 << 20)).unwrap(),
        }
    }
}

/// Those of each name in `dir`.
fn attributes(dir: &Path) -> BTreeMap<PathBuf, String> {
    let describe = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.unwrap().path();
        let it = fs::symlink_metadata(&path).unwrap();
        let attributes = (it.ino(), it.mode(), it.nlink(), it.len(), it.modified().unwrap());
        let label = xattr::get(&path, "user.step").ok();
        (path.file_name().unwrap().into(), format!("{attributes:?} {label:?}"))
    };
    fs::read_dir(dir).unwrap().map(describe).collect()
}

#[test]
fn all_that_the_release_before_has_stored_is_whole_at_each_step_of_an_upgrade_under_its_mounts() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { meta: 4, object: 6, mounts: 2 });
    let program = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    let upgrade = |name: &str| {
        upgraded.kill(name).and_then(|()| upgraded.start(name)).unwrap();
        upgraded.wait_until_healthy().unwrap();
    };
    let mut stored = Vec::new();
    let mut add_and_compare = |name: &'static str, mount: usize| {
        let (copy, seed) = (cluster.scratch(name), stored.len() as u64);
        run(Command::new(program).arg("setdirstripe").arg(cluster.mount(mount).join(name)));
        for root in [&copy, &cluster.mount(mount).join(name)] {
            fill(root, &mut fastrand::Rng::with_seed(seed));
        }
        stored.push((name, attributes(&cluster.mount(mount).join(name))));
        for ((name, expected), mount) in stored.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let dir = cluster.mount(mount).join(name);
            run(Command::new("diff").arg("-r").args([&cluster.scratch(name), &dir]));
            assert_eq!(attributes(&dir), *expected, "{dir:?}");
            let found = run(Command::new(program).arg("find").arg(&dir).args(["-mmin", "+9999"]));
            assert_eq!(found.lines().count(), 21, "{dir:?}");
        }
    };

    add_and_compare("old", 0);
    upgrade("mount1");
    SERVERS.into_iter().flat_map(|role| cluster.names(role)).for_each(upgrade);
    add_and_compare("before-the-switch", 1);
    for (mount, limit) in [(0, "7"), (1, "9")] {
        let tool = |args: &[&str]| run(Command::new(program).args(args).arg(cluster.mount(mount)));
        tool(&["setquota", "-u", "1000", "-b", "0", "-i", "5", "-I", limit]);
        let shown = tool(&["quota", "-q", "-u", "1000"]);
        assert!(shown.split_whitespace().skip(6).eq(["5", limit, "-"]), "{shown}");
    }
    run(Command::new(program).args(["upgrade", "--level", "5", "--config"]).arg(cluster.config()));
    add_and_compare("by-an-old-mount", 0);
    run(Command::new(program).args(["fsck", "--config"]).arg(cluster.config()));
    upgraded.down().unwrap();
}

#[test]
fn the_new_commands_remove_undelete_and_migrate_through_a_mount_of_the_release_before() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { mounts: 1, ..Shape::SMALLEST });
    let tool = |arguments: &str, path: &Path| {
        run(Command::new(env!("CARGO_BIN_EXE_shoal")).args(arguments.split(' ')).arg(path))
    };
    let dir = cluster.mount(0).join("run");
    tool("project --keep-deleted 1h", &cluster.mount(0));
    fs::create_dir(&dir).and(fs::write(dir.join("result"), "text")).unwrap();
    tool("rm -r", &dir);
    assert!(!dir.exists());
    tool("undelete --since 1h", &dir);
    tool("migrate -p default", &dir);
    assert_eq!(fs::read(dir.join("result")).unwrap(), b"text");
}
