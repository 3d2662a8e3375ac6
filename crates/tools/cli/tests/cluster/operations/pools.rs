//! Pools, as an operator adds one and as users choose and change them.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io, thread};

use serde_json::{Value, json};
use shoal_scan::ioctl::Frames;
use shoal_scan::undelete::Wanted;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, run};

use super::complaint;

const MIB: usize = 1 << 20;

fn pools_of(cluster: &TestCluster, name: &str) -> Value {
    let shown = run(cluster.tool("getstripe --json").arg(cluster.mount(1).join(name)));
    serde_json::from_str::<Value>(&shown).unwrap()["pools"].take()
}

#[test]
fn bytes_go_to_the_chosen_pools_and_their_owner_moves_them_under_a_running_program() {
    let cluster = cluster!(object: 3, mounts: 2);
    let up = |more: &str| {
        let mut command = cluster.tool(&format!("local up {more} --dir"));
        command.arg(cluster.local().dir());
        command
    };
    assert!(complaint(&mut up("--object 4 --pools flash=3")).contains("raise --object"));
    assert!(complaint(&mut up("--object 4 --pools flash=1")).contains("needs two or more"));
    run(&mut up("--object 9 --pools flash=3,disk=3"));
    let top = cluster.mount(0);
    let tool = |arguments: &str, name: &str| {
        let mut command = cluster.tool(arguments);
        command.arg(top.join(name));
        command
    };
    let is_known =
        |pool| tool(&format!("migrate -p {pool}"), "").output().unwrap().status.success();
    eventually("the mount knows the new pools", super::TIMEOUT, || {
        is_known("flash") && is_known("disk")
    });
    assert!(run(&mut tool("df", "")).contains("pool flash"));
    for wrong in ["setstripe -p tape", "migrate -p tape"] {
        assert!(complaint(&mut tool(wrong, "")).contains("there is no pool tape"));
    }

    run(&mut tool("setstripe -E 1M -p flash -E -1 -p disk", ""));
    let mut bytes = vec![0; 35 * MIB];
    fastrand::fill(&mut bytes);
    fs::create_dir(top.join("run")).unwrap();
    fs::write(top.join("run/large"), &bytes).unwrap();
    chmod(&top.join("run/large"), 0o444);
    assert_eq!(pools_of(&cluster, "run/large"), json!({"flash": MIB, "disk": 34 * MIB}));

    run(Command::new("cp").arg("/bin/sh").arg(top.join("run/sh")));
    let mut program = Command::new(top.join("run/sh")).stdin(Stdio::piped()).spawn().unwrap();
    let mut migrate = tool("migrate -p flash --json", "run");
    if nix::unistd::geteuid().is_root() {
        assert!(complaint(migrate.uid(1000)).contains("not permitted"));
        run(Command::new("chown").args(["-R", "1000"]).arg(top.join("run")));
    }
    let times = || {
        let found = fs::metadata(cluster.mount(1).join("run/large")).unwrap();
        (found.accessed().unwrap(), found.modified().unwrap(), found.ctime(), found.ctime_nsec())
    };
    let before = times();
    let mut moved = || serde_json::from_str::<Value>(&run(&mut migrate)).unwrap()["bytes"].take();
    assert!(moved().as_u64() >= Some(34 * MIB as u64));
    assert_eq!(moved(), 0);
    assert_eq!(pools_of(&cluster, "run/large"), json!({"flash": 35 * MIB}));
    assert_eq!(times(), before);
    assert!(fs::read(cluster.mount(1).join("run/large")).unwrap() == bytes);

    run(&mut tool("migrate -p disk", "run/sh"));
    let size = fs::metadata("/bin/sh").unwrap().len();
    assert_eq!(pools_of(&cluster, "run/sh"), json!({"disk": size}));
    assert!(program.wait().unwrap().success());
}

