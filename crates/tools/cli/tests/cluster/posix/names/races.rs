//! Calls on a name that other mounts keep replacing.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::{Barrier, RwLock, mpsc};
use std::thread;
use std::time::Duration;

use nix::fcntl::OFlag;
use nix::sys::stat::{Mode, mkdirat};
use nix::unistd::mkfifo;
use shoal_testkit::{chmod, cluster};

use super::{beside_rivals, exchange};
use crate::posix::Daemon;
use crate::posix::users::as_user;

/// Exchanges `name` for a new file or directory, and removes what it took out.
fn replace_name(root: &Path, new: &str) {
    let new = root.join(new);
    if fastrand::bool() { fs::create_dir(&new) } else { fs::write(&new, "") }.unwrap();
    exchange(&new, &root.join("name")).unwrap();
    fs::remove_dir(&new).or_else(|_| fs::remove_file(&new)).unwrap();
}

#[test]
fn a_name_that_is_exchanged_for_files_and_directories_is_never_absent_or_without_links() {
    let cluster = cluster!(mounts: 4);
    let name = cluster.mount(0).join("name");
    fs::create_dir(&name).unwrap();
    beside_rivals(&cluster, replace_name, || {
        for _ in 0..3000 {
            let seen = fs::metadata(&name).unwrap();
            assert_eq!((seen.nlink(), seen.mtime() > 0), (1 + u64::from(seen.is_dir()), true));
        }
    });
}

#[test]
fn a_directory_that_is_snatched_from_both_tries_of_an_rmdir_lives_on() {
    let cluster = cluster!(mounts: 4);
    let [job, done] = ["job", "done"].map(|name| cluster.mount(0).join(name));
    fs::create_dir(&done).unwrap();
    let move_away = |root: &Path, new: &str| {
        let (new, job) = (root.join("done").join(new), root.join("job"));
        fs::create_dir(&new).unwrap();
        while let Err(error) = exchange(&new, &job) {
            assert!(matches!(error, nix::Error::ENOENT | nix::Error::ESTALE), "{error}");
            let _made_by_another = fs::create_dir(&job);
        }
    };
    beside_rivals(&cluster, move_away, || {
        let mut held = Vec::new();
        for _ in 0..150 {
            thread::scope(|threads| {
                let removal = threads.spawn(|| fs::remove_dir(&job));
                while !removal.is_finished() {
                    held.extend(File::open(&job).ok().map(|it| (it.metadata().unwrap().ino(), it)));
                    held.dedup_by_key(|it| it.0);
                }
                let failure = removal.join().unwrap().err().and_then(|it| it.raw_os_error());
                assert!(
                    matches!(failure, None | Some(libc::ENOENT | libc::ENOTEMPTY)),
                    "{failure:?}"
                );
            });
            for (number, dir) in held.drain(..) {
                // The name is too long, but a kernel that takes the directory for removed says that first.
                let refusal = mkdirat(&dir, &*"x".repeat(256), Mode::S_IRWXU).unwrap_err();
                let is_dead = refusal == nix::Error::ENOENT;
                assert!(!is_dead || dir.metadata().unwrap().nlink() == 0, "{number} lives");
            }
        }
    });
}

/// The first rival links `name` to `target` for a moment, and the others `target` to `last`.
fn make_and_remove_chain(root: &Path, turn: &str) {
    let (name, target) =
        if turn.starts_with('1') { ("name", "target") } else { ("target", "last") };
    let _taken = symlink(target, root.join(name));
    let _gone = fs::remove_file(root.join(name));
}

#[test]
fn a_create_follows_no_symlink_that_an_earlier_call_of_its_thread_has_met() {
    let cluster = cluster!(mounts: 4);
    let (here, there, truce) = (cluster.mount(0), cluster.mount(1), RwLock::new(()));
    let meddle = |root: &Path, turn: &str| {
        let _turn = truce.read();
        make_and_remove_chain(root, turn);
    };
    beside_rivals(&cluster, meddle, || {
        let is_refused = |_: &u32| {
            let _turn = truce.read();
            File::options().append(true).create(true).open(here.join("name")).is_err()
        };
        for _ in (0..5000).filter(is_refused).take(4) {
            let _alone = truce.write();
            let _gone = fs::remove_file(there.join("target"));
            fs::write(there.join("last"), "saved").unwrap();
            File::create(here.join("target")).unwrap();
            assert_eq!(fs::read_to_string(there.join("last")).unwrap(), "saved");
        }
    });
}

/// That error is the open bug `create-meets-symlink`, which a story stages.
#[test]
fn a_create_gives_no_error_but_estale_while_others_make_its_name_and_their_target_symlinks() {
    let cluster = cluster!(mounts: 4);
    let name = cluster.mount(0).join("name");
    beside_rivals(&cluster, make_and_remove_chain, || {
        for _ in 0..2000 {
            if let Err(error) = File::options().append(true).create(true).open(&name) {
                assert_eq!(error.raw_os_error(), Some(libc::ESTALE));
            }
        }
    });
}

#[test]
fn an_open_that_may_create_succeeds_while_others_make_its_name_a_symlink_or_a_fifo() {
    let cluster = cluster!(mounts: 4);
    fs::write(cluster.mount(0).join("target"), "").unwrap();
    let come_and_go = |root: &Path, _: &str| {
        let name = root.join("name");
        let _taken = match fastrand::bool() {
            true => symlink("target", &name),
            false => mkfifo(&name, Mode::S_IRWXU).map_err(Into::into),
        };
        let _gone = fs::remove_file(name);
    };
    beside_rivals(&cluster, come_and_go, || {
        let name = cluster.mount(0).join("name");
        for _ in 0..2000 {
            File::options().read(true).append(true).create(true).open(&name).unwrap();
        }
    });
}

