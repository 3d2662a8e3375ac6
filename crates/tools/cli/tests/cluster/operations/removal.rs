//! `shoal rm -r` and `shoal purge`.

use std::collections::BTreeSet;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::process::Stdio;
use std::time::UNIX_EPOCH;

use nix::sys::signal::Signal;
use shoal_testkit::{chmod, cluster, eventually, run, signal};

use super::verbs::as_nobody;
use super::*;

pub fn files_below(dir: &Path) -> BTreeSet<String> {
    let mut find = Command::new("find");
    run(find.arg(dir).args(["-type", "f", "-printf", "%P\n"])).lines().map(String::from).collect()
}

#[test]
fn rm_takes_a_whole_tree_and_nothing_beyond_it_or_beyond_the_callers_rights() {
    let cluster = cluster!(mounts: 2);
    let root = cluster.mount(0);
    let made = cluster.json("bench checkpoint --clients 8 --ranks 3000 --bytes 0");
    fs::create_dir_all(root.join("mine/a/b/c")).and(fs::create_dir(root.join("kept"))).unwrap();
    let checkpoint = root.join(made["directory"].as_str().unwrap().trim_start_matches('/'));
    fs::rename(checkpoint, root.join("mine/a/checkpoint")).unwrap();
    File::create(root.join("kept/file")).and(symlink("../kept", root.join("mine/link"))).unwrap();
    run(Command::new("find").arg(&root).args("-type d -exec chown nobody {} +".split(' ')));
    for (dir, mode) in [("mine/closed", 0o755), ("mine/sticky", 0o1777)] {
        fs::create_dir(root.join(dir)).and(File::create(root.join(dir).join("roots"))).unwrap();
        chmod(&root.join(dir), mode);
    }

    assert!(complaint(&mut as_nobody(&cluster, "rm mine")).contains("use -r"));
    assert!(complaint(&mut as_nobody(&cluster, "rm -r mine/a/..")).contains("directory itself"));
    assert!(complaint(&mut as_nobody(&cluster, "rm -r /etc/hostname")).contains("Shoal mount"));
    for arguments in ["rm kept/file/", "rm -rf mine/link/"] {
        assert!(complaint(&mut as_nobody(&cluster, arguments)).contains("no directory"));
    }
    assert!(complaint(&mut as_nobody(&cluster, "rm -r mine")).contains("mine"));
    let left = ["kept/file", "mine/closed/roots", "mine/sticky/roots"];
    assert_eq!(files_below(&cluster.mount(1)), left.map(String::from).into());
    assert!(!root.join("mine/a").exists());

    run(cluster.tool("rm -rf").args([root.join("mine/"), root.join("absent")]));
    assert_eq!(files_below(&cluster.mount(1)), ["kept/file".into()].into());
    assert!(!root.join("mine").exists());
}

#[test]
fn a_purge_spares_what_is_open_anywhere_and_what_is_used_while_it_runs() {
    purge_beside_uses("+sys_admin");
}

#[test]
fn a_purge_through_the_kernel_spares_the_same() {
    purge_beside_uses("-sys_admin");
}

fn purge_beside_uses(capability: &str) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount));
    let idle = BTreeSet::from_iter((0..300).map(|number| format!("run/{}/{number}", number % 3)));
    let in_use = ["open", "cached", "written", "chmodded", "moved"].map(String::from);
    for path in idle.iter().chain(&in_use).map(|path| here.join(path)) {
        fs::create_dir_all(path.parent().unwrap()).and(fs::write(path, "old")).unwrap();
    }
    fs::rename(here.join("moved"), here.join("run/0/moved")).unwrap();
    let held = ["open", "run/0/moved"].map(|name| File::open(there.join(name)).unwrap());
    fs::read(there.join("cached")).unwrap();

    let purge = |flags: &str, meanwhile: &dyn Fn()| {
        let mut purge = Command::new("setpriv");
        purge.args(["--bounding-set", capability]).arg(cluster.local().program());
        purge.args(format!("purge --even-if-read --older-than {flags}").split(' '));
        let purge = purge.arg(&here).stdout(Stdio::piped()).spawn().unwrap();
        thread::sleep(Duration::from_secs(20));
        meanwhile();
        let said = purge.wait_with_output().unwrap();
        assert!(said.status.success());
        let paths = String::from_utf8(said.stdout).unwrap();
        let within =
            |path: &str| Path::new(path).strip_prefix(&here).unwrap().display().to_string();
        paths.lines().map(within).collect::<BTreeSet<_>>()
    };
    let mut all = files_below(&there);
    assert!(complaint(cluster.tool("purge --older-than 47h").arg(&here)).contains("under 2d"));
    let rehearsed = purge("0s --dry-run", &|| {});
    assert_eq!(Vec::from_iter(&rehearsed - &idle), ["cached", "chmodded", "written"]);
    assert_eq!(files_below(&there), all);

    // Only its change time is recent.
    let long_ago = fs::FileTimes::new().set_accessed(UNIX_EPOCH).set_modified(UNIX_EPOCH);
    File::create(here.join("unpacked")).unwrap().set_times(long_ago).unwrap();
    all.insert("unpacked".into());
    fs::read(there.join("cached")).unwrap();
    let gone = purge("30s", &|| {
        // Its access time is already later than its others, so only the open shows.
        fs::read(there.join("cached")).unwrap();
        fs::write(there.join("written"), "new").unwrap();
        chmod(&there.join("chmodded"), 0o600);
    });
    assert_eq!(gone, idle);
    assert_eq!(files_below(&there), &all - &idle);
    drop(held);
}

