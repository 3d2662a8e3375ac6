//! `shoal rm`, `purge`, `project`, `migrate` and `find` reach all of their tree, and nothing else.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::PathBuf;
use std::process::{Child, Stdio};

use nix::sys::signal::Signal;
use rustix::fs::{CWD, Mode, OFlags, RenameFlags, mkdirat, openat, renameat_with};
use shoal_testkit::{cluster, eventually, path_of, run, signal};

use super::removal::files_below;
use super::*;

const PURGE: &str = "purge --older-than 0s --even-if-read";
const USER: u32 = 1000;

fn project(path: &Path) -> String {
    String::from_utf8(xattr::get(path, "shoal.project").unwrap().unwrap()).unwrap()
}

fn users_symlink(target: &Path, link: &Path) {
    symlink(target, link).and(lchown(link, Some(USER), None)).unwrap();
}

fn start(cluster: &TestCluster, tool: &str, top: &Path) -> Child {
    let said = File::create(cluster.scratch(&format!("said by {tool}"))).unwrap();
    cluster.tool(tool).arg(top).stdout(said).stderr(Stdio::null()).spawn().unwrap()
}

/// Returns once `tool` has found `top`, or has ended.
fn await_arrival(tool: &mut Child, top: &Path) {
    let descriptors = format!("/proc/{}/fd", tool.id());
    let mut open = std::iter::repeat_with(|| fs::read_dir(&descriptors).into_iter().flatten());
    let is_in_tree =
        |it: fs::DirEntry| fs::read_link(it.path()).is_ok_and(|it| it.starts_with(top));
    while !open.next().unwrap().flatten().any(is_in_tree) && tool.try_wait().unwrap().is_none() {}
}

#[test]
fn no_tool_leaves_a_tree_whose_owner_keeps_exchanging_every_part_of_its_path() {
    let cluster = cluster!(mounts: 2);
    let dirs = Vec::from_iter((0..6).map(|number| PathBuf::from(format!("a/b/top/{number}/in"))));
    let fill = |home: &Path, own_name: &str| {
        for dir in dirs.iter().map(|dir| home.join(dir)) {
            fs::create_dir_all(&dir).unwrap();
            let names = (0..10).map(|number| number.to_string()).chain([own_name.into()]);
            names.for_each(|name| drop(File::create(dir.join(name)).unwrap()));
        }
    };
    let race = |tool: &str| {
        let name = tool.split(' ').next().unwrap();
        let [home, victim] = ["home", "victim"].map(|it| cluster.mount(0).join(name).join(it));
        let other = home.join("other");
        fill(&home, "mine");
        [&victim, &other].iter().for_each(|tree| fill(tree, "secret"));
        let before = [&victim, &other].map(|tree| files_below(tree));

        // Each is a directory, by descriptor, and two names in it or below it. The owner is on
        // another node, so this one's kernel does not hear of the changes.
        let there = cluster.mount(1).join(name).join("home");
        let mut pairs = Vec::new();
        let parts = dirs.iter().flat_map(|dir| dir.ancestors().filter(|it| it.parent().is_some()));
        for part in BTreeSet::from_iter(parts) {
            let (dir, own) = (there.join(part.parent().unwrap()), part.file_name().unwrap());
            let link = Path::new(own).with_extension("link");
            users_symlink(&victim.join(part), &dir.join(&link));
            pairs.push((File::open(&dir).unwrap(), PathBuf::from(own), link));
            if part.components().count() <= 3 {
                pairs.push((File::open(&dir).unwrap(), own.into(), there.join("other").join(part)));
            }
        }
        let top = home.join("a/b/top");
        let mut running = start(&cluster, tool, &top);
        await_arrival(&mut running, &top);
        while running.try_wait().unwrap().is_none() {
            let (dir, one, two) = fastrand::choice(&pairs).unwrap();
            let exchange = || renameat_with(dir, one, dir, two, RenameFlags::EXCHANGE);
            if exchange().is_ok() {
                thread::sleep(Duration::from_millis(fastrand::u64(..20)));
                // The tool may have removed one of the two.
                if exchange().is_err() {
                    _ = renameat_with(dir, one, dir, two, RenameFlags::NOREPLACE);
                }
            }
        }

        assert_eq!([&victim, &other].map(|tree| files_below(tree)), before, "{tool}");
        let outside = run(Command::new("find").args([&victim, &other]));
        assert!(outside.lines().all(|path| project(path.as_ref()) == "0"), "{tool}");
        let said = fs::read_to_string(cluster.scratch(&format!("said by {tool}"))).unwrap();
        assert!(!said.contains("secret"), "{said}");
    };
    thread::scope(|scope| {
        for tool in ["rm -r", PURGE, "project -p 17 -r", "find"] {
            scope.spawn(move || race(tool));
        }
    });
}

