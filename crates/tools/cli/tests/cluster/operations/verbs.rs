//! The commands that users know from `lfs`, and `top`.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, fchown};
use std::os::unix::process::CommandExt;
use std::time::SystemTime;

use shoal_proto::Caller;
use shoal_testkit::{chmod, cluster, eventually, run};

use super::*;

/// `shoal ARGUMENTS` in mount 0, by a user who can read no key.
pub fn as_nobody(cluster: &TestCluster, arguments: &str) -> Command {
    // The build directory may be closed to other users.
    let program = cluster.scratch("shoal");
    if !program.exists() {
        run(Command::new("install").arg(cluster.local().program()).arg(&program));
    }
    let mut command = Command::new(program);
    command.args(arguments.split(' ')).current_dir(cluster.mount(0));
    command.uid(Caller::NOBODY).gid(Caller::NOBODY);
    command
}

#[test]
fn setdirstripe_makes_a_directory_with_its_count_also_in_a_series_of_checkpoints() {
    let cluster = cluster!(meta: 4, mounts: 1);
    // The name of the directory that would follow a crowd's checkpoint.
    let next_after_checkpoint = |parent: &str| {
        fs::create_dir(cluster.mount(0).join(parent)).unwrap();
        let job = "--clients 50 --ranks 5000 --bytes 0";
        cluster.json(&format!("bench checkpoint {job} --under /{parent}"));
        let last = fs::read_dir(cluster.mount(0).join(parent)).unwrap().next().unwrap().unwrap();
        format!("{parent}/{}1", last.file_name().to_str().unwrap())
    };
    let count = |dir: &str| {
        column(&cluster.json(&format!("getdirstripe /{dir}"))["stripes"], "shard").len()
    };

    let dir = next_after_checkpoint("mounted");
    run(cluster.tool("setdirstripe -c 3").arg(cluster.mount(0).join(&dir)));
    assert_eq!(count(&dir), 3);
    assert!(complaint(&mut cluster.shoal(&format!("setdirstripe -c 2 /{dir}"))).contains("split"));
    assert_eq!(count(&dir), 3, "a directory that was there is left alone");

    let dir = next_after_checkpoint("made");
    fs::create_dir(cluster.mount(0).join(&dir)).unwrap();
    run(cluster.tool("setdirstripe -c 3").arg(cluster.mount(0).join(&dir)));
    assert_eq!(count(&dir), 3);

    let dir = next_after_checkpoint("direct");
    cluster.json(&format!("setdirstripe -c 3 /{dir}"));
    assert_eq!(count(&dir), 3);
}

#[test]
fn a_user_without_a_key_stripes_a_directory_and_sees_its_stripes_and_the_disks() {
    let cluster = cluster!(meta: 4, mounts: 1);
    let root = cluster.mount(0);
    chmod(&root, 0o1777);
    let as_user = |arguments: &str| as_nobody(&cluster, arguments);
    let json = |arguments| serde_json::from_str::<Value>(&run(&mut as_user(arguments))).unwrap();

    run(&mut as_user("setdirstripe -c 4 mine"));
    (0..100).for_each(|number| drop(File::create(root.join(format!("mine/{number}"))).unwrap()));
    let spread = json("getdirstripe mine --json");
    let entries = column(&spread["stripes"], "entries");
    assert_eq!((entries.len(), entries.iter().filter_map(|it| it.as_u64()).sum()), (4, 100));
    let servers = column(&spread["stripes"], "server").into_iter().filter_map(Value::as_str);
    assert_eq!(BTreeSet::from_iter(servers), ["meta0", "meta1", "meta2", "meta3"].into());
    assert_eq!(cluster.json("getdirstripe /mine"), spread);

    fs::create_dir(root.join("theirs")).unwrap();
    assert!(complaint(&mut as_user("setdirstripe theirs")).contains("your own"));
    assert!(complaint(&mut as_user("getdirstripe /etc")).contains("Shoal mount"));
    assert!(
        complaint(&mut as_user(&format!("status --config {}", cluster.config().display())))
            .contains("run it as root")
    );
    for verb in ["setstripe", "setdirstripe"] {
        let outside = cluster.scratch("outside");
        assert!(complaint(cluster.tool(verb).arg(&outside)).contains("not on a Shoal mount"));
        assert!(!outside.exists());
    }

    let usage = json("df . --json");
    let sizes = column(&usage["servers"], "space");
    assert_eq!(sizes.len(), 4 + 3);
    let object_bytes = sizes[4..].iter().map(|it| it["total_bytes"].as_u64().unwrap()).sum::<u64>();
    assert!(object_bytes > 0 && usage["total"]["total_bytes"] == object_bytes);

    // The root, four stripes, a hundred files and `theirs`.
    eventually("`df -i` counts the inodes", TIMEOUT, || {
        let df = nix::sys::statvfs::statvfs(&root).unwrap();
        let all = run(&mut as_user("df -i ."));
        df.files() - df.files_free() == 106 && all.split_whitespace().nth_back(1) == Some("106")
    });
    assert_eq!(json("status . --wait 60 --json")["healthy"], true);
    cluster.kill("object1");
    assert!(json("status mine --json")["problems"].to_string().contains("object1"));
}

