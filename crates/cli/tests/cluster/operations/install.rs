//! The Debian package, the mount helper, and disks that are in the wrong place.

use std::path::PathBuf;

use shoal_testkit::{cluster, eventually, run};

use super::*;

#[test]
fn the_packages_helper_mounts_and_its_units_and_pages_are_there() {
    let cluster = cluster!(mounts: 1);
    let [package, root, dir] = ["shoal.deb", "root", "scratch"].map(|name| cluster.scratch(name));
    let build = cluster.local().program().parent().unwrap();
    run(Command::new(format!("{PACKAGING}/build-deb")).args([build, &package]));
    run(Command::new("dpkg-deb").arg("-x").args([&package, &root]));

    let unit = fs::read_to_string(root.join("lib/systemd/system/shoal-meta@.service")).unwrap();
    assert!(unit.contains("ExecStart=/usr/bin/shoal meta --config /etc/shoal/%i.toml"));
    assert!(root.join("usr/share/man/man1/shoal-server-drain.1.gz").exists());
    assert!(root.join("usr/lib/libshoal_preload.so").exists());
    let completions = root.join("usr/share/bash-completion/completions/shoal");
    assert!(fs::read_to_string(completions).unwrap().contains("getdirstripe"));

    let helper = |config: PathBuf| {
        let options = format!("rw,_netdev,nofail,log={}", cluster.scratch("mount.log").display());
        let mut command = Command::new(root.join("sbin/mount.shoal"));
        command.args([&config, &dir]).args(["-o", &options]);
        command.env("PATH", format!("{}/usr/bin:/usr/bin:/bin", root.display()));
        command
    };
    fs::create_dir(&dir).unwrap();
    assert!(complaint(&mut helper("/none.toml".into())).contains("cannot read /none.toml"));
    run(&mut helper(cluster.config()));
    let written = fs::write(dir.join("notes"), "hello");
    eventually("it is unmounted", PATIENCE, || {
        Command::new("umount").arg(&dir).status().unwrap().success()
    });
    written.unwrap();
    assert_eq!(fs::read(cluster.mount(0).join("notes")).unwrap(), b"hello");
}

#[test]
fn another_clusters_disk_or_another_servers_is_refused() {
    let (ours, theirs) = (cluster!(), cluster!());
    [&ours, &theirs].iter().for_each(|cluster| cluster.local().down().unwrap());
    let start_on = |name: &str, disk: &Path| {
        let (node, config) = (ours.node(name), ours.scratch("misplaced.toml"));
        let text = fs::read_to_string(&node.config).unwrap();
        let [own, other] = [node.place.path(), disk].map(|path| path.to_str().unwrap());
        fs::write(&config, text.replace(own, other)).unwrap();
        complaint(shoal(&ours, node.role.name()).arg("--config").arg(config))
    };
    for (name, words) in
        [("manager0", "another cluster"), ("meta0", "another cluster"), ("object0", "own disk")]
    {
        assert!(start_on(name, theirs.node(name).place.path()).contains(words), "{name}");
    }
    assert!(start_on("meta0", ours.node("meta1").place.path()).contains("belongs to node"));
    ours.up();
}