#[test]
fn no_tool_follows_another_users_symlink_or_enters_another_mount() {
    let cluster = cluster!(mounts: 1);
    let [top, kept, link] = ["top", "kept", "link"].map(|name| cluster.mount(0).join(name));
    for dir in [top.join("bound"), kept.join("in")] {
        fs::create_dir_all(&dir).and(File::create(dir.join("secret"))).unwrap();
    }
    users_symlink(&kept, &link);
    users_symlink(&kept, &top.join("link"));
    for tool in ["rm -r", PURGE, "project -p 17 -r", "find"] {
        let said = complaint(cluster.tool(tool).arg(link.join("in")));
        assert!(said.contains("another user's symlink"), "{said}");
    }
    // Root has made this one, and the user has given it the name that root is about to use.
    let home = cluster.mount(0).join("home");
    fs::create_dir(&home).and(std::os::unix::fs::chown(&home, Some(1000), None)).unwrap();
    std::os::unix::fs::symlink(&kept, home.join("tmp")).unwrap();
    let said = complaint(cluster.tool("rm -r").arg(home.join("tmp/in")));
    assert!(said.contains("another user can rename"), "{said}");

    let script = r#"mount --bind kept top/bound
        "$0" find top ! -type l && "$0" project -p 9 -r top &&
        "$0" project top/link | cut -c 1-5 && "$0" project -p 17 -r top && "$0" $1 top && ! "$0" rm -r top"#;
    let mut tools = Command::new("unshare");
    tools.args(["-m", "sh", "-ec", script]).arg(cluster.local().program()).arg(PURGE);
    assert_eq!(run(tools.current_dir(cluster.mount(0))), "top\ntop/bound\n    9\n");
    assert_eq!([&top, &kept, &kept.join("in")].map(|it| project(it)), ["17", "0", "0"]);
    assert!(kept.join("in/secret").exists() && top.join("bound/secret").exists());
}

#[test]
fn the_tools_reach_below_the_longest_path_and_a_purge_spares_what_is_moved_out_meanwhile() {
    const DEPTH: usize = 600;
    let cluster = cluster!(mounts: 1);
    let [top, saved] = ["top", "saved"].map(|name| cluster.mount(0).join(name));
    fs::create_dir_all(top.join("rescued")).and(File::create(top.join("rescued/file"))).unwrap();
    let mut dir = openat(CWD, &top, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    for _ in 0..DEPTH {
        mkdirat(&dir, "directory", Mode::RWXU).unwrap();
        dir = openat(&dir, "directory", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    }
    openat(&dir, "deep", OFlags::CREATE | OFlags::CLOEXEC, Mode::RUSR).unwrap();
    let tool = |arguments: &str| {
        let mut command = Command::new("prlimit");
        command.arg(format!("--nofile={}", DEPTH - 100)).arg(cluster.local().program());
        command.args(arguments.split(' ')).arg(&top);
        command
    };
    run(&mut tool("project -p 17 -r"));
    assert_eq!(run(&mut tool("project -r")).matches("   17 /").count(), DEPTH + 4);
    assert_eq!(run(&mut tool("find -name deep")).lines().count(), 1);

    let mut purge = tool(PURGE).stdout(Stdio::null()).spawn().unwrap();
    await_arrival(&mut purge, &top.join("directory/directory/directory"));
    fs::rename(top.join("rescued"), &saved).unwrap();
    assert!(purge.wait().unwrap().success());
    assert_eq!(run(&mut tool("find -type f")), "");
    assert!(saved.join("file").exists());

    run(&mut tool("rm -r"));
    assert!(!top.exists());
}

const RUNS: usize = 150;

/// Runs `tool` on a tree whose runs another node renames once it is in one. Returns what it has printed.
///
/// Each run moves from `running/N.tmp` to `{to}/N`, and loses its file `scrap`.
fn amid_renames(cluster: &TestCluster, tool: &mut Command, to: &str) -> String {
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("top"));
    fs::create_dir_all(here.join("done")).unwrap();
    for dir in (0..RUNS).map(|run| here.join(format!("running/{run}.tmp"))) {
        fs::create_dir_all(&dir).and(File::create(dir.join("scrap"))).unwrap();
        fs::write(dir.join("out"), [1; 100_000]).unwrap();
    }
    let said = cluster.scratch("said");
    let mut running = tool.arg(here).stdout(File::create(&said).unwrap()).spawn().unwrap();
    while !is_in_a_run(&running) && running.try_wait().unwrap().is_none() {}
    let is_running = running.try_wait().unwrap().is_none();
    is_running.then(|| signal(&running, Signal::SIGSTOP));
    for run in 0..RUNS {
        let old = there.join(format!("running/{run}.tmp"));
        fs::remove_file(old.join("scrap")).unwrap();
        match fs::rename(&old, there.join(format!("{to}/{run}"))) {
            // Only one of the two is in the project so far.
            Err(error) if error.kind() == std::io::ErrorKind::CrossesDevices => {}
            renamed => renamed.unwrap(),
        }
    }
    is_running.then(|| signal(&running, Signal::SIGCONT));
    assert!(running.wait().unwrap().success());
    fs::read_to_string(said).unwrap()
}

fn is_in_a_run(tool: &Child) -> bool {
    let open = fs::read_dir(format!("/proc/{}/fd", tool.id())).into_iter().flatten().flatten();
    let mut paths = open.filter_map(|it| fs::read_link(it.path()).ok());
    paths.any(|it| it.extension().is_some_and(|it| it == "tmp"))
}

#[test]
fn a_project_takes_in_what_is_renamed_or_moved_meanwhile() {
    let cluster = cluster!(mounts: 2);
    let top = cluster.mount(0).join("top");
    for to in ["running", "done"] {
        amid_renames(&cluster, &mut cluster.tool("project -p 17 -r"), to);
        let all = run(Command::new("find").arg(&top));
        assert_eq!(all.lines().filter(|path| project(path.as_ref()) != "17").count(), 0);
        run(cluster.tool("rm -r").arg(&top));
    }
}

#[test]
fn a_migration_moves_the_files_of_directories_that_are_renamed_meanwhile() {
    let cluster = cluster!(object: 3, mounts: 2);
    run(cluster.tool("local up --object 6 --pools flash=3 --dir").arg(cluster.local().dir()));
    let migrate = || cluster.tool("migrate -p flash --json");
    eventually("the mount knows the pool", TIMEOUT, || {
        migrate().arg(cluster.mount(0)).output().unwrap().status.success()
    });
    let said = amid_renames(&cluster, &mut migrate(), "running");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&said).unwrap()["files"], RUNS);
}

