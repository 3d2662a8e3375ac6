//! `shoal local`, driven as a script would drive it.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;
use shoal_testkit::{Role, TestCluster, cluster, run, signal, with_squatter};

use crate::posix::with_own_descriptors;

fn local(cluster: &TestCluster, arguments: &str) -> Command {
    let mut command = cluster.tool(&format!("local {arguments}"));
    command.arg("--dir").arg(cluster.local().dir());
    command
}

fn nodes(cluster: &TestCluster) -> Vec<Value> {
    let status: Value = serde_json::from_str(&run(&mut local(cluster, "status --json"))).unwrap();
    status["nodes"].as_array().unwrap().clone()
}

fn down(cluster: &TestCluster) -> Vec<Value> {
    let down = nodes(cluster).into_iter().filter(|node| node["pid"].is_null());
    down.map(|node| node["name"].clone()).collect()
}

/// What a command that must fail says.
fn refusal(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn every_node_has_its_own_process_and_address_and_can_be_started_again() {
    let cluster = cluster!(mounts: 2);
    let nodes = nodes(&cluster);
    let address = |node: &Value| node["address"].as_str().unwrap().parse::<SocketAddr>().unwrap();
    assert_eq!(nodes.iter().map(|node| address(node).ip()).collect::<HashSet<_>>().len(), 11);
    assert_eq!(nodes.iter().filter_map(|it| it["pid"].as_u64()).collect::<HashSet<_>>().len(), 11);
    assert_eq!(nodes[10]["mountpoint"], cluster.mount(1).to_str().unwrap());
    fs::write(cluster.mount(0).join("notes"), "kept").unwrap();
    assert!(refusal(local(&cluster, "start meta0")).contains("already running"));

    cluster.wipe("meta0");
    run(Command::new("sh").args(["-c", &format!("kill -9 {}", nodes[10]["pid"])]));
    assert_eq!(down(&cluster), ["meta0", "mount1"]);
    run(&mut local(&cluster, "start meta0"));
    run(&mut local(&cluster, "start mount1"));

    cluster.wait_until_healthy();
    assert_eq!(fs::read(cluster.mount(1).join("notes")).unwrap(), b"kept");
}

#[test]
fn a_mount_starts_without_the_managers_and_its_calls_wait_for_them() {
    let cluster = cluster!(mounts: 2);
    fs::write(cluster.mount(0).join("notes"), "kept").unwrap();
    cluster.names(Role::Manager).iter().for_each(|name| cluster.kill(name));
    let [dismissed, patient] = [0, 1].map(|mount| {
        cluster.kill(&format!("mount{mount}"));
        run(&mut local(&cluster, &format!("start mount{mount}")));
        let notes = cluster.mount(mount).join("notes");
        thread::spawn(|| fs::read(notes).ok())
    });

    let daemon = cluster.local().pid(cluster.node("mount0")).unwrap();
    run(Command::new("sh").args(["-c", &format!("kill {daemon}")]));
    assert_eq!(dismissed.join().unwrap(), None);
    cluster.up();
    assert_eq!(patient.join().unwrap().unwrap(), b"kept");
}

#[test]
fn down_ends_paused_nodes_and_dead_mounts_and_up_brings_the_data_back() {
    let cluster = cluster!(mounts: 3);
    fs::write(cluster.mount(0).join("notes"), [7; 1 << 20]).unwrap();
    cluster.pause("meta1");
    cluster.pause("mount1");
    cluster.kill("mount2");

    run(&mut local(&cluster, "down"));
    assert_eq!(down(&cluster).len(), 12);
    (0..3).for_each(|mount| assert_eq!(fs::read_dir(cluster.mount(mount)).unwrap().count(), 0));

    run(&mut local(&cluster, "up --meta 3 --object 4 --mounts 1"));
    assert_eq!((nodes(&cluster).len(), down(&cluster).len()), (11, 0));
    assert!(fs::read(cluster.mount(0).join("notes")).unwrap() == [7; 1 << 20]);
    assert!(refusal(local(&cluster, "up --object 3")).contains("has 4 object servers"));
}

#[test]
fn fewer_than_three_servers_of_a_role_serve_and_restart_with_a_warning() {
    for count in [1, 2] {
        let cluster = cluster!(meta: count, object: count, mounts: 1);
        fs::write(cluster.mount(0).join("notes"), [7; 1 << 20]).unwrap();
        run(&mut local(&cluster, "down"));
        let up = local(&cluster, "up").output().unwrap();
        assert!(String::from_utf8_lossy(&up.stderr).contains("under three servers"));
        assert!(fs::read(cluster.mount(0).join("notes")).unwrap() == [7; 1 << 20]);
    }
}

#[test]
fn a_port_in_use_or_a_bad_config_is_named_and_harms_nothing() {
    let cluster = cluster!();
    let node = cluster.node("object1");
    cluster.kill("object1");

    let said = with_squatter(node.address, || refusal(local(&cluster, "up")));
    assert!(said.contains(&format!("object1 cannot listen on {}", node.address)), "{said}");

    let config = fs::read_to_string(&node.config).unwrap();
    fs::write(&node.config, format!("colour = 3\n{config}")).unwrap();
    let said = refusal(local(&cluster, "up"));
    assert!(said.contains("object1 stopped by itself") && said.contains("colour"), "{said}");

    fs::write(&node.config, config).unwrap();
    cluster.up();
}

#[test]
fn a_folder_that_a_stranger_could_have_prepared_is_refused() {
    let public = tempfile::tempdir().unwrap();
    let path = |name: &str| public.path().join(name);
    for dir in ["theirs", "open/note", "ours", "planted/run", "logs/log/meta0.log", "plan"] {
        fs::create_dir_all(path(dir)).unwrap();
    }
    symlink("ours", path("link")).unwrap();
    fs::write(path("plan/plan.toml"), "").unwrap();
    for name in ["theirs", "link", "planted/run", "open/note", "logs/log/meta0.log"] {
        lchown(path(name), Some(1000), None).unwrap();
    }
    for name in ["", "open", "logs/log", "plan/plan.toml"] {
        fs::set_permissions(path(name), fs::Permissions::from_mode(0o1777)).unwrap();
    }
    for name in ["theirs", "theirs/new", "open", "link", "link/new", "planted", "logs", "plan"] {
        let shape = shoal_testkit::Shape::SMALLEST;
        let made = shoal_local::Cluster::create("shoal".as_ref(), &path(name), shape);
        assert!(made.is_err_and(|it| it.to_string().contains("another user's")), "{name}");
    }
    assert_eq!(fs::read_dir(path("ours")).unwrap().count(), 0);
}

/// Whoever may write to a directory can move a name of ours into it, or link to a file of ours.
#[test]
fn an_open_folder_with_links_or_open_files_of_our_own_in_it_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name);
    let open = |name: &str| fs::set_permissions(path(name), fs::Permissions::from_mode(0o777));
    for dir in ["soft/log", "hard/log", "writable/run"] {
        fs::create_dir_all(path(dir)).and_then(|()| open(dir)).unwrap();
    }
    let record = "writable/run/meta0.pid";
    ["victim", record].iter().for_each(|name| fs::write(path(name), "").unwrap());
    symlink(path("victim"), path("soft/log/meta0.log")).unwrap();
    fs::hard_link(path("victim"), path("hard/log/meta0.log")).unwrap();
    open(record).unwrap();
    let is_refused = |name| {
        let shape = shoal_testkit::Shape::SMALLEST;
        let made = shoal_local::Cluster::create("shoal".as_ref(), &path(name), shape);
        made.is_err_and(|it| it.to_string().contains("others share it"))
    };
    assert_eq!(["soft", "hard", "writable"].map(is_refused), [true; 3]);
}

