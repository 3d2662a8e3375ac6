//! File data through real mounts and real object servers.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shoal_bench::pattern;
use shoal_proto::timeouts::SESSION_LEASE;
use shoal_testkit::{cluster, eventually, run};

const MIB: u64 = 1 << 20;
const OLD: u64 = 1;
const NEW: u64 = 2;
/// The timer commits no write that is younger.
const SOONEST_COMMIT: Duration = Duration::from_millis(29_500);

fn write(path: &Path, seed: u64, size: u64) {
    let mut file = File::create(path).unwrap();
    pattern::chunks(seed, 0..size).for_each(|(_, chunk)| file.write_all(&chunk).unwrap());
    file.sync_all().unwrap();
}

/// Whether every byte of the file is that of `seed`, on the servers and not in the mount's cache.
fn holds(path: &Path, seed: u64, size: u64) -> bool {
    let mut file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path).unwrap();
    let mut read = vec![0; MIB as usize];
    file.metadata().unwrap().len() == size
        && pattern::chunks(seed, 0..size).all(|(_, chunk)| {
            file.read_exact(&mut read[..chunk.len()]).unwrap();
            read[..chunk.len()] == chunk
        })
}

/// Whether the file has `NEW` bytes up to some place, and `OLD` ones from there on.
fn holds_a_beginning(path: &Path, size: u64) -> bool {
    let (found, mut is_new) = (fs::read(path).unwrap(), true);
    found.len() as u64 == size
        && pattern::chunks(NEW, 0..size).zip(pattern::chunks(OLD, 0..size)).all(|(new, old)| {
            let found = &found[new.0 as usize..][..new.1.len()];
            let same = found.iter().zip(&new.1).take_while(|it| is_new && it.0 == it.1).count();
            is_new = same == found.len();
            found[same..] == old.1[same..]
        })
}

fn shoal(arguments: &str, path: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shoal"));
    command.args(arguments.split(' ')).arg(path);
    command
}

fn stripe(path: &Path) -> Value {
    serde_json::from_str(&run(&mut shoal("getstripe -v --json", path))).unwrap()
}

/// A process that overwrites a file with what it is fed, and closes it only when told to.
struct Writer(Child);

impl Writer {
    /// Returns when all but the last of these bytes, which a pipe holds, have been written.
    fn feed(path: &Path, seed: u64, size: u64) -> Self {
        let mut dd = Command::new("dd");
        dd.args(["conv=notrunc", "bs=1M", "status=none"]).arg(format!("of={}", path.display()));
        let mut child = dd.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let input = child.stdin.as_mut().unwrap();
        pattern::chunks(seed, 0..size).for_each(|(_, chunk)| input.write_all(&chunk).unwrap());
        Self(child)
    }

    fn begin_to_close(&mut self) {
        self.0.stdin = None;
    }

    /// Whether all its writes, and its close, succeeded.
    fn close(mut self) -> bool {
        self.0.wait().unwrap().success()
    }
}

#[test]
fn a_gibibyte_spreads_over_all_servers_and_reads_back_even_without_two() {
    let cluster = cluster!(object: 12, mounts: 2);
    write(&cluster.mount(0).join("big"), OLD, 1024 * MIB);
    let path = cluster.mount(1).join("big");
    assert!(holds(&path, OLD, 1024 * MIB));

    let stripe = stripe(&path);
    let servers = stripe["servers"].as_object().unwrap();
    assert_eq!(servers.len(), 12);
    assert!(servers.values().all(|bytes| bytes.as_u64().unwrap() < 256 * MIB), "{stripe}");

    cluster.kill("object3");
    cluster.pause("object7");
    assert!(holds(&path, OLD, 1024 * MIB));
}

#[test]
fn a_mount_fetches_a_file_once_for_all_its_readers_but_those_with_o_direct() {
    let cluster = cluster!(object: 6, mounts: 2);
    write(&cluster.mount(0).join("input"), OLD, 4 * MIB);
    let path = cluster.mount(1).join("input");
    let read = || assert!(fs::read(&path).unwrap() == pattern::bytes(OLD, 0..4 * MIB));
    read();
    let signal_all = |signal: &dyn Fn(&str)| (0..6).for_each(|nth| signal(&format!("object{nth}")));
    signal_all(&|server| cluster.pause(server));
    read();
    thread::scope(|scope| {
        let direct = scope.spawn(|| holds(&path, OLD, 4 * MIB));
        thread::sleep(Duration::from_secs(1));
        let has_waited = !direct.is_finished();
        signal_all(&|server| cluster.resume(server));
        assert!(direct.join().unwrap() && has_waited);
    });
}

