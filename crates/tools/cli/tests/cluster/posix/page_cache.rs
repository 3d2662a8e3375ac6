//! Nothing that the kernel keeps of an open file, a page or its size, gives an old answer.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use memmap2::MmapMut;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use shoal_testkit::{TestCluster, cluster, eventually, open, run, signal};

use super::readers::Reader;
use super::{PAGE, can_map_shared, errno, on_both, with_own_descriptors};

pub fn number_at(file: &File, offset: u64) -> u64 {
    let mut found = [0; 8];
    file.read_exact_at(&mut found, offset).unwrap();
    u64::from_le_bytes(found)
}

pub fn punch(file: &File, offset: i64, len: i64) -> nix::Result<()> {
    let mode = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
    fallocate(file, mode, offset, len)
}

/// Does `work` while another thread repeats `chore`.
pub fn beside(mut chore: impl FnMut() + Send, work: impl FnOnce() + Send) {
    let is_done = AtomicBool::new(false);
    thread::scope(|threads| {
        threads.spawn(|| {
            while !is_done.load(SeqCst) {
                chore();
            }
        });
        let worked = threads.spawn(work).join();
        is_done.store(true, SeqCst);
        worked.unwrap();
    });
}

#[test]
fn a_seek_finds_the_end_that_another_mount_has_made_while_the_name_is_looked_up() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, mut seeker) = (open(&there), open(&here));
    let look_up = || drop(File::options().read(true).custom_flags(libc::O_PATH).open(&here));
    beside(look_up, || {
        for round in 1..=300 {
            let end = match round % 10 {
                0 => writer.set_len(round).and(Ok(round)),
                _ => writer.write_all_at(b"!", 100 * round).and(Ok(100 * round + 1)),
            };
            assert_eq!(seeker.seek(SeekFrom::End(0)).unwrap(), end.unwrap());
        }
    });
}

/// Linux 7.3 caps a `stat` at the size that it holds, during any call that makes the file longer.
#[test]
fn a_stat_finds_the_end_that_another_mount_has_made_while_a_neighbour_extends_the_file() {
    const STEP: u64 = 1000;
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, mut looker, neighbour) = (open(&there), open(&here), open(&here));
    for round in 0..300 {
        let written = round * STEP + 1;
        writer.write_all_at(b"!", written - 1).unwrap();
        let size = thread::scope(|threads| {
            threads.spawn(|| neighbour.set_len((round + 1) * STEP).unwrap());
            thread::sleep(Duration::from_micros(2 * round));
            match round % 3 {
                0 => looker.metadata().unwrap().len(),
                1 => here.metadata().unwrap().len(),
                _ => looker.seek(SeekFrom::End(0)).unwrap(),
            }
        });
        assert!([written, (round + 1) * STEP].contains(&size), "round {round} found {size} bytes");
    }
}

#[test]
fn a_stat_finds_that_end_also_if_no_living_thread_has_opened_the_file() {
    const STEP: u64 = 1000;
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let writer = open(&there);
    let (ask, asked) = mpsc::channel();
    let (tell, told) = mpsc::channel();
    let neighbour = |path: &Path| {
        let file = thread::scope(|threads| threads.spawn(|| open(path)).join().unwrap());
        asked.into_iter().for_each(|len| tell.send(file.set_len(len)).unwrap());
    };
    thread::scope(|threads| {
        threads.spawn(|| with_own_descriptors(|| neighbour(&here)));
        // The neighbour ends when this is dropped.
        let ask = ask;
        for round in 0..300 {
            let (written, longer) = (round * STEP + 1, (round + 1) * STEP);
            writer.write_all_at(b"!", written - 1).and_then(|()| writer.sync_all()).unwrap();
            ask.send(longer).unwrap();
            thread::sleep(Duration::from_micros(2 * round));
            let size = here.metadata().unwrap().len();
            told.recv().unwrap().unwrap();
            assert!([written, longer].contains(&size), "round {round} found {size} bytes");
        }
    });
}

/// On some kernels that waits for the thread's `execve`, which may be closing a file of this mount.
#[test]
fn to_put_a_size_right_the_daemon_asks_no_thread_for_its_call_but_the_caller() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, _kept, trace) = (open(&there), open(&here), cluster.scratch("trace"));
    let mut strace = Command::new("strace");
    strace.args(["-qq", "-f", "-y", "-e", "trace=openat", "-o"]).arg(&trace);
    let mut strace = strace.arg("-p").arg(daemon(&cluster).to_string()).spawn().unwrap();
    let calls_read = || {
        let lines = fs::read_to_string(&trace).unwrap_or_default();
        Vec::from_iter(lines.lines().filter(|it| it.contains("syscall\"")).map(String::from))
    };
    let mut end = 0;
    eventually("a search is traced", Duration::from_secs(60), || {
        let is_traced = !calls_read().is_empty();
        end += 1;
        writer.write_all_at(b"!", end).unwrap();
        run(Command::new("stat").arg(&here));
        is_traced
    });
    signal(&strace, Signal::SIGINT);
    strace.wait().unwrap();
    let opener = format!("/proc/{}/", nix::unistd::gettid());
    assert_eq!(calls_read().into_iter().find(|it| it.contains(&opener)), None);
}

