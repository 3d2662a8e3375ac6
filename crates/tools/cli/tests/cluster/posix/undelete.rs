//! Getting deleted files back, as their owners, as strangers and as root.

use std::fs;
use std::os::unix::fs::{chown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use shoal_testkit::{TestCluster, chmod, cluster, run};

use super::users::as_user;
use super::{fixture, on_both, with_own_descriptors};

const OWNER: u32 = 1000;
const STRANGER: u32 = 1001;

/// A directory that anybody may change, in a project that keeps deleted files.
fn keeping_project(cluster: &TestCluster) -> [PathBuf; 2] {
    let [here, there] = on_both(cluster, "project");
    fs::create_dir(&here).unwrap();
    chmod(&here, 0o777);
    run(cluster.tool("project -p 7 --keep-deleted 1h").arg(&here));
    fs::copy(cluster.tool("").get_program(), cluster.scratch("shoal")).unwrap();
    [here, there]
}

fn tool_as(cluster: &TestCluster, uid: u32, arguments: &str, path: &Path) -> std::process::Output {
    let mut tool = Command::new(cluster.scratch("shoal"));
    tool.args(arguments.split(' ')).arg(path).uid(uid).gid(uid).output().unwrap()
}

/// Whether it succeeds, and how many names were restored, taken and refused.
fn undelete(cluster: &TestCluster, uid: u32, path: &Path) -> (bool, [u64; 3]) {
    let output = tool_as(cluster, uid, "undelete --json --since 1h", path);
    let said: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.success(), ["restored", "taken", "failed"].map(|it| said[it].as_u64().unwrap()))
}

fn describe(tree: &Path) -> String {
    let script = "find . -printf '%p %y %m %U %G %n %s %l\\n' -type f -printf '%p %i %T@\\n' | sort
        find . -type f | sort | xargs cksum";
    run(Command::new("sh").args(["-ec", script]).current_dir(tree))
}

#[test]
fn an_owner_gets_a_removed_tree_back_as_it_was_and_a_stranger_gets_nothing() {
    let cluster = cluster!(meta: 4, mounts: 2);
    with_own_descriptors(|| {
        let [here, there] = keeping_project(&cluster).map(|it| it.join("tree"));
        as_user(OWNER, || {
            for dir in ["deep/er", "split", "empty"] {
                fs::create_dir_all(here.join(dir)).unwrap();
            }
            xattr::set(here.join("split"), shoal_vfs::STRIPES_XATTR, b"0").unwrap();
            (0..40).for_each(|it| fs::write(here.join(format!("split/{it}")), [it]).unwrap());
            fs::write(here.join("large"), vec![7; 3 << 20]).unwrap();
            fs::hard_link(here.join("large"), here.join("deep/linked")).unwrap();
            fs::rename(here.join("split/0"), here.join("deep/er/moved")).unwrap();
            symlink("large", here.join("symlink")).unwrap();
            xattr::set(here.join("deep"), "user.note", b"text").unwrap();
            chmod(&here.join("deep/er"), 0o555);
            chmod(&here, 0o2750);
        });
        let before = describe(&here);
        run(cluster.tool("rm -r").arg(&here));

        assert_eq!(undelete(&cluster, STRANGER, &there), (false, [0, 0, 0]));
        as_user(STRANGER, || fs::create_dir(&there)).unwrap();
        chmod(&there, 0o777);
        assert_eq!(undelete(&cluster, OWNER, &there), (false, [0, 1, 0]));
        fs::rename(&there, there.with_file_name("the stranger's")).unwrap();

        assert_eq!(undelete(&cluster, OWNER, &there.join("deep/er/moved")), (true, [1, 0, 0]));
        assert!(!here.join("large").exists());
        assert_eq!(undelete(&cluster, OWNER, &there), (true, [44, 0, 0]));
        assert_eq!([describe(&here), describe(&there)], [before.clone(), before]);
        assert_eq!(xattr::get(here.join("deep"), "user.note").unwrap().unwrap(), b"text");
        assert_eq!(undelete(&cluster, 0, &there), (false, [0, 0, 0]));
        assert_eq!(cluster.json("fsck")["files"], 42);
    });
}

#[test]
fn undelete_overwrites_nothing_and_keeps_to_rights_and_quotas() {
    let cluster = cluster!(meta: 4, mounts: 2);
    with_own_descriptors(|| {
        let [here, there] = keeping_project(&cluster);
        assert!(!tool_as(&cluster, OWNER, "project --keep-deleted 0s", &here).status.success());
        run(cluster.tool("setquota -u 1000 -B 3M").arg(&here));
        let (file, next) = (here.join("file"), here.join("next"));
        as_user(OWNER, || {
            fs::write(&file, vec![1; 2 << 20]).unwrap();
            fs::write(&next, "new").unwrap();
            fs::rename(&next, &file).unwrap();
        });
        assert_eq!(undelete(&cluster, OWNER, &there), (false, [0, 1, 0]));
        assert_eq!(fs::read(&file).unwrap(), b"new");

        as_user(OWNER, || {
            fs::rename(&file, &next).unwrap();
            fs::write(&next, vec![2; 2 << 20]).expect("a kept file takes none of the quota");
        });
        assert_eq!(undelete(&cluster, STRANGER, &there), (false, [0, 0, 0]));
        assert_eq!(undelete(&cluster, OWNER, &there), (false, [0, 0, 1]));
        as_user(OWNER, || fs::write(&next, "")).unwrap();
        chmod(&here, 0o755);
        assert_eq!(undelete(&cluster, OWNER, &there), (false, [0, 0, 1]));
        chmod(&here, 0o777);
        assert_eq!(undelete(&cluster, OWNER, &there), (true, [1, 0, 0]));
        assert!(fs::read(&file).unwrap() == vec![1; 2 << 20]);

        let outside = cluster.mount(0).join("outside");
        fs::write(&outside, "text").and_then(|()| fs::remove_file(&outside)).unwrap();
        assert_eq!(undelete(&cluster, 0, &outside), (false, [0, 0, 0]));
    });
}

