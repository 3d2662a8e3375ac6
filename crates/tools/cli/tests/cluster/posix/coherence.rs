//! What one mount does, another sees at once, whatever it had cached.

use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::UNIX_EPOCH;

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::stat::{Mode, mkdirat};
use shoal_testkit::{chmod, cluster, run};
use xattr::FileExt as _;

use super::users::as_user;
use super::{errno, on_both};

#[test]
fn a_chmod_unlink_or_create_is_seen_at_once_by_a_mount_that_had_the_name_cached() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    for round in 0..200 {
        assert_eq!(errno(fs::metadata(&there)), libc::ENOENT);
        fs::write(&here, round.to_string()).unwrap();
        assert_eq!(fs::read_to_string(&there).unwrap(), round.to_string());
        assert_eq!(fs::metadata(&there).unwrap().ino(), fs::metadata(&here).unwrap().ino());

        chmod(&here, round);
        assert_eq!(fs::metadata(&there).unwrap().mode() & 0o777, round);

        fs::remove_file(&here).unwrap();
        assert_eq!(errno(File::open(&there)), libc::ENOENT);
    }
}

#[test]
fn a_name_that_is_replaced_over_and_over_is_never_missing_or_half_written() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let ([draft, _], [here, there]) = (on_both(&cluster, "draft"), on_both(&cluster, "latest"));
    fs::write(&here, [0; 100]).unwrap();
    thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for version in 1..=255 {
                fs::write(&draft, [version; 100]).unwrap();
                fs::rename(&draft, &here).unwrap();
            }
        });
        let mut newest = 0;
        while !writer.is_finished() {
            assert_eq!(fs::metadata(&there).unwrap().nlink(), 1);
            let bytes = fs::read(&there).unwrap();
            assert!(bytes[0] >= newest && bytes == [bytes[0]; 100], "{bytes:?} after {newest}");
            newest = bytes[0];
        }
    });
}

#[test]
fn of_two_mounts_that_make_the_same_rename_only_one_succeeds() {
    const ROUNDS: usize = 1000;
    let cluster = cluster!(mounts: 2);
    let barrier = Barrier::new(2);
    let race = |mount: usize| {
        let root = cluster.mount(mount);
        let round = |round: usize| {
            let [job, claimed] = ["job", "claimed"].map(|it| root.join(format!("{it}{round}")));
            if mount == 0 {
                File::create(&job).unwrap();
                // A count of links alone must not pass for both names being there.
                if round % 2 == 1 {
                    fs::hard_link(&job, root.join(format!("spare{round}"))).unwrap();
                }
            }
            barrier.wait();
            // Sweeps the second rename's lookups across the moment at which the first applies.
            thread::sleep(std::time::Duration::from_micros((mount * round) as u64));
            fs::rename(job, claimed).map_err(|error| error.kind())
        };
        (0..ROUNDS).map(round).collect::<Vec<_>>()
    };
    let (first, second) = thread::scope(|threads| {
        let first = threads.spawn(|| race(0));
        let second = race(1);
        (first.join().unwrap(), second)
    });
    for mut outcomes in first.into_iter().zip(second).map(<[_; 2]>::from) {
        outcomes.sort();
        assert_eq!(outcomes, [Ok(()), Err(ErrorKind::NotFound)]);
    }
}

#[test]
fn directories_that_other_mounts_move_and_replace_never_turn_stale() {
    let cluster = cluster!(meta: 4, mounts: 3);
    ["a", "b"].iter().for_each(|dir| fs::create_dir(cluster.mount(0).join(dir)).unwrap());
    let churn = |seed: usize| {
        let (root, mut random) = (cluster.mount(seed % 3), fastrand::Rng::with_seed(seed as u64));
        for _ in 0..1500 {
            let mut pick = || root.join(random.choice(["a/x", "a/y", "b/x", "b/x/z"]).unwrap());
            let (path, other) = (pick(), pick());
            let call = random.u8(..6);
            let result = match call {
                0 => fs::create_dir(&path),
                1 => fs::remove_dir(&path),
                2 => fs::symlink_metadata(&path).map(|attr| assert!(attr.nlink() >= 2)),
                3 => {
                    fs::read_dir(&path).and_then(|mut names| names.try_for_each(|it| it.map(drop)))
                }
                _ => fs::rename(&path, other),
            };
            let expected = [libc::ENOENT, libc::EEXIST, libc::ENOTEMPTY, libc::EINVAL];
            let errno = result.err().and_then(|error| error.raw_os_error());
            assert!(
                errno.is_none_or(|it| expected.contains(&it)),
                "call {call}, {path:?}: {errno:?}"
            );
        }
    };
    thread::scope(|threads| (0..9).for_each(|seed| _ = threads.spawn(move || churn(seed))));
}

