//! Known issues that take no fault and no race to show.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::process::{Command, Stdio};

use shoal_testkit::{chmod, cluster, known_bug, open};

use super::mappings::map;
use super::{on_both, with_own_descriptors};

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

#[test]
fn a_store_is_kept_though_another_node_has_started_the_file_since_it_was_opened() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    with_own_descriptors(|| {
        fs::write(&there, [fs::read("/bin/cat").unwrap(), vec![0]].concat()).unwrap();
        chmod(&there, 0o755);
        let file = open(&here);
        known_bug::always("start-discards-a-mappers-stores", || {
            // That is what ext4 does.
            let Ok(mut job) = Command::new(&there).stdin(Stdio::piped()).spawn() else {
                return Ok(());
            };
            let mut mapping = map(&file);
            *mapping.last_mut().unwrap() = 7;
            let synced = mapping.flush().map_err(|error| format!("msync gives {error}"));
            job.wait().unwrap();
            synced
        });
    });
}
