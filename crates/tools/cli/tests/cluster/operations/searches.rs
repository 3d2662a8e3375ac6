//! `shoal find` and `shoal du` tell what the caller may see, all of it, and no more.

use std::os::unix::fs::chown;

use shoal_testkit::{chmod, cluster, run};

use super::*;

#[test]
fn find_refuses_an_age_with_a_unit_and_takes_any_word_for_a_pattern() {
    let cluster = cluster!(mounts: 1);
    let top = cluster.mount(0);
    ["!", "-type"].iter().for_each(|name| fs::write(top.join(name), "").unwrap());
    let find = |tests: &str| {
        let mut find = cluster.tool(&format!("find . {tests}"));
        find.current_dir(&top);
        find
    };
    for age in ["-mtime -30m", "-atime +1k", "-cmin 2M"] {
        assert!(complaint(&mut find(age)).contains("no unit"), "{age}");
    }
    assert_eq!(run(&mut find("-name ! -type f")).trim(), "./!");
    assert_eq!(run(&mut find("-name -type")).trim(), "./-type");
    assert_eq!(run(&mut find("! -name ! -type f -mmin -30")).trim(), "./-type");
}

#[test]
fn root_without_capabilities_finds_nothing_in_a_private_directory() {
    let cluster = cluster!(mounts: 1);
    let private = cluster.mount(0).join("private");
    fs::create_dir(&private).and_then(|()| fs::write(private.join("secret"), "")).unwrap();
    chown(&private, Some(1000), Some(1000)).unwrap();
    chmod(&private, 0o700);
    assert!(run(cluster.tool("find").arg(cluster.mount(0))).contains("secret"));

    let mut confined = Command::new("setpriv");
    confined.args(["--bounding-set=-all", "--inh-caps=-all"]).arg(cluster.local().program());
    let output = confined.arg("find").arg(cluster.mount(0)).output().unwrap();
    let found = String::from_utf8(output.stdout).unwrap();
    assert!(found.contains("private") && !found.contains("secret"), "{found}");
    assert!(!output.status.success());
}

#[test]
fn a_scan_tells_of_every_name_whose_file_is_being_replaced() {
    let cluster = cluster!(mounts: 2);
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    fs::create_dir(there.join("results")).unwrap();
    // Most of these directories, and so their files' inodes, are on other shards than the names.
    let replace = |number: usize| {
        let drafts = there.join(format!("drafts{number}"));
        fs::create_dir_all(&drafts).and_then(|()| fs::write(drafts.join("new"), "")).unwrap();
        fs::rename(drafts.join("new"), there.join(format!("results/{number}"))).unwrap();
    };
    (0..8).for_each(replace);
    let count = || run(cluster.tool("find results -type f -size 0").current_dir(&here));
    thread::scope(|scope| {
        let scans = scope.spawn(|| (0..600).filter(|_| count().lines().count() != 8).count());
        thread::scope(|scope| {
            for number in 0..8 {
                let (scans, replace) = (&scans, &replace);
                scope.spawn(move || {
                    while !scans.is_finished() {
                        replace(number);
                    }
                });
            }
        });
        assert_eq!(scans.join().unwrap(), 0);
    });
}
