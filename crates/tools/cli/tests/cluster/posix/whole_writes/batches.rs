//! Writes by `io_submit`, where the daemon must tell which of a batch a request belongs to.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use shoal_testkit::{TestCluster, cluster, known_bug, open};

use super::MIB;
use crate::posix::on_both;

fn submit<const N: usize>(writes: [(&File, &[IoSlice], i32); N]) -> [i64; N] {
    submit_at(writes.map(|(file, vector, flags)| (file, vector, 0, flags)))
}

/// Makes a `pwritev2` of each file, vector, offset and flags, in one batch. An error is its negated number.
fn submit_at<const N: usize>(writes: [(&File, &[IoSlice], i64, i32); N]) -> [i64; N] {
    const IOCB_CMD_PWRITEV: u16 = 8;
    let (mut context, mut events, count) = (0u64, [[0i64; 4]; N], N as i64);
    // SAFETY: all zeros are a valid request, and an event has four words. Both last until their context has ended.
    unsafe {
        let requests = writes.map(|(file, vector, offset, flags)| {
            let mut write = std::mem::zeroed::<libc::iocb>();
            (write.aio_lio_opcode, write.aio_fildes) = (IOCB_CMD_PWRITEV, file.as_raw_fd() as u32);
            (write.aio_buf, write.aio_nbytes) = (vector.as_ptr() as u64, vector.len() as u64);
            (write.aio_offset, write.aio_rw_flags) = (offset, flags);
            write
        });
        let (batch, for_ever) = (requests.each_ref(), std::ptr::null::<u8>());
        assert_eq!(libc::syscall(libc::SYS_io_setup, count, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, count, batch.as_ptr()), count);
        libc::syscall(libc::SYS_io_getevents, context, count, count, &raw mut events, for_ever);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
    events.sort_by_key(|[_, request, ..]| *request);
    events.map(|[_, _, result, _]| result)
}

#[test]
fn an_asynchronous_append_by_flag_overwrites_nothing() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let file = open(&here);
    fs::write(there, "a").unwrap();
    assert_eq!(submit([(&file, &[IoSlice::new(b"b")], libc::RWF_APPEND)]), [1]);
    assert_eq!(fs::read_to_string(here).unwrap(), "ab");
}

#[test]
fn no_part_of_a_long_overwrite_is_taken_for_an_append_of_the_same_batch() {
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("data");
    for (flags, pieces, piece) in [(libc::O_DSYNC, 1, 4 * MIB), (0, 1000, 512)] {
        for (log, tail) in [("log", ""), ("data", "!")] {
            let (old, new) = (vec![b'o'; pieces * piece], vec![b'n'; pieces * piece]);
            fs::write(&path, old.repeat(2)).unwrap();
            let data = File::options().write(true).custom_flags(flags).open(&path).unwrap();
            let vector = Vec::from_iter(new.chunks(piece).map(IoSlice::new));
            let (log, record) = (open(cluster.mount(0).join(log)), [IoSlice::new(b"!")]);
            let written = submit([(&data, &vector, 0), (&log, &record, libc::RWF_APPEND)]);
            assert_eq!(written, [new.len() as i64, 1]);
            assert!(fs::read(&path).unwrap() == [&new, &old, tail.as_bytes()].concat());
        }
    }
}

#[test]
fn a_write_that_declines_to_append_is_not_appended_beside_another_of_its_batch() {
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("log");
    fs::write(&path, "abc").unwrap();
    let log = File::options().append(true).open(&path).unwrap();
    let (header, record) = ([IoSlice::new(b"x")], [IoSlice::new(b"d")]);
    let written = submit([(&log, &header, libc::RWF_NOAPPEND), (&log, &record, 0)]);
    assert_eq!(fs::read_to_string(path).unwrap(), "abcd");
    assert_eq!(written, [(-libc::EOPNOTSUPP).into(), 1]);
}

/// Makes two `writes` of bytes, offset and flags to a log of "abc", to which another mount has appended "de" since
/// it was opened. Returns their results and the log.
fn beside_another_appender(
    cluster: &TestCluster,
    flags: i32,
    writes: [(&str, i64, i32); 2],
) -> ([i64; 2], String) {
    let [here, there] = on_both(cluster, "log");
    fs::write(&here, "abc").unwrap();
    let log = File::options().write(true).custom_flags(flags).open(&here).unwrap();
    File::options().append(true).open(&there).unwrap().write_all(b"de").unwrap();
    let vectors = writes.map(|it| [IoSlice::new(it.0.as_bytes())]);
    let written = submit_at([0, 1].map(|it| (&log, &vectors[it][..], writes[it].1, writes[it].2)));
    drop(log);
    (written, fs::read_to_string(there).unwrap())
}

