//! Known issues that take no fault and no race to show.

use std::fs::{self, File};
use std::io::{Seek, Write};

use shoal_testkit::{cluster, known_bug};

use super::on_both;

#[test]
fn the_offset_after_an_append_is_the_files_end() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let mut log = File::options().append(true).create(true).open(here).unwrap();
    fs::write(&there, "first").unwrap();
    log.write_all(b"second").unwrap();
    let offset = log.stream_position().unwrap();
    assert_eq!(fs::read_to_string(there).unwrap(), "firstsecond");
    known_bug::always("append-offset", || {
        (offset == 11).then_some(()).ok_or(format!("the offset is {offset} of 11"))
    });
}