#[test]
fn a_writer_goes_around_servers_that_die_or_pause_under_it() {
    let cluster = cluster!(object: 6, mounts: 2);
    let writer = Writer::feed(&cluster.mount(0).join("early"), OLD, 64 * MIB);
    cluster.pause("object1");
    cluster.kill("object4");
    assert!(writer.close());
    write(&cluster.mount(0).join("late"), NEW, 64 * MIB);

    assert!(holds(&cluster.mount(1).join("early"), OLD, 64 * MIB));
    assert!(holds(&cluster.mount(1).join("late"), NEW, 64 * MIB));
}

#[test]
fn an_overwrite_whose_client_is_killed_is_there_wholly_or_not_at_all() {
    let cluster = cluster!(object: 6, mounts: 5);
    let path = |mount| cluster.mount(mount).join("state");
    write(&path(0), OLD, 256 * MIB);
    // No byte is written before this: each writer waits for the eviction of the last.
    let mut free_at = Instant::now();
    for (mount, written) in [(1, MIB), (2, 100 * MIB), (3, 256 * MIB), (4, 256 * MIB)] {
        let mut writer = Writer::feed(&path(mount), NEW, written);
        let (fed_at, is_closing) = (Instant::now(), mount == 4);
        if is_closing {
            writer.begin_to_close();
        }
        cluster.kill(&format!("mount{mount}"));
        let is_late = free_at.elapsed() >= SOONEST_COMMIT;
        free_at = fed_at + SESSION_LEASE;
        let is_saved = writer.close();
        assert!(is_closing || !is_saved);
        if is_late && !is_saved {
            // This waits until no commit can land any more.
            File::options().write(true).open(path(0)).unwrap().set_len(256 * MIB).unwrap();
            assert!(holds_a_beginning(&path(0), 256 * MIB), "after {written} slow bytes");
            write(&path(0), OLD, 256 * MIB);
            free_at = Instant::now();
            continue;
        }
        // A commit that was already on its way may still land, and then in one piece.
        let is_whole = !is_saved && holds(&path(0), OLD, 256 * MIB)
            || is_closing && holds(&path(0), NEW, 256 * MIB);
        assert!(is_whole, "after {written} bytes through mount {mount}");
    }
}

#[test]
fn an_overwrite_whose_client_is_paused_until_evicted_is_dropped_whole() {
    let cluster = cluster!(object: 6, mounts: 2);
    let [ours, theirs] = [0, 1].map(|mount| cluster.mount(mount));
    write(&ours.join("state"), OLD, 256 * MIB);
    // Only eviction frees this lock, so getting it tells when that has happened.
    let mut locker = Command::new("flock");
    locker.arg(theirs.join("lock")).args(["sh", "-c", "echo; cat"]);
    let mut locker = locker.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    locker.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    let began = Instant::now();
    let writer = Writer::feed(&theirs.join("state"), NEW, 256 * MIB);
    cluster.pause("mount1");
    let is_late = began.elapsed() >= SOONEST_COMMIT;
    let is_as_committed = |mount: &Path| match is_late {
        true => holds_a_beginning(&mount.join("state"), 256 * MIB),
        false => holds(&mount.join("state"), OLD, 256 * MIB),
    };
    // The timer's commit may be on its way, and land in the midst of the read.
    assert!(is_late || is_as_committed(&ours));
    run(Command::new("flock").args(["--timeout", "120"]).arg(ours.join("lock")).arg("true"));
    cluster.resume("mount1");

    assert!(!writer.close() || is_late && holds(&ours.join("state"), NEW, 256 * MIB));
    assert!(is_as_committed(&ours));
    assert!(is_as_committed(&theirs));
    // Its lost lock fences root.
    locker.wait().unwrap();
    write(&theirs.join("state"), NEW, 16 * MIB);
    assert!(holds(&ours.join("state"), NEW, 16 * MIB));
}

#[test]
fn mounts_that_interleave_unaligned_records_overwrite_nothing_of_each_other() {
    const RECORD: u64 = 47_008;
    let cluster = cluster!(mounts: 4);
    thread::scope(|scope| {
        for rank in 0..12 {
            let path = cluster.mount(rank as usize % 3).join("shared");
            scope.spawn(move || {
                let file =
                    File::options().create(true).truncate(false).write(true).open(path).unwrap();
                for offset in (rank..1200).step_by(12).map(|record| record * RECORD) {
                    file.write_all_at(&pattern::bytes(NEW, offset..offset + RECORD), offset)
                        .unwrap();
                }
                file.sync_all().unwrap();
            });
        }
    });
    assert!(holds(&cluster.mount(3).join("shared"), NEW, 1200 * RECORD));
}

#[test]
fn a_reader_sees_what_a_live_writer_has_not_flushed() {
    let cluster = cluster!(mounts: 2);
    let mut writer = Writer::feed(&cluster.mount(0).join("log"), NEW, 0);
    for expected in ["a", "aa", "aaa"] {
        writer.0.stdin.as_mut().unwrap().write_all(b"a").unwrap();
        // Well before the 30 s after which the writer would commit unasked.
        eventually("the reader sees the write", Duration::from_secs(15), || {
            fs::read_to_string(cluster.mount(1).join("log")).is_ok_and(|log| log == expected)
        });
    }
    assert!(writer.close());
}

