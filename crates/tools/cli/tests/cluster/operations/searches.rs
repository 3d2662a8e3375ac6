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
fn find_agrees_with_gnu_find_on_times_links_and_formats_by_scan_and_by_crawl() {
    let cluster = cluster!(mounts: 1);
    let shell = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).arg(cluster.local().program()).current_dir(cluster.mount(0));
        let output =
            shell.env("TZ", "CET-1CEST,M3.5.0,M10.5.0/3").env("LC_ALL", "C").output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        output.stdout.escape_ascii().to_string()
    };
    shell(
        r#"mkdir -p t/a/b t/p; "$0" project -p 17 -s t/p; cd t; head -c 100000 /dev/urandom >a/big; ln a/big a/b/twin
        echo x >p/in; echo >"$(printf 'caf\351 =1+1')"; ln -s a/big link; mkfifo pipe; chmod 6754 a/big; chmod 1777 a/b
        chown 4001:4002 p/in; touch -d '2020-07-01 12:00:00.5' p/in; touch -d 2020-01-05 pipe; touch -a -d 1969-12-01 pipe
        sleep 0.1; touch -d '2020-07-01 12:00' ../mark; sleep 0.1; chmod 600 p/in"#,
    );
    for (top, tests) in [
        ("t", "-newer mark"),
        ("t", "! -newer t/p/in"),
        ("t", "-newercc mark"),
        ("t", "! -anewer mark"),
        ("t", "-cnewer mark -mindepth 2 -print"),
        ("t", "! -newermt '2020-07-01 12:00'"),
        ("t", "! -newermt 2020-07-01T10:00:01Z"),
        ("t", "-newerct yesterday ! -newermt @1600000000"),
        ("t", "-type f -links +1"),
        ("t", "-links -2"),
        ("t", "-inum $(stat -c %i t/a/big)"),
        (
            "t",
            r"-printf '%p|%P|%f|%h|%H|%d|%y|%l|%i|%n|%s|%b|%k|%m|%#m|%M|%u|%U|%g|%G|%%\t\101\\\n'",
        ),
        ("./t/a/", r"-printf '%p|%P|%f|%h|%H\n'"),
        ("t", r"-printf '%-12f|%8s|%.3p|%05m|%3d|%10.4T@\n'"),
        (
            "t",
            r"! -type d ! -type l -printf '%a|%c|%t|%A@|%C@|%T@|%T+|%TT|%TS|%TY-%Tm-%Td %TH:%TM %Tb %Tj %TZ %TD %Tr\n'",
        ),
    ] {
        let expected = shell(&format!("find {top} {tests} | sort"));
        assert_ne!(expected, "", "{tests}");
        for way in ["", "setpriv --bounding-set -dac_override"] {
            assert_eq!(
                shell(&format!(r#"{way} "$0" find {top} {tests} | sort"#)),
                expected,
                "{way} {tests}"
            );
        }
    }
    for way in ["", "setpriv --bounding-set -dac_override"] {
        let ours = |tests| shell(&format!(r#"{way} "$0" find t {tests} | sort"#));
        assert_eq!(
            ours(r"-projid 17 -pool default -printf '%p %LP %Lp\n'"),
            r"t/p 17 default\nt/p/in 17 default\n"
        );
        assert_eq!(ours("-pool flash"), "");
    }

    let all = cluster.json("find /t");
    assert_eq!(column(&all["files"], "path"), Vec::from_iter(all["paths"].as_array().unwrap()));
    assert_eq!(column(&all["files"], "path_hex").iter().filter(|it| it.is_string()).count(), 1);
    let file = &cluster.json("find /t -name in")["files"][0];
    let told = ["size", "mode", "uid", "project", "mtime_ns"].map(|it| file[it].as_u64().unwrap());
    assert_eq!(told, [2, 0o600, 4001, 17, 1_593_597_600_500_000_000]);
    for (tests, words) in [
        ("-printf %q", "%q is not known"),
        ("-newermt soon", "such as"),
        ("-newer absent", "No such"),
    ] {
        assert!(
            complaint(&mut cluster.shoal(&format!("find /t {tests}"))).contains(words),
            "{tests}"
        );
    }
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
