//! A server of any role writes only to its own disk.

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use shoal_testkit::cluster;

use super::*;

/// A server's data directory, which is mounted from elsewhere.
struct Disk {
    source: PathBuf,
    mount_point: PathBuf,
}

impl Disk {
    fn of(cluster: &TestCluster, server: &str) -> Self {
        cluster.kill(server);
        let mount_point = cluster.node(server).place.path().into();
        let disk = Self { source: cluster.scratch(server), mount_point };
        fs::rename(&disk.mount_point, &disk.source).unwrap();
        fs::create_dir(&disk.mount_point).unwrap();
        disk.mount();
        disk
    }

    fn mount(&self) {
        let none = None::<&str>;
        mount(Some(&self.source), &self.mount_point, none, MsFlags::MS_BIND, none).unwrap();
    }

    fn unmount(&self) -> nix::Result<()> {
        umount2(&self.mount_point, MntFlags::MNT_DETACH)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        _ = self.unmount();
    }
}

#[test]
fn nothing_lands_in_the_mount_point_of_a_disk_that_was_unmounted_under_its_server() {
    let cluster = cluster!(object: 3);
    let servers = [Role::Manager, Role::Meta, Role::Object].map(|role| cluster.names(role)[0]);
    let disks = servers.map(|server| Disk::of(&cluster, server));
    cluster.up();
    cluster.wait_until_healthy();
    disks.iter().for_each(|disk| disk.unmount().unwrap());

    write_files(&cluster, 0..6);
    eventually("status names the disk", TIMEOUT, || {
        outcome(&cluster, "status").0["problems"].to_string().contains("failed disk")
    });
    write_files(&cluster, 6..9);
    for disk in &disks {
        let strays = Vec::from_iter(fs::read_dir(&disk.mount_point).unwrap());
        assert!(strays.is_empty(), "{strays:?}");
        disk.mount();
    }
    assert_whole_once_healthy(&cluster);
    cluster.kill("object1");
    check_files(&cluster, 0..9);
}
