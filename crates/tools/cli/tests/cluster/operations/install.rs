//! The Debian package, the mount helper, and disks and peers that are not ours.

use std::net::TcpListener;
use std::path::PathBuf;

use shoal_config::NodeConfig;
use shoal_testkit::{Role, cluster, eventually, run};

use super::*;

#[test]
fn the_packages_helper_mounts_and_remounts_and_its_units_and_pages_are_there() {
    let cluster = cluster!(mounts: 1);
    let [package, root, dir] = ["shoal.deb", "root", "scratch"].map(|name| cluster.scratch(name));
    let build = cluster.local().program().parent().unwrap();
    run(Command::new(format!("{PACKAGING}/build-deb")).args([build, &package]));
    run(Command::new("dpkg-deb").arg("-x").args([&package, &root]));

    let unit = fs::read_to_string(root.join("lib/systemd/system/shoal-meta@.service")).unwrap();
    assert!(unit.contains("ExecStart=/usr/bin/shoal meta --config /etc/shoal/%i.toml"));
    let mut verify = Command::new("systemd-analyze");
    verify.args(["verify", "--man=no", "--recursive-errors=no", "--root"]).arg(&root);
    run(verify.args(["manager", "meta", "object"].map(|role| format!("shoal-{role}@a.service"))));
    assert!(root.join("usr/share/man/man1/shoal-server-drain.1.gz").exists());
    assert!(root.join("sbin/mount.fuse.shoal").exists());
    assert!(root.join("sbin/mount.fuseblk.shoal").exists());
    assert!(root.join("usr/lib/libshoal_preload.so").exists());
    let completions = root.join("usr/share/bash-completion/completions/shoal");
    assert!(fs::read_to_string(completions).unwrap().contains("getdirstripe"));

    let mut job = Command::new(root.join("usr/bin/shoal"));
    job.args("bench checkpoint --clients 4 --ranks 80 --bytes 4096 --json --config".split(' '));
    let report = run(job.arg(cluster.config()).env_clear().current_dir(&root));
    assert_eq!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["verified"], 80);

    let helper = |config: PathBuf, options: &str| {
        let log = cluster.scratch("mount.log");
        let mut command = Command::new(root.join("sbin/mount.shoal"));
        command.args([&config, &dir]).arg("-o").arg(format!("{options},log={}", log.display()));
        command.env("PATH", format!("{}/usr/bin:/usr/bin:/bin", root.display()));
        command
    };
    fs::create_dir(&dir).unwrap();
    assert!(complaint(&mut helper("/none.toml".into(), "rw")).contains("cannot read /none.toml"));
    run(&mut helper(cluster.config(), "rw,_netdev,nofail,allow_suid"));
    // mount(8) passes the options that the mount has, with those that are asked for.
    let remounted = ["ro", "rw,noatime", "rw"].map(|options| {
        let options = format!("nodev,relatime,user_id=0,remount,{options}");
        let is_taken = helper(cluster.config(), &options).status().unwrap().success();
        (is_taken, fs::write(dir.join("notes"), "hello").map_err(|error| error.kind()))
    });
    let flags = run(Command::new("findmnt").args(["-no", "VFS-OPTIONS"]).arg(&dir));
    eventually("it is unmounted", TIMEOUT, || {
        Command::new("umount").arg(&dir).status().unwrap().success()
    });
    let refused = Err(io::ErrorKind::ReadOnlyFilesystem);
    assert_eq!(remounted, [(true, refused), (false, refused), (true, Ok(()))]);
    assert_eq!(flags.trim(), "rw,nodev,relatime");
    assert_eq!(fs::read(cluster.mount(0).join("notes")).unwrap(), b"hello");
}

