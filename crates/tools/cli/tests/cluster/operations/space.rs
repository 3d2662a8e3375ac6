//! What `df` shows when it is the metadata servers that are full.

use std::path::PathBuf;

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::statvfs::statvfs;
use shoal_testkit::{Role, cluster, eventually, run};

use super::*;

/// A server's data folder, moved to a disk of its own.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn of(cluster: &TestCluster, server: &str) -> Self {
        cluster.kill(server);
        let (folder, old) =
            (cluster.node(server).place.path(), cluster.scratch(server).with_extension("old"));
        fs::remove_file(folder.join("reserve")).unwrap();
        fs::rename(folder, &old).unwrap();
        fs::create_dir(folder).unwrap();
        mount(Some("disk"), folder, Some("tmpfs"), MsFlags::empty(), Some("size=256m")).unwrap();
        let disk = Self(folder.into());
        run(Command::new("cp").arg("-aT").args([&old, &disk.0]));
        disk
    }

    /// Leaves less than the reserve.
    fn fill(&self) {
        let disk = statvfs(&self.0).unwrap();
        let bytes = disk.blocks_available() * disk.fragment_size() - (16 << 20);
        run(Command::new("fallocate").arg(format!("-l{bytes}")).arg(self.0.join("ballast")));
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        umount2(&self.0, MntFlags::MNT_DETACH).unwrap();
    }
}

#[test]
fn df_shows_no_room_and_no_inodes_for_as_long_as_the_metadata_disks_are_full() {
    let cluster = cluster!(mounts: 1);
    let servers = cluster.names(Role::Meta).into_iter();
    let disks = Vec::from_iter(servers.map(|server| SmallDisk::of(&cluster, server)));
    cluster.up();
    let shows_room = || {
        let df = statvfs(&cluster.mount(0)).unwrap();
        [df.blocks_available(), df.files_free(), df.blocks_free()].map(|count| count > 0)
    };
    assert_eq!(shows_room(), [true; 3]);

    disks.iter().for_each(SmallDisk::fill);
    eventually("full", TIMEOUT, || shows_room() == [false, false, true]);
    let shoal_df = || cluster.json("df");
    eventually("all are", TIMEOUT, || shoal_df()["metadata"]["free_bytes"] == 0);
    assert_ne!(shoal_df()["total"]["free_bytes"], 0);

    disks.iter().for_each(|disk| fs::remove_file(disk.0.join("ballast")).unwrap());
    eventually("room", TIMEOUT, || shows_room() == [true; 3]);
    eventually("a create", TIMEOUT, || save(&cluster.mount(0), 0).is_ok());
}