#[test]
fn directories_that_are_held_and_exchanged_can_be_opened_through_a_symlink_that_is_replaced() {
    let cluster = cluster!(mounts: 4);
    let [left, right, link] = ["left", "stage/right", "link"].map(|it| cluster.mount(0).join(it));
    let _held = [&left, &right].map(|dir| fs::create_dir_all(dir).and(File::open(dir)).unwrap());
    symlink("left", &link).unwrap();
    let meddle = |root: &Path, new: &str| {
        exchange(&root.join("left"), &root.join("stage/right")).unwrap();
        symlink("left", root.join(new)).unwrap();
        fs::rename(root.join(new), root.join("link")).unwrap();
    };
    beside_rivals(&cluster, meddle, || {
        for dir in [&link, &right].repeat(1000) {
            File::open(dir).unwrap();
        }
    });
}

/// The name can change on both tries of one `stat` only if the program waits long for a processor.
#[test]
fn a_starved_program_never_finds_a_name_absent_that_is_exchanged() {
    let cluster = cluster!(mounts: 4);
    let name = cluster.mount(0).join("name");
    fs::create_dir(&name).unwrap();
    // SAFETY: it takes no arguments.
    let processor = unsafe { libc::sched_getcpu() }.to_string();
    let repeat = |condition: &str| {
        let script = format!("while {condition}; do :; done");
        let mut shell = Command::new("taskset");
        Daemon(shell.args(["-c", &processor, "bash", "-c", &script]).arg(&name).spawn().unwrap())
    };
    let schedule = |programs: &[Daemon], policy| {
        for program in programs {
            let pid = program.0.id().to_string();
            Command::new("chrt").args([policy, "-p", "0", &pid]).output().unwrap();
        }
    };
    let (_spinner, starved) = (repeat(":"), [r#"[ -e "$0" ]"#; 48].map(repeat));
    thread::sleep(Duration::from_secs(1));
    schedule(&starved, "--idle");
    beside_rivals(&cluster, replace_name, || thread::sleep(Duration::from_secs(15)));
    schedule(&starved, "--other");
    let status = |it: &Daemon| fs::read_to_string(format!("/proc/{}/status", it.0.id())).unwrap();
    assert_eq!(starved.iter().filter(|it| status(it).contains("(zombie)")).count(), 0);
}

/// The kernel tries a call once more for all the file systems on its path together.
#[test]
fn a_create_through_a_symlink_into_another_mount_succeeds_and_spares_what_was_renamed_away() {
    let cluster = cluster!(mounts: 3);
    let [home, scratch, other] = [0, 1, 2].map(|number| cluster.mount(number));
    fs::write(other.join("out"), "first").unwrap();
    symlink(scratch.join("out"), other.join("link")).unwrap();
    assert!(!home.join("absent").exists() && !scratch.join("absent").exists());
    let rewritten = fs::write(home.join("link"), "first");
    fs::rename(other.join("out"), other.join("kept")).unwrap();
    fs::write(scratch.join("out"), "second").unwrap();
    assert_eq!(fs::read_to_string(other.join("kept")).unwrap(), "first");
    assert_eq!(fs::read_to_string(other.join("out")).unwrap(), "second");
    rewritten.unwrap();
}

/// The old name's lookup has the kernel drop the inode, just as the daemon looks whether its `chmod` has landed.
#[test]
fn stats_of_both_names_return_after_another_node_has_renamed_a_file_whose_mode_was_set() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|number| cluster.mount(number));
    for number in 0..300 {
        let [old, new] = ["tmp", "done"].map(|it| format!("{number}.{it}"));
        fs::write(here.join(&old), "text").unwrap();
        chmod(&here.join(&old), 0o444);
        fs::rename(there.join(&old), there.join(&new)).unwrap();
        let (together, (tell, told)) = (Barrier::new(2), mpsc::channel());
        let look = |name| {
            together.wait();
            tell.send(here.join(name).exists())
        };
        thread::scope(|scope| {
            let _lookers = [&old, &new].map(|name| scope.spawn(move || look(name)));
            let found = [(); 2].map(|()| told.recv_timeout(Duration::from_secs(60)));
            if found.iter().any(Result::is_err) {
                cluster.kill("mount0");
            }
            assert!(found.contains(&Ok(true)) && found.contains(&Ok(false)), "{found:?}");
        });
    }
}

#[test]
fn an_open_that_may_create_is_never_stale_while_other_users_make_its_file_in_a_sticky_directory() {
    let cluster = cluster!(mounts: 4);
    chmod(&cluster.mount(0), 0o1777);
    let create = |root: &Path| {
        let flags = OFlag::O_CREAT | OFlag::O_RDONLY | OFlag::O_CLOEXEC;
        nix::fcntl::open(&root.join("lock"), flags, Mode::from_bits_truncate(0o644)).map(drop)
    };
    // The rivals own the directory, so `fs.protected_regular` has no say.
    let come_and_go = |root: &Path, _: &str| {
        let _taken = create(root);
        let _gone = fs::remove_file(root.join("lock"));
    };
    beside_rivals(&cluster, come_and_go, || {
        as_user(1000, || (0..1000).try_for_each(|_| create(&cluster.mount(0)))).unwrap();
    });
}