#[test]
fn the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for() {
    let cluster = cluster!();
    let [dir, fstab, log, other] =
        ["scratch", "fstab", "mount.log", "other.toml"].map(|it| cluster.scratch(it));
    fs::create_dir(&dir).and(fs::copy(cluster.config(), &other)).unwrap();
    let line =
        format!("{} {} shoal _netdev,nofail 0 0\n", cluster.config().display(), dir.display());
    fs::write(&fstab, line).unwrap();
    let mounts = |config: &Path, options: &str| {
        let mut helper = Command::new("sh");
        helper.arg(format!("{PACKAGING}/mount.shoal")).args([config, &dir]);
        helper.arg("-o").arg(format!("{options},log={}", log.display()));
        let build = cluster.local().program().parent().unwrap().display();
        helper.env("PATH", format!("{build}:/usr/bin:/bin")).env("LIBMOUNT_FSTAB", &fstab);
        helper.status().unwrap().success()
    };
    let flags = || run(Command::new("findmnt").args(["-no", "VFS-OPTIONS", "-M"]).arg(&dir));
    let ours = cluster.config();

    assert!(mounts(&ours, "rw,noexec,noatime"));
    let remounted = ["ro", "rw"].map(|it| (mounts(&ours, &format!("{it},remount")), flags()));
    let again = ["rw,noexec", "ro", "rw,sync", "rw,subdir=part"].map(|it| mounts(&ours, it));
    let anothers = mounts(&other, "rw");
    let table = shoal_mounts::mounts().unwrap();
    table.iter().find(|it| it.mountpoint == dir).unwrap().abort().unwrap();
    let over_the_dead = mounts(&ours, "rw");
    // Its daemon may have been quick enough to take the mount with it.
    let is_alive = rustix::fs::statfs(&dir).is_ok();
    _ = shoal_mounts::detach(&dir);
    // mount(8) says `rw` unless it is told otherwise.
    let cached = ["", "", ",remount"].map(|it| mounts(&ours, &format!("rw,kernel_cache=5{it}")));
    let unlisted = ["ro", "ro,kernel_cache=1", "kernel_cache=5,listing_memory=7", "rw,remount"];
    let unlisted = unlisted.map(|it| mounts(&ours, it));
    let is_read_only = flags().starts_with("ro,");
    _ = shoal_mounts::detach(&dir);
    let unlimited = ["rw,single_user", "rw,single_user", "rw"].map(|it| mounts(&ours, it));
    _ = shoal_mounts::detach(&dir);

    let kept = ["ro", "rw"].map(|it| (true, format!("{it},nosuid,nodev,noexec,noatime\n")));
    assert_eq!(remounted, kept);
    assert_eq!((again, anothers), ([true, false, false, false], false));
    assert!(is_alive || !over_the_dead);
    assert_eq!(unlisted, [false; 4]);
    assert_eq!((cached, is_read_only), ([true; 3], true));
    assert_eq!(unlimited, [true, true, false]);
}

#[test]
fn a_disk_of_another_cluster_server_or_format_is_refused_and_left_as_it_is() {
    let (ours, theirs) = (cluster!(), cluster!());
    [&ours, &theirs].iter().for_each(|cluster| cluster.local().down().unwrap());
    let start_on = |name: &str, disk: &Path| {
        let (node, path) = (ours.node(name), ours.scratch("misplaced.toml"));
        let config = NodeConfig::load(&node.config).unwrap();
        NodeConfig { data_dir: disk.into(), ..config }.save(&path).unwrap();
        let contents = || run(Command::new("ls").args(["-lR", "--full-time"]).arg(disk));
        let before = contents();
        let said = complaint(ours.tool(node.role.name()).arg("--config").arg(path));
        assert_eq!(contents(), before);
        said
    };
    for name in ["manager0", "meta0", "object0"] {
        let said = start_on(name, theirs.node(name).place.path());
        assert!(said.contains("belongs to another cluster"), "{said}");
        for other in ["manager1", "meta1", "object1"] {
            let said = start_on(name, ours.node(other).place.path());
            assert!(said.contains("belongs to the server with id"), "{said}");
        }

        let disk = ours.node(name).place.path();
        let mut names = fs::read_dir(disk).unwrap().map(|entry| entry.unwrap().path());
        let stamp = names.find(|path| path.to_str().unwrap().contains(".format-")).unwrap();
        let from_the_future = stamp.with_extension("format-999");
        fs::rename(&stamp, &from_the_future).unwrap();
        let said = start_on(name, disk);
        assert!(said.contains("it has format 999, and this program format"), "{said}");
        fs::rename(from_the_future, stamp).unwrap();
    }
    ours.up();
}

#[test]
fn managers_of_another_version_are_named_as_such_to_commands_and_in_a_servers_log() {
    let cluster = cluster!();
    cluster.names(Role::Manager).iter().for_each(|name| cluster.kill(name));
    let log = || fs::read_to_string(&cluster.node("object0").log).unwrap();
    eventually("they are missed", TIMEOUT, || log().contains("out of touch"));

    let successor = TcpListener::bind(cluster.node("manager0").address).unwrap();
    thread::spawn(move || {
        for mut peer in successor.incoming().flatten() {
            // The protocol's name, version 999, and a message of no length.
            let _ = peer.write_all(&[&b"Shoal"[..], &999_u16.to_le_bytes(), &[0]].concat());
            thread::spawn(move || io::copy(&mut peer, &mut io::sink()));
        }
    });
    let words = "it speaks version 999 of the protocol, and this program version";
    let said = complaint(&mut cluster.shoal("status"));
    assert!(said.contains(words), "{said}");
    eventually("the log says why", TIMEOUT, || log().contains(words));
}