#[test]
fn a_set_id_program_comes_back_only_for_one_who_could_set_its_bits() {
    let cluster = cluster!(mounts: 2);
    with_own_descriptors(|| {
        let [here, there] = keeping_project(&cluster);
        for (name, uid, gid, mode) in [
            ("root's", 0, OWNER, 0o4755),
            ("of a former group", OWNER, STRANGER, 0o2755),
            ("own", OWNER, OWNER, 0o6755),
        ] {
            let program = here.join(name);
            fs::write(&program, "text").unwrap();
            chown(&program, Some(uid), Some(gid)).unwrap();
            chmod(&program, mode);
            as_user(OWNER, || fs::remove_file(&program)).unwrap();
        }
        assert_eq!(undelete(&cluster, OWNER, &there), (false, [1, 0, 2]));
        assert!(here.join("own").exists());

        let script = r#"mount --bind -o ro "$1" "$1" && ! "$0" undelete --since 1h "$1""#;
        let mut on_read_only_mount = Command::new("unshare");
        run(on_read_only_mount
            .args(["-m", "sh", "-c", script])
            .arg(cluster.scratch("shoal"))
            .arg(&there));
        for lacking in ["sys_admin", "dac_override", "fowner"] {
            let mut weak_root = Command::new("setpriv");
            weak_root.args(["--inh-caps=-all", &format!("--bounding-set=-{lacking}")]);
            weak_root.arg(cluster.scratch("shoal")).args(["undelete", "--since", "1h"]).arg(&there);
            let said = String::from_utf8(weak_root.output().unwrap().stderr).unwrap();
            assert!(said.contains("root needs"), "without {lacking}: {said}");
        }
        assert_eq!(undelete(&cluster, 0, &there), (true, [2, 0, 0]));
    });
}

#[test]
fn a_tree_joins_a_project_but_for_its_immutable_files_which_are_named() {
    let cluster = cluster!(mounts: 1);
    let top = cluster.mount(0).join("top");
    fs::create_dir_all(top.join("below")).unwrap();
    let [fixed, other] = ["fixed", "below/other"].map(|it| top.join(it));
    fs::write(&fixed, "").and_then(|()| fs::write(&other, "")).unwrap();
    run(Command::new("chattr").arg("+i").arg(&fixed));

    let output = cluster.tool("project -p 7 -r").arg(&top).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("fixed"));
    let output = cluster.tool("project -r --json").arg(&top).output().unwrap();
    let said: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([fixed, other].map(|it| said["projects"][it.to_str().unwrap()].clone()), [0, 7]);
}

#[test]
fn a_retention_time_that_cannot_be_read_is_not_told_as_zero() {
    let cluster = cluster!(mounts: 2);
    let [project, _] = keeping_project(&cluster);
    let mut show = cluster.tool("project --json");
    assert!(run(show.arg(&project)).contains("3600"));
    // The first reads the project's number.
    let mut failing = Command::new("strace");
    failing.args(["-o", "/dev/null", "--inject=getxattr:error=ETIMEDOUT:when=2+"]);
    let output = failing.arg(show.get_program()).args(show.get_args()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("deleted files"), "{output:?}");
}

#[test]
fn a_user_whom_landlock_forbids_to_make_files_undeletes_none() {
    let cluster = cluster!(mounts: 2);
    let file = keeping_project(&cluster)[0].join("file");
    fs::write(&file, "kept").unwrap();
    chown(&file, Some(OWNER), Some(OWNER)).unwrap();
    fs::remove_file(&file).unwrap();
    let sandbox = cluster.scratch("sandbox");
    run(Command::new("cc").arg(fixture("../like_mount/sandbox.c")).arg("-o").arg(&sandbox));
    let mut tool = Command::new("setpriv");
    tool.arg("--no-new-privs").args([sandbox, cluster.scratch("shoal")]).uid(OWNER).gid(OWNER);
    let said = tool.args(["undelete", "--since", "1h"]).arg(&file).output().unwrap().stderr;
    assert!(!file.exists() && String::from_utf8(said).unwrap().contains("in a sandbox"));
    assert_eq!(undelete(&cluster, OWNER, &file), (true, [1, 0, 0]));
}