#[test]
fn a_search_that_crawls_reads_directories_that_are_renamed_meanwhile() {
    let cluster = cluster!(mounts: 2);
    let mut find = Command::new("setpriv");
    find.args(["--inh-caps=-all", "--bounding-set=-dac_override"]).arg(cluster.local().program());
    find.args(["find", "--name", "out", "--size", "+1k"]);
    assert_eq!(amid_renames(&cluster, &mut find, "running").lines().count(), RUNS);
}

#[test]
fn rm_leaves_a_new_tree_that_has_taken_the_name_of_its_own() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount));
    // An attempt counts if the new tree comes in time.
    let is_in_time = |attempt: u32| {
        let [top, aside, new] = ["top", "aside", "new"].map(|it| format!("{it}{attempt}"));
        for dir in [&top, &new].map(|name| here.join(name).join("inner")) {
            fs::create_dir_all(&dir).unwrap();
            (0..20).for_each(|name| drop(File::create(dir.join(name.to_string())).unwrap()));
        }
        // Names of one directory would go together.
        let first = File::create(here.join(&top).join("first")).unwrap();
        // This file goes only when the other mount's lease has ended.
        fs::metadata(there.join(&top).join("inner/19")).unwrap();
        cluster.pause("mount1");
        let mut rm = start(&cluster, "rm -r", &here.join(&top));
        eventually("it has begun", TIMEOUT, || first.metadata().unwrap().nlink() == 0);
        signal(&rm, Signal::SIGSTOP);
        cluster.resume("mount1");
        let is_in_time = fs::rename(here.join(&top), here.join(aside)).is_ok();
        fs::rename(here.join(new), here.join(&top)).unwrap();
        signal(&rm, Signal::SIGCONT);
        rm.wait().unwrap();
        assert_eq!(files_below(&here.join(top)).len(), 20);
        is_in_time
    };
    assert!((0..20).any(is_in_time));
}

#[test]
fn find_searches_its_working_directory_whatever_has_that_name_now_and_by_the_shells_patterns() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("job"));
    fs::create_dir(&here).unwrap();
    for name in ["keep.nc", "scrap.nc", "run[1].nc", "7é"] {
        File::create(here.join(name)).unwrap();
    }
    let working = File::open(&here).unwrap();
    fs::rename(&there, there.with_extension("old")).and(fs::create_dir(&there)).unwrap();
    File::create(there.join("secret.nc")).unwrap();

    let found = |mut find: Command, pattern| {
        find.current_dir(path_of(&working)).env("LC_ALL", "C.UTF-8");
        let text = run(find.args([".", "-name", pattern]));
        BTreeSet::from_iter(text.lines().map(String::from))
    };
    for pattern in ["*.nc", "[^k]*.nc", "[!k]*", r"run\[1\].nc", r"keep\.nc", "[[:digit:]]?", "**c"]
    {
        let expected = found(Command::new("find"), pattern);
        assert!(!expected.is_empty());
        assert_eq!(found(cluster.tool("find"), pattern), expected, "{pattern}");
    }
}