#[test]
fn a_directory_that_another_mount_has_removed_is_empty_and_never_stale() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&here).unwrap();
    let held = File::open(&here).unwrap();
    fs::remove_dir(&there).unwrap();
    fs::create_dir(&there).unwrap();
    let successor = fs::metadata(&there).unwrap();

    assert_eq!(errno(held.set_permissions(Permissions::from_mode(0o500))), libc::ENOENT);
    assert_eq!(errno(held.set_xattr("user.label", b"gone")), libc::ENOENT);
    assert_eq!(held.get_xattr("user.other").unwrap(), None);
    held.list_xattr().unwrap();
    assert_eq!(held.metadata().unwrap().nlink(), 0);
    let script = "cd /proc/self/fd/0 && test -r . && touch . 2>&1 | grep -q 'No such file' && ls -A && ! touch new";
    assert_eq!(run(Command::new("bash").args(["-ec", script]).stdin(held)), "");
    assert_eq!(fs::metadata(&here).unwrap().mode(), successor.mode());
}

#[test]
fn a_directory_that_another_mount_has_removed_keeps_its_times_and_attributes() {
    let cluster = cluster!(mounts: 2);
    for stripes in ["1", "0"] {
        let [here, there] = on_both(&cluster, stripes);
        fs::create_dir(&there).unwrap();
        let held = File::open(&here).unwrap();
        xattr::set(&there, "shoal.stripes", stripes.as_bytes()).unwrap();
        xattr::set(&there, "user.label", b"kept").unwrap();
        chmod(&there, 0o710);
        fs::write(there.join("file"), "").and(fs::remove_file(there.join("file"))).unwrap();
        let last = fs::metadata(&there).unwrap().modified().unwrap();
        fs::remove_dir(&there).unwrap();

        let found = held.metadata().unwrap();
        assert_eq!(
            (found.modified().unwrap(), found.mode() & 0o777, found.nlink()),
            (last, 0o710, 0)
        );
        assert_eq!(held.get_xattr("user.label").unwrap().unwrap(), b"kept");
        assert_eq!(held.get_xattr("shoal.layout").unwrap(), None);
        let changes = [
            held.set_modified(UNIX_EPOCH),
            held.set_permissions(Permissions::from_mode(0o777)),
            std::os::unix::fs::fchown(&held, Some(1000), None),
            held.set_xattr("user.new", b"set"),
            held.remove_xattr("user.label"),
            held.remove_xattr("system.posix_acl_default"),
            held.set_xattr("shoal.project", b"7"),
            fs::set_permissions(shoal_testkit::path_of(&held), Permissions::from_mode(0o777)),
        ];
        assert_eq!(changes.map(errno), [libc::ENOENT; 8]);
        let now = held.metadata().unwrap();
        assert_eq!((now.modified().unwrap(), now.mode(), now.uid()), (last, found.mode(), 0));
        assert_eq!(Vec::from_iter(held.list_xattr().unwrap()), ["user.label"]);
    }
}

#[test]
fn a_directory_that_keeps_being_replaced_always_has_a_layout() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    let next = cluster.mount(1).join("next");
    fs::create_dir(&there).unwrap();
    thread::scope(|scope| {
        let replace = || fs::create_dir(&next).and_then(|()| fs::rename(&next, &there)).unwrap();
        let replacer = scope.spawn(move || (0..1000).for_each(|_| replace()));
        let ask = |name| assert!(xattr::get(&here, name).unwrap().is_some(), "{name}");
        while !replacer.is_finished() {
            ["shoal.layout", "shoal.project", "shoal.stripes"].into_iter().for_each(ask);
            // The name is never absent, though the directory that a change has found may be gone.
            chmod(&here, 0o755);
            xattr::set(&here, "user.label", b"").unwrap();
        }
    });
}

#[test]
fn anybody_may_rename_a_name_to_itself_just_after_a_look_at_another_link() {
    let cluster = cluster!(mounts: 2);
    let (name, [link, there]) = (cluster.mount(0).join("name"), on_both(&cluster, "dir/link"));
    let dir = link.parent().unwrap();
    fs::create_dir(dir).and(fs::write(&name, "")).and(fs::hard_link(&name, &link)).unwrap();
    chmod(&cluster.mount(0), 0o755);
    chmod(dir, 0o777);
    as_user(1002, || {
        let _held = rustix::fs::open(&link, rustix::fs::OFlags::PATH, rustix::fs::Mode::empty());
        fs::remove_file(there).and_then(|()| fs::rename(&name, &name)).unwrap();
    });
}