/// Each of the neighbour's writes has the kernel discard the attributes that it is waiting for.
#[test]
fn a_read_finds_another_mounts_bytes_and_end_while_a_neighbour_writes() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader, neighbour) = (open(&there), open(&here), open(&here));
    let write = || neighbour.write_all_at(b"!", 0).unwrap();
    beside(write, || {
        for round in 1..=200_u64 {
            // A new size has the kernel drop its pages, so in every other round the size stays.
            let offsets = [8, 5000 * round.div_ceil(2)];
            for offset in offsets {
                writer.write_all_at(&round.to_le_bytes(), offset).unwrap();
            }
            assert_eq!(offsets.map(|offset| number_at(&reader, offset)), [round; 2]);
        }
    });
}

#[test]
fn a_mapping_and_a_reader_show_their_own_mounts_writes_through_any_descriptor() {
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("file");
    fs::write(&path, [0; 8]).unwrap();
    let reader = Reader::open(&path);
    let writers = [open(&path), File::options().write(true).open(&path).unwrap()];
    for (count, writer) in (1..100_u64).zip(writers.iter().cycle()) {
        writer.write_all_at(&count.to_le_bytes(), 0).unwrap();
        assert_eq!(reader.number(), count);
    }
}

#[test]
fn a_shared_mapping_is_refused_just_where_it_would_take_writes_through_the_page_cache() {
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("page"));
    file.set_len(1).unwrap();
    // SAFETY: it is not touched.
    match unsafe { MmapMut::map_mut(&file) } {
        Ok(_) => assert!(can_map_shared()),
        refused => assert!(errno(refused) == libc::ENODEV && !can_map_shared()),
    }
}

/// The kernel takes no size from us during a truncation, which in turn waits for pages that are being read.
#[test]
fn a_fetch_of_a_page_that_another_mount_has_cut_holds_up_no_truncation_or_write() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [1; 3000]).unwrap();
    let (reader, writer, cutter) = (Reader::open(&here), open(&here), open(&there));
    let cut = || cutter.set_len(100).unwrap();
    beside(cut, || {
        beside(
            || _ = (reader.mapped_number(), number_at(&reader.file, 0)),
            || {
                for round in 0..300 {
                    writer.set_len(2000 + round % 2 * 1000).unwrap();
                    writer.write_all_at(b"!", PAGE as u64 - 1).unwrap();
                }
            },
        );
    });
}

#[test]
fn a_store_through_a_mapping_undoes_no_hole_in_other_bytes_of_its_page() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("page"));
    file.set_len(4096).unwrap();
    // SAFETY: the file keeps its size, and its first byte is changed only through the mapping.
    let mut page = unsafe { MmapMut::map_mut(&file) }.unwrap();
    let store = || {
        page[0] = page[0].wrapping_add(1);
        // This has the page written back.
        number_at(&file, 0);
    };
    beside(store, || {
        for count in 1..2000_u64 {
            file.write_all_at(&count.to_le_bytes(), 8).unwrap();
            punch(&file, 8, 8).unwrap();
            assert_eq!(number_at(&file, 8), 0);
        }
    });
}

/// Each punch has a thread of the daemon wait in the kernel until the daemon has written a page back.
#[test]
fn a_daemon_that_is_killed_while_it_drops_pages_leaves_no_call_hanging() {
    // Not by `shoal local`, which would abort the connection whether or not the watchdog does.
    kill_while_dropping_pages(|cluster| kill(daemon(cluster), Signal::SIGKILL).unwrap());
}

#[test]
fn a_daemon_that_is_killed_with_its_watchdog_can_be_started_again() {
    kill_while_dropping_pages(|cluster| {
        let daemon = daemon(cluster);
        let mut processes = procfs::process::all_processes().unwrap().flatten();
        let watchdog = processes.find(|it| it.stat().is_ok_and(|it| it.ppid == daemon.as_raw()));
        for process in [Pid::from_raw(watchdog.unwrap().pid), daemon] {
            kill(process, Signal::SIGKILL).unwrap();
        }
        cluster.local().start("mount0").unwrap();
    });
}

fn daemon(cluster: &TestCluster) -> Pid {
    Pid::from_raw(cluster.local().pid(cluster.node("mount0")).unwrap() as i32)
}

fn kill_while_dropping_pages(strike: impl Fn(&TestCluster)) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let program = cluster.scratch("punch_and_store");
    let source = super::fixture("punch_and_store.c");
    run(Command::new("cc").arg(source).arg("-pthread").arg("-o").arg(&program));
    for round in 0..10 {
        let path = cluster.mount(0).join(round.to_string());
        let mut program = Command::new(&program).arg(&path).spawn().unwrap();
        eventually("it stores", Duration::from_secs(60), || {
            fs::read(&path).is_ok_and(|bytes| bytes.first() > Some(&0))
        });
        strike(&cluster);
        eventually("it ends", Duration::from_secs(60), || program.try_wait().unwrap().is_some());
        cluster.up();
    }
}
