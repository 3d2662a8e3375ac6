//! The root of a user namespace has its powers over the files of the ids that it maps, and over no others.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use shoal_testkit::{chmod, cluster};

const USER: u32 = 4001;
const FIRST_SUBORDINATE: u32 = 200_000;
const STRANGER: u32 = 4002;

const STEPS: [(&str, bool); 19] = [
    ("cat shadow", true),
    ("echo more >>shadow", true),
    ("touch lib/new && ln -s new lib/link && mv lib/new lib/moved && rm lib/old", true),
    ("ls closed", true),
    ("chown 7:8 shadow && chmod 2750 shadow && touch -d 2020-01-01 shadow", true),
    ("cat shadow && ln shadow linked", true),
    ("mkdir -m 1777 tmp && touch tmp/a && chown 9:9 tmp tmp/a && rm tmp/a", true),
    ("touch su && chown 9:9 su && chmod 4755 su && chown : su && test ! -u su", true),
    ("setpriv --reuid 9 --regid 9 --clear-groups cat shadow", false),
    ("setpriv --bounding-set -dac_override,-dac_read_search cat shadow", false),
    ("setpriv --bounding-set -dac_override cat shadow", true),
    ("setpriv --bounding-set -dac_override tee shadow </dev/null", false),
    ("touch own && setpriv --bounding-set -chown chgrp 9 own", false),
    ("chgrp 9 own", true),
    ("cat foreign", false),
    ("chmod 644 foreign", false),
    ("chown 0:0 foreign", false),
    ("cat half_foreign", false),
    ("mknod null c 1 3", false),
];

/// Runs each step as the root of a namespace that `USER` has made, and tells which have worked.
fn build_in(tree: &Path) -> Vec<bool> {
    for dir in ["lib", "closed"] {
        fs::create_dir_all(tree.join(dir)).unwrap();
    }
    let files = ["shadow", "lib/old", "foreign", "half_foreign"];
    files.iter().for_each(|name| fs::write(tree.join(name), "x").unwrap());
    for (name, uid, gid, mode) in [
        ("", USER, USER, 0o755),
        ("shadow", USER, USER, 0),
        ("lib", USER, USER, 0o555),
        ("closed", FIRST_SUBORDINATE, FIRST_SUBORDINATE, 0),
        ("foreign", STRANGER, STRANGER, 0),
        ("half_foreign", USER, STRANGER, 0),
    ] {
        chown(tree.join(name), Some(uid), Some(gid)).unwrap();
        chmod(&tree.join(name), mode);
    }
    // The shell uses the mount just before it has its namespace, and is refused nothing for that.
    let steps = r#": <shadow; for step; do sh -c "$step" >/dev/null 2>&1; echo $?; done"#;
    let said = as_its_root(tree, steps, &STEPS.map(|it| it.0), Stdio::inherit());
    said.iter().map(|line| line == "0").collect()
}

/// Has a shell of `USER` use `tree`, make a namespace, and run `script` there. Returns what that prints.
fn as_its_root(tree: &Path, script: &str, arguments: &[&str], stderr: Stdio) -> Vec<String> {
    let enter = r#"echo; read _; exec sh -c "$0" sh "$@""#;
    let mut builder = Command::new("sh");
    builder.args(["-c", r#"test -e shadow; exec unshare --user sh -c "$0" "$@""#, enter, script]);
    builder.args(arguments).current_dir(tree).uid(USER).gid(USER).stderr(stderr);
    let mut builder = builder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(builder.stdout.take().unwrap()).lines();
    lines.next().expect("users may make namespaces").unwrap();
    for map in ["uid_map", "gid_map"] {
        let ranges = format!("0 {USER} 1\n1 {FIRST_SUBORDINATE} 65536\n");
        fs::write(format!("/proc/{}/{map}", builder.id()), ranges).unwrap();
    }
    writeln!(builder.stdin.take().unwrap()).unwrap();
    let said = lines.map(Result::unwrap).collect();
    assert!(builder.wait().unwrap().success());
    said
}

#[test]
fn a_user_namespaces_root_has_its_powers_over_its_own_files_alone() {
    let cluster = cluster!(mounts: 2);
    let wanted = STEPS.map(|it| it.1);
    assert_eq!(build_in(&cluster.scratch("image")), wanted, "on the local disk");
    assert_eq!(build_in(&cluster.mount(0).join("image")), wanted);
    let shadow = cluster.mount(1).join("image/shadow").metadata().unwrap();
    let owner = (FIRST_SUBORDINATE + 6, FIRST_SUBORDINATE + 7, 0o2750);
    assert_eq!((shadow.uid(), shadow.gid(), shadow.mode() & 0o7777), owner);
}

/// The kernel repeats no call that goes through a descriptor.
#[test]
fn the_first_use_of_new_powers_may_be_through_a_descriptor() {
    let cluster = cluster!(mounts: 1);
    let (tree, shadow) = (cluster.mount(0), cluster.mount(0).join("shadow"));
    let file = fs::File::create(&shadow).unwrap();
    chown(&shadow, Some(FIRST_SUBORDINATE), Some(FIRST_SUBORDINATE)).unwrap();
    as_its_root(&tree, "exec touch -d @7 - >&2", &[], file.into());
    assert_eq!(shadow.metadata().unwrap().mtime(), 7);
}