#[test]
fn a_folder_in_which_names_have_moved_while_it_was_open_is_refused() {
    let (scratch, program) = (tempfile::tempdir().unwrap(), Path::new("shoal"));
    let create = |name: &str| {
        let dir = scratch.path().join(name);
        shoal_local::Cluster::create(program, &dir, shoal_testkit::Shape::SMALLEST).unwrap();
        dir
    };
    let other = create("other");
    for (number, name) in ["config/meta0.toml", "plan.toml", "config"].into_iter().enumerate() {
        let dir = create(&number.to_string());
        let path = dir.join(name);
        shoal_testkit::chmod(path.parent().unwrap(), 0o777);
        fs::rename(&path, path.with_extension("old")).unwrap();
        fs::rename(other.join(name), &path).unwrap();
        let opened = shoal_local::Cluster::open(program, &dir);
        assert!(opened.is_err_and(|it| it.to_string().contains("others share it")), "{name}");
    }
}

#[test]
fn an_open_folder_with_nothing_of_a_strangers_in_it_is_closed_and_used() {
    let (scratch, program) = (tempfile::tempdir().unwrap(), Path::new("shoal"));
    let create = |dir: &Path| {
        shoal_local::Cluster::create(program, dir, shoal_testkit::Shape::SMALLEST).unwrap()
    };
    let chmod = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode));
    let is_open = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o022 != 0;
    for mode in [0o775, 0o777, 0o1777] {
        let dir = scratch.path().join(mode.to_string());
        let opened = [dir.join("data"), dir.clone()];
        let open_up = || opened.iter().for_each(|it| chmod(it, mode).unwrap());
        fs::create_dir_all(&opened[0]).unwrap();
        open_up();
        assert!(shoal_local::Cluster::open(program, &dir).is_err() && is_open(&dir));
        create(&dir);
        assert!(!opened.iter().any(|it| is_open(it)));
        open_up();
        shoal_local::Cluster::open(program, &dir).unwrap();
        assert!(!opened.iter().any(|it| is_open(it)));
    }
}

