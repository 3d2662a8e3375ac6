//! The change feed as an operator uses it: `docs/admin/changelog.md`.

use std::ffi::OsStr;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use serde_json::{Value, json};
use shoal_testkit::{Shape, TestCluster, cluster, run};

use super::{column, complaint};

const MIRROR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/mirror/mirror.py");

fn changelog(cluster: &TestCluster, words: &str) -> Command {
    let mut command = cluster.tool(&format!("changelog --json {words}"));
    command.arg(cluster.mount(0));
    command
}

fn said(cluster: &TestCluster, words: &str) -> Value {
    serde_json::from_str(&run(&mut changelog(cluster, words))).unwrap()
}

/// Reads a batch and clears it.
fn take(cluster: &TestCluster, reader: &str) -> Value {
    let batch = said(cluster, &format!("read {reader}"));
    said(cluster, &format!("clear {reader} {}", batch["cursor"].as_str().unwrap()));
    batch
}

fn fid(path: &Path) -> u64 {
    path.symlink_metadata().unwrap().ino()
}

#[test]
fn root_is_told_of_a_projects_changes_and_their_paths_and_a_user_of_nothing() {
    let cluster = cluster!(meta: 3, object: 3, mounts: 1);
    let (mount, dir) = (cluster.mount(0), cluster.mount(0).join("ocean"));
    fs::create_dir(&dir).unwrap();
    run(cluster.tool("project -p 7").arg(&dir));
    said(&cluster, "register tape -p 7");
    said(&cluster, "register small --max-size 1");
    assert!(complaint(&mut changelog(&cluster, "register tape")).contains("registered already"));
    assert_eq!(column(&said(&cluster, "list")["readers"], "project"), [&json!(null), &json!(7)]);

    let (odd, link) = (dir.join(OsStr::from_bytes(b"\xff")), dir.join("two\nlines"));
    fs::write(mount.join("of no project"), "").unwrap();
    fs::write(dir.join("draft"), vec![7; 1 << 20]).unwrap();
    fs::rename(dir.join("draft"), &odd).unwrap();
    fs::hard_link(&odd, &link).unwrap();
    let (file, parent) = (fid(&odd), fid(&dir));
    let first = said(&cluster, "read tape");
    assert_eq!(first["records"], take(&cluster, "tape")["records"]);
    let mut types = column(&first["records"], "type");
    types.dedup();
    assert_eq!(types, ["CREAT", "MTIME", "RENME", "HLINK"]);
    let [.., renamed, linked] = &first["records"].as_array().unwrap()[..] else { panic!() };
    let expected = json!({
        "type": "RENME", "time": renamed["time"], "fid": file, "parent": parent, "name": r#""\xFF""#,
        "name_hex": "ff", "source_parent": parent, "source_name": "draft"
    });
    assert_eq!((renamed, &linked["name"]), (&expected, &json!("two\nlines")));

    let fid2path = |fids: &str| cluster.tool(&format!("fid2path {} {fids}", mount.display()));
    let expected = format!("{link:?}\n{odd:?}\n{}\n{}\n", dir.display(), mount.display());
    assert_eq!(run(&mut fid2path(&format!("{file} {parent} 1"))), expected);
    for unknown in [0, file + (1 << 40), u64::MAX] {
        assert!(complaint(&mut fid2path(&unknown.to_string())).contains("no file with a name"));
    }

    run(cluster.tool("migrate -p default").arg(&dir));
    run(cluster.tool("setdirstripe -c 3").arg(&dir));
    let after = take(&cluster, "tape");
    assert_eq!((&after["records"], &after["gap"]), (&json!([]), &json!(false)));
    let foreign = format!("clear small {}", after["cursor"].as_str().unwrap());
    assert!(complaint(&mut changelog(&cluster, &foreign)).contains("not a cursor"));
    shoal_testkit::eventually("it has lost records", super::TIMEOUT, || {
        said(&cluster, "read small")["gap"] == true
    });
    assert!(complaint(cluster.tool("changelog read small").arg(&mount)).contains("were lost"));

    fs::copy(cluster.tool("").get_program(), cluster.scratch("shoal")).unwrap();
    for asked in [changelog(&cluster, "read tape"), changelog(&cluster, "list"), fid2path("1")] {
        let mut as_user = Command::new(cluster.scratch("shoal"));
        assert!(complaint(as_user.args(asked.get_args()).uid(1000)).contains("only root"));
    }
    said(&cluster, "deregister tape");
    assert!(complaint(&mut changelog(&cluster, "read tape")).contains("no reader tape"));
}

#[test]
fn a_cluster_of_the_release_before_is_told_to_upgrade() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { mounts: 1, ..Shape::SMALLEST });
    let mut register = Command::new(env!("CARGO_BIN_EXE_shoal"));
    register.args(changelog(&cluster, "register tape").get_args());
    assert!(complaint(&mut register).contains("takes level 6"));
}