#[test]
fn a_mount_can_show_one_directory_and_leave_access_times_alone() {
    let cluster = cluster!(mounts: 1);
    let (whole, part) = (cluster.mount(0), cluster.scratch("part"));
    fs::create_dir_all(whole.join("home/ada")).and(fs::create_dir(&part)).unwrap();
    fs::write(whole.join("home/ada/notes"), "hers").unwrap();
    std::os::unix::fs::symlink("/etc", whole.join("out")).unwrap();
    let mount = |options: &str| {
        let mut command = cluster.shoal(&format!("mount -o {options}"));
        command.arg(&part);
        command
    };
    for astray in ["subdir=/absent", "subdir=out", "subdir=../.."] {
        assert!(complaint(&mut mount(astray)).contains("cannot mount /"), "{astray}");
    }

    let mut daemon = mount("subdir=/home/ada,noatime").spawn().unwrap();
    eventually("it is mounted", TIMEOUT, || part.join("notes").exists());
    let accessed = || {
        fs::metadata(whole.join("home/ada/notes")).map(|it| (it.atime(), it.atime_nsec())).unwrap()
    };
    let before = accessed();
    assert_eq!(fs::read(part.join("notes")).unwrap(), b"hers");
    assert!(!part.join("../ada").exists());
    let found = run(cluster.tool("find -type f").arg(&part));
    assert_eq!(Path::new(found.trim()), part.join("notes"));
    // Long enough for a lease to bring news of an access.
    thread::sleep(Duration::from_secs(3));
    assert_eq!(accessed(), before);
    fs::read(whole.join("home/ada/notes")).unwrap();
    eventually("a plain mount moves it", TIMEOUT, || accessed() > before);

    run(Command::new("umount").arg(&part));
    assert!(daemon.wait().unwrap().success());
}

#[test]
fn find_agrees_with_the_systems_own_with_a_key_and_without() {
    let cluster = cluster!(mounts: 1);
    let root = cluster.mount(0).join("tree");
    let last_month = SystemTime::now() - Duration::from_secs(30 * 86_400);
    for number in 0..200 {
        let dir = root.join(format!("{}/{}", number % 3, number % 7));
        fs::create_dir_all(&dir).unwrap();
        let file = File::create(dir.join(format!("{number}.{}", ["nc", "log"][number % 2])));
        let file = file.unwrap();
        file.set_len(number as u64 * 100).unwrap();
        if number % 4 == 0 {
            fchown(&file, Some(Caller::NOBODY), Some(number as u32 % 8)).unwrap();
        }
        if number % 5 == 0 {
            file.set_modified(last_month).unwrap();
        }
    }
    std::os::unix::fs::symlink("0", root.join("link")).unwrap();
    cluster.json("setdirstripe /tree/1/1");

    let found = |mut command: Command, tests: &str| {
        let text = run(command.arg(&root).args(tests.split_whitespace()));
        let mut paths: Vec<_> = text.lines().map(String::from).collect();
        paths.sort();
        paths
    };
    for (ours, theirs) in [
        ("", ""),
        ("--maxdepth 2 --type d", "-maxdepth 2 -type d"),
        ("--type l", "-type l"),
        ("-type f -name 2*.log", "-type f -name 2*.log"),
        ("--name 1*.nc", "-name 1*.nc"),
        ("--type f --size +10k --mtime +7", "-type f -size +10240c -mtime +7"),
        ("--uid 0 --mtime -1", "-uid 0 -mtime -1"),
        ("-user nobody ! -group 0 -ctime -1", "-user nobody ! -group 0 -ctime -1"),
        ("-mmin +60 ! -name *.nc -not -n 1*", "-mmin +60 ! -name *.nc -not -name 1*"),
        ("! -type d ! -user nobody -mmin -60", "! -type d ! -user nobody -mmin -60"),
    ] {
        let expected = found(Command::new("find"), theirs);
        assert!(!expected.is_empty());
        assert_eq!(found(cluster.tool("find"), ours), expected, "{ours}");
        assert_eq!(found(as_nobody(&cluster, "find"), ours), expected, "{ours}");
    }
    assert_eq!(cluster.json("find /tree --type l")["paths"], Value::from(["/tree/link"]));
}