#[test]
fn anybody_may_rename_one_link_of_a_file_to_another() {
    let cluster = cluster!(mounts: 1);
    let [first, second] = ["first", "second"].map(|name| cluster.mount(0).join(name));
    chmod(&cluster.mount(0), 0o1777);
    fs::write(&first, "").unwrap();
    fs::hard_link(&first, &second).unwrap();
    as_user(1002, || fs::rename(&first, &second)).unwrap();
    assert!(first.exists() && second.exists());
}

#[test]
fn a_directory_that_another_mount_snatches_from_an_rmdir_or_a_rename_lives_on() {
    let cluster = cluster!(mounts: 2);
    for round in 0..300 {
        let [[here, there], [_, aside], [heir, _]] =
            ["dir", "aside", "heir"].map(|name| on_both(&cluster, &format!("{name}{round}")));
        [&there, &aside, &heir].iter().for_each(|dir| fs::create_dir(dir).unwrap());
        let held = File::open(&here).unwrap();
        let is_exchanged = thread::scope(|threads| {
            let exchange = threads.spawn(|| {
                renameat2(AT_FDCWD, &there, AT_FDCWD, &aside, RenameFlags::RENAME_EXCHANGE)
            });
            thread::sleep(std::time::Duration::from_micros(10 * round));
            if round % 2 == 0 { fs::remove_dir(&here) } else { fs::rename(&heir, &here) }.unwrap();
            exchange.join().unwrap().is_ok()
        });
        if is_exchanged && held.metadata().unwrap().nlink() > 0 {
            mkdirat(&held, "sub", Mode::S_IRWXU).unwrap();
            fs::rename(&aside, &there).unwrap();
            File::create(here.join("file")).unwrap();
        }
    }
}

#[test]
fn a_directory_that_follows_a_file_from_one_name_to_another_is_not_stale() {
    let cluster = cluster!(mounts: 2);
    let [first, second, aside] = ["a/first", "b/second", "aside"].map(|it| on_both(&cluster, it));
    fs::create_dir_all(&first[0]).unwrap();
    fs::create_dir(cluster.mount(0).join("b")).unwrap();
    let _held = File::open(&first[0]).unwrap();

    fs::rename(&first[1], &aside[1]).and_then(|()| fs::write(&first[1], "")).unwrap();
    fs::rename(&first[0], &second[0]).unwrap();
    fs::remove_file(&second[1]).and_then(|()| fs::rename(&aside[1], &second[1])).unwrap();
    fs::rename(&second[0], &first[0]).unwrap();
}

#[test]
fn a_working_directory_follows_its_rename() {
    let cluster = cluster!(mounts: 2);
    let script = r#"mkdir -p "$0/a/deep" && cd "$0/a/deep" && echo kept > notes
        mv "$0/a" "$0/b" && ls "$0/b/deep" && realpath . --relative-to "$0"
        mv "$1/b" "$1/c" && ls "$0/c/deep" && cat notes"#;
    let said = run(Command::new("sh").args(["-ec", script]).args(on_both(&cluster, "")));
    assert_eq!(said, "notes\nb/deep\nnotes\nkept\n");
}

#[test]
fn racing_opens_that_may_create_all_get_the_same_file() {
    let cluster = cluster!(mounts: 2);
    for round in 0..100 {
        let open = |path| File::options().append(true).create(true).open(path)?.metadata();
        let [here, there] = thread::scope(|threads| {
            let paths = on_both(&cluster, &round.to_string());
            paths.map(|path| threads.spawn(move || open(path))).map(|it| it.join().unwrap())
        });
        assert_eq!(here.unwrap().ino(), there.unwrap().ino());
    }
}