#[test]
fn a_much_overwritten_file_is_compacted_and_stays_exact() {
    let cluster = cluster!(mounts: 2);
    let path = |mount| cluster.mount(mount).join("database");
    write(&path(0), OLD, 8 * MIB);
    let mut expected = pattern::bytes(OLD, 0..8 * MIB).to_vec();
    let files = [0, 1].map(|mount| File::options().write(true).open(path(mount)).unwrap());
    for round in 0..100 {
        let file = &files[round as usize % 2];
        for offset in (0..60).map(|index| pattern::word(round, index) % (8 * MIB - 300)) {
            let bytes = pattern::bytes(round + NEW, offset..offset + 300);
            file.write_all_at(&bytes, offset).unwrap();
            expected[offset as usize..][..300].copy_from_slice(&bytes);
        }
        file.sync_all().unwrap();
    }
    assert!(stripe(&path(0))["extents"].as_u64().unwrap() <= 1024);
    assert!(fs::read(path(0)).unwrap() == expected);
}

#[test]
fn what_is_left_of_mostly_overwritten_objects_moves_out_of_them() {
    let cluster = cluster!(mounts: 2);
    let path = |mount| cluster.mount(mount).join("state");
    write(&path(0), OLD, 64 * MIB);
    let stored = || -> u64 {
        stripe(&path(1))["servers"].as_object().unwrap().values().filter_map(Value::as_u64).sum()
    };
    let at_first = stored();

    let file = File::options().write(true).open(path(1)).unwrap();
    for offset in (0..64).map(|index| index * MIB) {
        file.write_all_at(&pattern::bytes(OLD, offset..offset + MIB * 9 / 10), offset).unwrap();
    }
    file.sync_all().unwrap();
    assert!(stored() < at_first * 3 / 2, "the old objects are still referred to");
    assert!(holds(&path(0), OLD, 64 * MIB));
}

#[test]
fn a_layout_is_inherited_and_honoured() {
    let cluster = cluster!(object: 8, mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("run"));
    fs::create_dir(&here).unwrap();
    run(&mut shoal("setstripe -c 2 -S 256k", &here));
    fs::create_dir(there.join("day")).unwrap();
    write(&there.join("day/out"), NEW, 4 * MIB);

    let shown = stripe(&here.join("day/out"));
    assert_eq!([&shown["stripe_count"], &shown["stripe_size"]], [&json!(2), &json!(256 << 10)]);
    // A commit in mid-write leaves an odd end, in a narrower code or inline.
    let codes = shown["codes"].as_object().unwrap().keys();
    assert_eq!(codes.filter(|code| *code != "inline").max().unwrap(), "2+2");

    run(&mut shoal("setstripe -c -1", &here.join("new")));
    assert_eq!(run(&mut shoal("getstripe -c", &there.join("new"))), "-1\n");
    run(&mut shoal("setstripe -d", &here));
    assert_eq!(run(&mut shoal("getstripe -S", &there)), "0\n");
    for nonsense in ["-S 5Q", "-c -2"] {
        assert!(!shoal(&format!("setstripe {nonsense}"), &here).output().unwrap().status.success());
    }
    for (lustres, size) in [("-c 8 -S 16M", "4194304\n"), ("-E 4M -c 1 -E -1 -c -1 -i 3", "0\n")] {
        let said = shoal(&format!("setstripe {lustres}"), &here).output().unwrap();
        assert!(said.status.success() && said.stderr.starts_with(b"shoal: note:"), "{said:?}");
        assert_eq!(run(&mut shoal("getstripe -S", &there)), size);
    }
    assert!(!shoal("getstripe", &cluster.config()).output().unwrap().status.success());
}

#[test]
fn every_rank_of_a_restart_and_of_a_launch_checks_its_bytes_and_a_client_fetches_them_once() {
    let cluster = cluster!();
    for load in ["restart", "launch"] {
        let report = cluster.json(&format!("bench {load} --clients 3 --ranks 18 --bytes 1MiB"));
        assert!(report["verified"] == 18 && report["errors"] == 0, "{report}");
        // Six ranks that each fetched the launch's file would make it six times.
        assert!(report["traffic"]["times_fetched"].as_f64().unwrap() < 3.0, "{report}");
    }
}

#[test]
fn the_bandwidth_benchmark_checks_what_an_earlier_run_wrote() {
    let cluster = cluster!();
    let bench = "bench bandwidth --clients 2 --ranks 4";
    let written = cluster.json(&format!("{bench} --bytes 9MiB --write-only"));
    let read = format!("{bench} --read {}", written["directory"].as_str().unwrap());
    assert_eq!(cluster.json(&format!("{read} --bytes 9MiB"))["errors"], 0);
    assert!(!cluster.shoal(&format!("{read} --bytes 8MiB")).output().unwrap().status.success());
}