#[test]
fn migrations_of_one_file_on_one_mount_copy_it_once() {
    let cluster = cluster!(object: 3, mounts: 2);
    run(cluster.tool("local up --object 6 --pools flash=3 --dir").arg(cluster.local().dir()));
    eventually("the mount knows the new pool", super::TIMEOUT, || {
        cluster.tool("migrate -p flash").arg(cluster.mount(0)).output().unwrap().status.success()
    });
    let path = cluster.mount(0).join("file");
    fs::write(&path, vec![1; 32 * MIB]).unwrap();
    let count = |what: &str| cluster.json("fsck")[what].as_u64().unwrap();
    let (objects, name) = (count("objects"), shoal_vfs::migrate_xattr("flash".parse().unwrap(), 0));
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                rustix::fs::removexattr(&path, shoal_vfs::WRITABLE_XATTR).unwrap_err();
                rustix::fs::getxattr(&path, &name, &mut [0; 32]).unwrap()
            });
        }
    });
    assert_eq!(pools_of(&cluster, "file"), json!({"flash": 32 * MIB}));
    // The old objects, and some that went round a slow server.
    assert!(count("orphan_objects") <= 3 * objects);
}

#[test]
fn the_daemon_neither_migrates_nor_undeletes_through_a_read_only_bind_mount() {
    let cluster = cluster!(object: 3, mounts: 1);
    let (dir, bound) = (cluster.mount(0).join("run"), cluster.scratch("bound"));
    fs::create_dir(&dir).and(fs::create_dir(&bound)).unwrap();
    fs::write(dir.join("file"), vec![1; MIB]).unwrap();
    let in_own_namespace = || {
        nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
        let script = "mount --make-rslave / && mount --bind -o ro $0 $1";
        run(Command::new("sh").args(["-c", script]).args([&dir, &bound]));

        run(cluster.tool("migrate -p default").arg(&dir));
        assert!(complaint(cluster.tool("migrate -p default").arg(&bound)).contains("Read-only"));
        let name = shoal_vfs::migrate_xattr(Default::default(), 0);
        let wanted = Wanted { path: Vec::new(), since: Duration::from_secs(60) };
        let outcomes = |dir: &Path| {
            let _may_be_refused = xattr::remove(dir.join("file"), shoal_vfs::WRITABLE_XATTR);
            let migrated = xattr::get(dir.join("file"), &name).map(drop);
            let _may_be_refused = xattr::remove(dir, shoal_vfs::WRITABLE_XATTR);
            let undeleted = Frames::undelete(fs::File::open(dir).unwrap(), &wanted).map(drop);
            [migrated, undeleted].map(|it| it.map_err(|error| error.kind()))
        };
        assert_eq!(outcomes(&dir), [Ok(()); 2]);
        assert_eq!(outcomes(&bound), [Err(io::ErrorKind::Unsupported); 2]);
    };
    thread::scope(|scope| scope.spawn(in_own_namespace).join().unwrap());
}

#[test]
fn a_migration_beyond_a_backups_bound_leaves_it_no_longer_whole() {
    let cluster = cluster!(object: 3, mounts: 1);
    run(cluster.tool("local up --object 6 --pools flash=3 --dir").arg(cluster.local().dir()));
    let (small, large) = (cluster.mount(0).join("small"), cluster.mount(0).join("large"));
    let migrate = |path| cluster.tool("migrate -p flash").arg(path).status().unwrap().success();
    eventually("the mount knows the pool", super::TIMEOUT, || migrate(cluster.mount(0)));
    fs::write(&small, vec![1; MIB]).and(fs::write(&large, vec![2; 16 * MIB])).unwrap();
    let shards = cluster.json("status")["shards"].as_array().unwrap().len();
    run(cluster.shoal(&format!("backup --retain {}M", 8 * shards)).arg(cluster.scratch("backup")));
    let backup = || {
        let status = cluster.shoal("status --json").output().unwrap().stdout;
        serde_json::from_slice::<Value>(&status).unwrap()["backup"].take()
    };

    assert!(migrate(small));
    eventually("it is retained", super::TIMEOUT, || backup()["retained_bytes"].as_u64() > Some(0));
    assert_eq!(backup()["whole"], true);
    assert!(migrate(large));
    eventually("the backup is not whole", super::TIMEOUT, || backup()["whole"] == false);
}