#[test]
fn appends_from_two_mounts_never_overwrite_or_tear_each_other() {
    const LINES: usize = 500;
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    let line = |writer, number| format!("{writer} {number} {}", "x".repeat(number * 7 % 900));
    thread::scope(|threads| {
        for writer in 0..4 {
            let mut log =
                File::options().append(true).create(true).open(&paths[writer % 2]).unwrap();
            threads.spawn(move || {
                for number in 0..LINES {
                    log.write_all((line(writer, number) + "\n").as_bytes()).unwrap();
                    if number % 50 == writer {
                        log.sync_data().unwrap();
                    }
                }
            });
        }
    });
    let log = fs::read_to_string(&paths[0]).unwrap();
    assert_eq!(log.lines().count(), 4 * LINES);
    for writer in 0..4 {
        let own = log.lines().filter(|line| line.starts_with(&format!("{writer} ")));
        assert!(own.eq((0..LINES).map(|number| line(writer, number))), "writer {writer}");
    }
}

#[test]
fn a_reader_follows_a_file_that_another_mount_has_not_closed() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let mut writer = File::create(here).unwrap();
    let mut reader = File::open(there).unwrap();
    for step in 1..=20 {
        writer.write_all(&[step; 10]).unwrap();
        // As `tail -f` does: look at the size, then read on.
        assert_eq!(reader.metadata().unwrap().len(), u64::from(step) * 10);
        let mut news = Vec::new();
        reader.read_to_end(&mut news).unwrap();
        assert_eq!(news, [step; 10]);
    }
}

#[test]
fn an_open_file_outlives_its_unlink_on_another_mount_under_no_name() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "scratch");
    let bytes: Vec<u8> = (0..3_000_000_u32).map(|it| (it % 251) as u8).collect();
    fs::write(&here, &bytes).unwrap();
    let file = File::options().read(true).write(true).open(there).unwrap();

    fs::remove_file(here).unwrap();
    assert_eq!(fs::read_dir(cluster.mount(1)).unwrap().count(), 0);
    assert_eq!(file.metadata().unwrap().nlink(), 0);
    // Longer than the collector would leave the data of a file that nobody has open.
    thread::sleep(shoal_proto::timeouts::READER_GRACE + std::time::Duration::from_secs(15));

    file.write_all_at(b"more", bytes.len() as u64).unwrap();
    file.sync_all().unwrap();
    let mut read = Vec::new();
    (&file).read_to_end(&mut read).unwrap();
    assert!(read == [&bytes[..], b"more"].concat());
}

#[test]
fn a_stat_or_open_beside_another_threads_last_close_misses_none_of_its_writes() {
    let cluster = cluster!(mounts: 2);
    let [path, _] = on_both(&cluster, "file");
    fs::write(&path, "").unwrap();
    let written = AtomicU64::new(0);
    thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for offset in 0..1500 {
                let file = File::options().write(true).open(&path).unwrap();
                file.write_all_at(b"!", offset).unwrap();
                written.fetch_add(1, SeqCst);
            }
        });
        while !writer.is_finished() {
            let before = written.load(SeqCst);
            assert!(fs::metadata(&path).unwrap().len() >= before);
            let file = File::open(&path).unwrap();
            let before = written.load(SeqCst) as usize;
            assert_eq!(file.read_at(&mut vec![0; before], 0).unwrap(), before);
        }
    });
}

#[test]
fn a_stat_counts_the_appends_of_both_mounts_while_its_own_are_being_committed() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    fs::write(&paths[0], "").unwrap();
    let written = AtomicU64::new(0);
    let append = |path| {
        let mut log = File::options().append(true).open(path).unwrap();
        for _ in 0..1000 {
            log.write_all(b"!").unwrap();
            written.fetch_add(1, SeqCst);
            log.sync_data().unwrap();
        }
    };
    thread::scope(|threads| {
        let writers = paths.each_ref().map(|path| threads.spawn(|| append(path.clone())));
        while !writers.iter().all(|writer| writer.is_finished()) {
            let before = written.load(SeqCst);
            assert!(fs::metadata(&paths[0]).unwrap().len() >= before);
        }
    });
}

#[test]
fn a_store_through_a_mapping_undoes_no_write_to_other_bytes_of_its_page() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(cluster.mount(0).join("page"));
    let file = file.unwrap();
    file.set_len(4096).unwrap();
    // SAFETY: the file keeps its size, and its first byte is changed only through the mapping.
    let mut page = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for count in 1..3000u64 {
                let mut found = [0; 8];
                file.write_all_at(&count.to_le_bytes(), 8).unwrap();
                file.read_exact_at(&mut found, 8).unwrap();
                assert_eq!(u64::from_le_bytes(found), count);
            }
        });
        for count in (0..u8::MAX).cycle().take_while(|_| !writer.is_finished()) {
            assert_eq!(std::mem::replace(&mut page[0], (count + 1) % u8::MAX), count);
            thread::yield_now();
        }
    });
}