#[test]
fn rm_stays_in_a_tree_whose_top_is_exchanged_for_a_symlink() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount));
    fs::create_dir_all(here.join("kept/inner")).unwrap();
    // An attempt counts if the exchange comes in time.
    let is_in_time = |attempt: u32| {
        let [top, moved] = ["top", "moved"].map(|name| format!("{name}{attempt}"));
        let inner = here.join(&top).join("inner");
        fs::create_dir_all(&inner).unwrap();
        // Names of one directory would go together.
        let free = here.join(&top).join("free");
        File::create(&free).and(File::create(inner.join("held"))).unwrap();
        // Directories go last, and this file only when the other mount's lease has ended.
        fs::metadata(there.join(&top).join("inner/held")).unwrap();
        cluster.pause("mount1");
        let mut rm = cluster.tool("rm -r").arg(here.join(&top)).spawn().unwrap();
        eventually("it has begun", TIMEOUT, || !free.exists());
        signal(&rm, Signal::SIGSTOP);
        cluster.resume("mount1");
        let is_in_time = inner.exists() && fs::rename(here.join(&top), here.join(moved)).is_ok();
        if is_in_time {
            symlink("kept", here.join(&top)).unwrap();
        }
        signal(&rm, Signal::SIGCONT);
        rm.wait().unwrap();
        is_in_time
    };
    assert!((0..20).any(is_in_time));
    assert!(there.join("kept/inner").exists());
}

#[test]
fn a_purge_that_is_stopped_has_recorded_every_file_that_it_removed() {
    let cluster = cluster!(mounts: 1);
    let (top, record) = (cluster.mount(0), cluster.scratch("record"));
    cluster.json("bench checkpoint --clients 20 --ranks 20000 --bytes 0");
    let before = files_below(&top).len();
    let mut purge = cluster.tool("purge --even-if-read --older-than 0s --record");
    let mut purge = purge.args([&record, &top]).spawn().unwrap();
    while fs::metadata(&record).map_or(0, |it| it.len()) == 0 && purge.try_wait().unwrap().is_none()
    {
        thread::sleep(Duration::from_millis(1));
    }
    signal(&purge, Signal::SIGTERM);
    let is_complete = purge.wait().unwrap().success();
    let left = files_below(&top).len();
    assert_eq!(fs::read_to_string(record).unwrap().lines().count(), before - left);
    assert!(left == 0 || !is_complete);
}

#[test]
fn a_purge_spares_what_is_excluded_and_removes_only_the_directories_that_it_has_emptied() {
    let cluster = cluster!(mounts: 1);
    // Each has its own tree, so the purge takes nothing from a rehearsal that is late.
    let tops @ [top, twin] = &["purged", "rehearsed"].map(|it| cluster.mount(0).join(it));
    let shell = |top: &Path, script: &str| {
        run(Command::new("sh")
            .args(["-ec", script])
            .arg(cluster.local().program())
            .current_dir(top))
    };
    for top in tops {
        fs::create_dir(top).unwrap();
        shell(
            top,
            r#"mkdir -p run/a/b run/c inputs/deep inputs2 mixed/empty kept; "$0" project -p 17 -s kept; ln -s inputs alias
            touch run/a/b/1 run/c/2 inputs/deep/3 inputs2/4 mixed/5 kept/6 7 8"#,
        );
    }
    let list = |top| shell(top, "find . -mindepth 1 -printf '%P\\n' | LC_ALL=C sort | xargs");
    let all = list(twin);
    let purge = |flags: &str| {
        let mut purge = cluster.tool(&format!("purge --even-if-read --older-than 0s {flags} ."));
        purge.current_dir(top).stdout(Stdio::piped());
        purge
    };
    assert!(complaint(&mut purge("--exclude inptus")).contains("--exclude inptus"));
    assert!(complaint(&mut purge("--exclude /etc")).contains("another mount"));
    assert!(complaint(&mut purge("--exclude ..")).contains("whole tree"));
    let bound = r#"mount --bind inputs/deep kept; "$0" purge --even-if-read --older-than 0s --exclude inputs kept"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "sh", "-ec", bound]).arg(cluster.local().program()).current_dir(top);
    assert!(complaint(&mut unshare).contains("another mount"));
    let flags =
        "--exclude alias --exclude 7 --exclude-project 3 --exclude-project 17 --emptied-dirs";
    let rehearsal = purge(&format!("{flags} --dry-run")).current_dir(twin).spawn().unwrap();
    let removed = run(&mut purge(flags));
    let rehearsed = String::from_utf8(rehearsal.wait_with_output().unwrap().stdout).unwrap();
    let rehearsed = rehearsed.replace("/rehearsed/", "/purged/");
    assert_eq!(removed.lines().count(), 10, "{removed}");
    assert_eq!(BTreeSet::from_iter(rehearsed.lines()), BTreeSet::from_iter(removed.lines()));
    assert_eq!(list(twin), all);
    assert_eq!(
        list(top).trim(),
        "7 alias inputs inputs/deep inputs/deep/3 kept kept/6 mixed mixed/empty"
    );
}