#[test]
fn a_folder_below_one_in_which_others_may_move_names_is_refused_until_that_is_closed() {
    // A user's home, reached directly and through a symlink.
    let scratch = tempfile::tempdir().unwrap();
    let [home, work, link] = ["home", "home/work", "link"].map(|it| scratch.path().join(it));
    fs::create_dir_all(&work).and(symlink(&work, &link)).unwrap();
    [&home, &work].iter().for_each(|dir| lchown(dir, Some(1000), None).unwrap());
    let create = |parent: &Path| {
        let shape = shoal_testkit::Shape::SMALLEST;
        shoal_local::Cluster::create("shoal".as_ref(), &parent.join("cluster"), shape)
    };
    for (open, parent) in [(&work, &work), (&home, &work), (&home, &link)] {
        for mode in [0o775, 0o757] {
            shoal_testkit::chmod(open, mode);
            let said = create(parent).expect_err("it is refused").to_string();
            assert!(said.contains(&format!("others may write to {},", open.display())), "{said}");
        }
        for mode in [0o1777, 0o755] {
            shoal_testkit::chmod(open, mode);
            create(parent).unwrap();
        }
    }
}

#[test]
fn root_mounts_without_a_helper_and_a_user_mounts_with_one_only_to_read() {
    let cluster = cluster!();
    // In a mount namespace of its own, where /dev/fuse is open to all, as udev would leave it.
    let script = r#"
        cd "$1" && cp "$0" shoal && install -d -o nobody users
        mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse
        users='trap "./shoal local down --dir users" EXIT
            ./shoal local up --dir users --mounts 1 2>&1 | grep -q "lacks.*CAP_SYS_ADMIN" && echo works
            ./shoal mount --config users/client.toml -o ro users/mnt/0 &
            timeout 60 sh -c "until mountpoint -q users/mnt/0; do sleep 0.1; done"
            ls users/mnt/0 && kill $! && wait $! && echo works'
        roots='trap "./shoal local down --dir roots" EXIT
            ./shoal local up --dir roots --mounts 2 && echo works > roots/mnt/0/it && cat roots/mnt/1/it'
        setpriv --reuid nobody --regid nogroup --clear-groups sh -ec "$users"
        FUSERMOUNT_PATH=/nonexistent sh -ec "$roots""#;
    let mut both = Command::new("unshare");
    both.args(["-m", "sh", "-ec", script]).args([cluster.local().program(), cluster.local().dir()]);
    assert_eq!(run(&mut both).lines().filter(|line| *line == "works").count(), 3);
}

/// Runs `story` while only the mount has a write to `/draft`, and all object servers are down.
fn beside_unsaved_write(cluster: &TestCluster, story: impl FnOnce()) {
    cluster.names(Role::Object).into_iter().for_each(|name| cluster.kill(name));
    let (tell, told) = mpsc::sync_channel(0);
    let write = move || {
        let mut draft = fs::File::create(cluster.mount(0).join("draft")).unwrap();
        draft.write_all(&[7; 200_000]).unwrap();
        tell.send(()).unwrap();
        let _until_the_story_ends = tell.send(());
    };
    thread::scope(move |scope| {
        scope.spawn(|| with_own_descriptors(write));
        told.recv().unwrap();
        story();
    });
}

#[test]
fn down_waits_for_a_mount_that_is_still_saving() {
    let cluster = cluster!(mounts: 1);
    beside_unsaved_write(&cluster, || {
        let mut down = local(&cluster, "down").spawn().unwrap();
        thread::sleep(Duration::from_secs(7));
        assert_eq!(down.try_wait().unwrap(), None);
        // Or the command could go on to stop the servers while the last of them starts.
        signal(&down, Signal::SIGSTOP);
        cluster.names(Role::Object).into_iter().for_each(|it| cluster.local().start(it).unwrap());
        signal(&down, Signal::SIGCONT);
        assert!(down.wait().unwrap().success());
    });
    cluster.up();
    assert!(fs::read(cluster.mount(0).join("draft")).unwrap() == [7; 200_000]);
}

#[test]
fn down_stops_everything_but_fails_if_a_mount_could_not_save_a_write() {
    let cluster = cluster!(mounts: 1);
    beside_unsaved_write(&cluster, || {
        let complaint = cluster.local().down().unwrap_err().to_string();
        assert!(complaint.contains("mount0 could not save"), "{complaint}");
    });
    assert_eq!(down(&cluster).len(), nodes(&cluster).len());
}
