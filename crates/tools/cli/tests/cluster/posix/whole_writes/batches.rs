//! Writes by `io_submit`, where the daemon must tell which of a batch a request belongs to.

use std::fs::{self, File};
use std::io::IoSlice;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use shoal_testkit::{cluster, open};

use super::MIB;
use crate::posix::on_both;

/// Makes a `pwritev2` at offset 0 of each file, vector and flags, in one batch. An error is its negated number.
fn submit<const N: usize>(writes: [(&File, &[IoSlice], i32); N]) -> [i64; N] {
    const IOCB_CMD_PWRITEV: u16 = 8;
    let (mut context, mut events, count) = (0u64, [[0i64; 4]; N], N as i64);
    // SAFETY: all zeros are a valid request, and an event has four words. Both last until their context has ended.
    unsafe {
        let requests = writes.map(|(file, vector, flags)| {
            let mut write = std::mem::zeroed::<libc::iocb>();
            (write.aio_lio_opcode, write.aio_fildes) = (IOCB_CMD_PWRITEV, file.as_raw_fd() as u32);
            (write.aio_buf, write.aio_nbytes) = (vector.as_ptr() as u64, vector.len() as u64);
            write.aio_rw_flags = flags;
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