#[test]
fn top_shows_the_busy_job_and_the_servers_it_loads() {
    let cluster = cluster!(mounts: 1);
    let script = "n=0; while [ ! -e stop ]; do n=$((n + 1)); head -c 100000 /dev/zero >$n; done";
    let mut job = Command::new("sh");
    job.args(["-c", script]).env("SLURM_JOB_ID", "4711").current_dir(cluster.mount(0));
    let mut job = job.spawn().unwrap();

    eventually("the job is at the top", TIMEOUT, || {
        let load = cluster.json("top --delay 1");
        load["jobs"][0]["job"] == "4711"
            && load["jobs"][0]["user"] == "root"
            && column(&load["meta"], "creates").iter().any(|rate| rate.as_u64() > Some(0))
            && load["object"][0]["bytes"].as_u64() > Some(0)
    });
    eventually("its waits are counted, and no others", TIMEOUT, || {
        let load = cluster.json("top --delay 1");
        let waits = |stage: &str| {
            let all = load["waits"].as_array().unwrap();
            all.iter().find(|it| it["stage"] == stage).unwrap().clone()
        };
        ["queue_interactive", "queue_bulk", "create_plan"].iter().all(|it| waits(it)["waits"] != 0)
            && waits("create_log")["mean_ms"].as_f64() > Some(0.0)
            && waits("credit")["waits"] == 0
            && load["meta"][0]["credit"]["window"] == 16 << 20
    });
    File::create(cluster.mount(0).join("stop")).unwrap();
    assert!(job.wait().unwrap().success());
}

#[test]
fn orders_answer_in_json_too_and_a_reader_that_leaves_early_hears_no_complaint() {
    let cluster = cluster!(meta: 4);
    assert_eq!(cluster.json("server drain meta3 --wait")["done"], "meta3 is empty.");
    assert_eq!(cluster.json("status")["sessions"], 0, "object servers are not clients");

    for verb in ["top", "find /", "status"] {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let said = cluster.shoal(verb).stdout(writer).output().unwrap().stderr;
        assert_eq!(String::from_utf8_lossy(&said), "");
    }
}

#[test]
fn a_directory_that_was_given_one_stripe_keeps_it_until_its_owner_asks_for_more() {
    let cluster = cluster!(mounts: 1);
    let count =
        |dir| column(&cluster.json(&format!("getdirstripe /{dir}"))["stripes"], "shard").len();
    cluster.json("setdirstripe -c 1 /narrow");
    fs::create_dir(cluster.mount(0).join("plain")).unwrap();
    for dir in ["narrow", "plain"].map(|dir| cluster.mount(0).join(dir)) {
        (0..1100).for_each(|name| fs::write(dir.join(name.to_string()), "").unwrap());
    }
    eventually("the other has split", Duration::from_secs(60), || count("plain") > 1);
    assert_eq!(count("narrow"), 1);
    cluster.json("setdirstripe -c 2 /narrow");
    assert_eq!(count("narrow"), 2);
}