/// All below `dir`, with `dir` first, and in the same order each time.
fn walk(dir: &Path) -> Vec<PathBuf> {
    let mut all = vec![dir.to_owned()];
    if dir.symlink_metadata().unwrap().is_dir() {
        let mut below = Vec::from_iter(fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
        below.sort();
        all.extend(below.iter().flat_map(|it| walk(it)));
    }
    all
}

fn describe(top: &Path) -> Vec<String> {
    let describe = |path: PathBuf| {
        let it = path.symlink_metadata().unwrap();
        let bytes = it.is_file().then(|| blake3::hash(&fs::read(&path).unwrap()));
        let (target, note) = (fs::read_link(&path).ok(), xattr::get(&path, "user.note").ok());
        let links = (!it.is_dir()).then(|| it.nlink());
        let (name, time) = (path.strip_prefix(top).unwrap(), it.modified().unwrap());
        format!(
            "{name:?} {:o} {links:?} {time:?} {bytes:?} {target:?} {:?}",
            it.mode(),
            note.flatten()
        )
    };
    walk(top).into_iter().map(describe).collect()
}

/// Many of them are refused, as a rename onto a directory is, or a change of what has gone meanwhile.
fn change_at_random(cluster: &TestCluster, top: &Path, rng: &mut fastrand::Rng) {
    let mut all = walk(top);
    let mut dirs = Vec::from_iter(all.iter().filter(|it| it.is_dir()).cloned());
    for _ in 0..20 {
        let name = rng.choice([&b"a"[..], b"b", b"c", b"d", b"e", b"new\nline", b"\xfe"]).unwrap();
        let (dir, any) = (rng.choice(&dirs).unwrap().clone(), rng.choice(&all).unwrap());
        let (new, bytes) =
            (dir.join(OsStr::from_bytes(name)), vec![rng.u8(..); rng.usize(..20_000)]);
        let open = || fs::OpenOptions::new().append(true).open(any);
        let _refused = match rng.u8(..20) {
            0..3 => fs::write(&new, bytes),
            3..7 => fs::create_dir(&new).map(|()| dirs.push(new.clone())),
            7..11 => fs::rename(any, &new),
            11 => fs::hard_link(any, &new),
            12 => symlink("nowhere/at all", &new),
            13 => fs::remove_file(any),
            14 => open().and_then(|mut file| file.write_all(&bytes)),
            15 => open().and_then(|file| file.set_len(rng.u64(..100))),
            16 => xattr::set(any, "user.note", &[rng.u8(..)]),
            17 => fs::set_permissions(any, fs::Permissions::from_mode(0o700 | rng.u32(..0o100))),
            18 => xattr::set(dir, shoal_vfs::STRIPES_XATTR, b"0"),
            _ if dir == top || !dir.is_dir() => continue,
            _ => {
                run(cluster.tool("rm -r").arg(dir));
                continue;
            }
        };
        all.extend(new.exists().then_some(new));
    }
}

#[test]
fn the_example_keeps_a_copy_through_failovers_splits_removed_trees_and_undeletes() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let (top, dest) = (cluster.mount(0).join("tree"), cluster.scratch("copy"));
    fs::create_dir(&top).unwrap();
    run(cluster.tool("project -p 7 --keep-deleted 1h").arg(&top));
    said(&cluster, "register copy -p 7");
    let mirror = || {
        let mut mirror = Command::new(MIRROR);
        mirror.arg("copy").args([&cluster.mount(1).join("tree"), &dest]);
        run(mirror.env("SHOAL", cluster.local().program()))
    };
    assert_eq!(mirror(), "copying everything\n");

    let mut rng = fastrand::Rng::with_seed(66);
    for round in 0..3 {
        let bulk = top.join(format!("bulk{round}"));
        fs::create_dir(&bulk).unwrap();
        xattr::set(&bulk, shoal_vfs::STRIPES_XATTR, b"0").unwrap();
        (0..10).for_each(|it| fs::write(bulk.join(it.to_string()), [it]).unwrap());
        assert_eq!(mirror(), "");
        run(cluster.tool("rm -r").arg(&bulk));
        thread::scope(|scope| {
            // At any speed, each batch of changes begins along with a run of the example.
            let restart = scope.spawn(|| cluster.restart(&format!("meta{round}")));
            for _ in 0..6 {
                let reader = scope.spawn(mirror);
                change_at_random(&cluster, &top, &mut rng);
                assert_eq!(reader.join().unwrap(), "");
            }
            restart.join().unwrap();
        });
        if round > 0 {
            run(cluster.tool("undelete --since 1h").arg(&bulk));
        }
        assert_eq!(mirror(), "");
        assert_eq!(describe(&dest.join("tree")), describe(&top), "round {round}");
        cluster.wait_until_healthy();
    }
    assert!(walk(&top).len() > 70, "{}", walk(&top).len());

    // A name that it may not look up has not gone.
    fs::create_dir(top.join("shut")).unwrap();
    std::os::unix::fs::chown(top.join("shut"), Some(1000), None).unwrap();
    shoal_testkit::chmod(&top.join("shut"), 0o744);
    assert_eq!(mirror(), "");
    fs::write(top.join("shut/file"), "").unwrap();
    let mut weak = Command::new("setpriv");
    weak.args(["--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search", MIRROR, "copy"]);
    weak.args([&top, &dest]).env("SHOAL", cluster.local().program());
    assert!(complaint(&mut weak).contains("PermissionError"));
}