#[test]
fn a_purge_removes_every_name_of_an_old_file() {
    let cluster = cluster!(mounts: 1);
    let top = cluster.mount(0);
    fs::write(top.join("one"), "").unwrap();
    for number in 0..60 {
        let dir = top.join((number % 20).to_string());
        fs::create_dir_all(&dir).unwrap();
        fs::hard_link(top.join("one"), dir.join(number.to_string())).unwrap();
    }
    let said = run(cluster.tool("purge --even-if-read --older-than 0s").arg(&top));
    assert_eq!((said.lines().count(), files_below(&top)), (61, [].into()));
}

/// The record is a pipe that nobody reads, and that has room for a few of the paths.
#[test]
fn a_purge_that_is_killed_has_recorded_every_file_that_it_removed() {
    let cluster = cluster!(mounts: 1);
    let (top, record) = (cluster.mount(0), cluster.scratch("record"));
    (0..200).for_each(|number| drop(File::create(top.join(format!("{number:0200}"))).unwrap()));
    let before = files_below(&top);
    run(Command::new("mkfifo").arg(&record));
    let pipe =
        File::options().read(true).custom_flags(nix::libc::O_NONBLOCK).open(&record).unwrap();
    nix::fcntl::fcntl(&pipe, nix::fcntl::F_SETPIPE_SZ(4096)).unwrap();
    let mut purge = cluster.tool("purge --even-if-read --older-than 0s --record");
    let mut purge = purge.args([&record, &top]).spawn().unwrap();
    while rustix::io::ioctl_fionread(&pipe) == Ok(0) && purge.try_wait().unwrap().is_none() {
        thread::sleep(Duration::from_millis(100));
    }
    thread::sleep(Duration::from_secs(1));
    purge.kill().and(purge.wait()).unwrap();

    let recorded = io::read_to_string(pipe).unwrap();
    assert!(!recorded.is_empty());
    let removed = &before - &files_below(&top);
    assert_eq!(removed.iter().filter(|name| !recorded.contains(*name)).count(), 0);
}

#[test]
fn a_record_that_was_cut_short_names_just_the_removed_files_after_the_next_purge() {
    let cluster = cluster!(mounts: 1);
    let (top, record) = (cluster.mount(0), cluster.scratch("record"));
    let file = top.join("results");
    File::create(&file).unwrap();
    let path = file.to_str().unwrap();
    let part = &path[..path.len() - 1];
    fs::write(&record, part).unwrap();

    run(cluster.tool("purge --even-if-read --older-than 0s --record").args([&record, &top]));
    let expected = format!("{part}\n# the line above was cut short, and is void\n{path}\n");
    assert_eq!((fs::read_to_string(record).unwrap(), file.exists()), (expected, false));
}

#[test]
fn the_tools_work_under_no_new_privs() {
    let cluster = cluster!(mounts: 1);
    let top = cluster.mount(0).join("top");
    fs::create_dir_all(top.join("dir")).and(fs::write(top.join("dir/file"), "text")).unwrap();
    let tool = |arguments: &str| {
        let mut command = Command::new("setpriv");
        command.arg("--no-new-privs").arg(cluster.local().program());
        command.args(arguments.split(' ')).arg(&top);
        command
    };
    let held = File::create(top.join("held")).unwrap();
    let purge = |flags| run(&mut tool(&format!("purge --even-if-read --older-than 0s{flags}")));
    let rehearsal = purge(" --dry-run");
    assert_eq!(files_below(&top).len(), 2);
    assert_eq!([rehearsal, purge("")], [(); 2].map(|()| format!("{}/dir/file\n", top.display())));
    drop(held);
    assert_eq!(run(&mut tool("find -type f")).lines().count(), 1);
    assert_eq!(run(&mut tool("du")), run(cluster.tool("du").arg(&top)));
    run(&mut tool("rm -r"));
    assert!(!top.exists());
}