#[test]
fn a_write_that_declines_to_append_at_an_outdated_size_is_not_appended() {
    let (cluster, refused) = (cluster!(mounts: 2), i64::from(-libc::EOPNOTSUPP));
    let beside = |patch, record| {
        let writes = [(patch, 3, libc::RWF_NOAPPEND), (record, 0, 0)];
        beside_another_appender(&cluster, libc::O_APPEND, writes)
    };
    assert_eq!(beside("XY", "f"), ([2, 1], "abcXYf".into()));
    assert_eq!(beside("X", "fg"), ([refused, 2], "abcdefg".into()));
}

#[test]
fn an_append_by_flag_is_not_refused_beside_an_overwrite_across_the_old_end_or_a_longer_append() {
    let (cluster, append) = (cluster!(mounts: 2), ("f", 0, libc::RWF_APPEND));
    let beside = |other| beside_another_appender(&cluster, 0, [append, other]);
    assert_eq!(beside(("WXYZ", 0, 0)), ([1, 4], "WXYZef".into()));
    assert_eq!(beside(("gh", 0, libc::RWF_APPEND)), ([1, 2], "abcdefgh".into()));
}

#[test]
fn an_append_by_flag_is_not_refused_beside_an_overwrite_that_begins_at_the_old_end() {
    let writes = [("f", 0, libc::RWF_APPEND), ("X", 3, 0)];
    let (written, log) = beside_another_appender(&cluster!(mounts: 2), 0, writes);
    known_bug::always("aio-append-gives-eagain", || match (written, &*log) {
        ([1, 1], "abcXef") => Ok(()),
        ([first, _], "abcXe" | "abcde") if first == -i64::from(libc::EAGAIN) => {
            Err("the append gives EAGAIN".into())
        }
        _ => panic!("{written:?} have left {log:?}"),
    });
}

/// Submits two appends by flag to a log that another mount has emptied since it was opened. Each has so many
/// buffers of such a length. Returns their results and the log.
fn append_to_an_emptied_log(
    cluster: &TestCluster,
    shapes: [(usize, usize); 2],
) -> ([i64; 2], Vec<u8>) {
    let [here, there] = on_both(cluster, "log");
    fs::write(&here, vec![b'o'; 100_000]).unwrap();
    let log = open(&here);
    fs::write(&there, "").unwrap();
    let records = shapes.map(|(buffers, len)| vec![b'n'; buffers * len]);
    let vectors =
        [0, 1].map(|it| Vec::from_iter(records[it].chunks(shapes[it].1).map(IoSlice::new)));
    let written = submit([0, 1].map(|it| (&log, &vectors[it][..], libc::RWF_APPEND)));
    drop(log);
    (written, fs::read(there).unwrap())
}

#[test]
fn appends_of_one_length_find_the_end_though_only_one_has_many_buffers() {
    let (written, log) = append_to_an_emptied_log(&cluster!(mounts: 2), [(300, 100), (1, 30_000)]);
    assert_eq!((written, log.len()), ([30_000; 2], 60_000));
}

fn has_just_the_confirmed_bytes((written, log): ([i64; 2], Vec<u8>)) -> Result<(), String> {
    assert!(written.iter().all(|&it| it > 0 || it == -i64::from(libc::EAGAIN)), "{written:?}");
    let confirmed: i64 = written.iter().filter(|it| **it > 0).sum();
    let complaint = || format!("{written:?} have left {} bytes", log.len());
    (log.len() as i64 == confirmed).then_some(()).ok_or_else(complaint)
}

#[test]
fn appends_of_two_lengths_and_many_buffers_land_at_the_end_or_are_refused() {
    let outcome = append_to_an_emptied_log(&cluster!(mounts: 2), [(300, 100), (400, 100)]);
    has_just_the_confirmed_bytes(outcome).unwrap();
}

#[test]
fn appends_of_two_lengths_and_megabytes_land_at_the_end_or_are_refused() {
    let outcome = append_to_an_emptied_log(&cluster!(mounts: 2), [(1, 2 * MIB), (1, 3 * MIB)]);
    has_just_the_confirmed_bytes(outcome).unwrap();
}

#[test]
fn an_append_by_flag_is_refused_beside_a_write_of_its_length_at_the_old_end_of_an_emptied_log() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    fs::write(&here, "abc").unwrap();
    let log = open(&here);
    fs::write(&there, "").unwrap();
    let [record, other] = ["r", "o"].map(|it| [IoSlice::new(it.as_bytes())]);
    let [appended, _] = submit_at([(&log, &record, 0, libc::RWF_APPEND), (&log, &other, 3, 0)]);
    assert_eq!(appended, i64::from(-libc::EAGAIN));
    assert!(!fs::read(here).unwrap().contains(&b'r'));
}
