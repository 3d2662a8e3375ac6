//! An open to read and write waits only briefly for a silent writer, also where its node has mapped the file.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::thread;

use shoal_proto::timeouts::WRITER_DEADLINE;
use shoal_testkit::{cluster, known_bug, open};

use super::page_cache::beside;
use super::readers::Reader;
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

/// The reader has loaded from its mapping once, and does `chore` again and again during the open.
fn open_beside_a_paused_writer(bug: &str, chore: impl Fn(&Reader) + Sync) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let round = |round: u32| {
        let [here, there] = on_both(&cluster, &round.to_string());
        fs::write(&there, [0; PAGE]).unwrap();
        let (reader, writer, (tell, told)) = (Reader::open(&here), open(&there), mpsc::channel());
        assert_eq!(reader.mapped_number(), 0);
        writer.write_all_at(&[1], 0).unwrap();
        cluster.pause("mount1");
        let opened = thread::scope(|threads| {
            threads.spawn(|| beside(|| chore(&reader), || tell.send(open(&here)).unwrap()));
            let opened = told.recv_timeout(4 * WRITER_DEADLINE);
            cluster.resume("mount1");
            opened
        });
        opened.map(drop).map_err(|_| "the open outlasts the pause".to_owned())
    };
    // A writer may have committed by itself before it is paused.
    with_own_descriptors(|| known_bug::always(bug, || (0..5).try_for_each(round)));
}

#[test]
fn an_open_to_write_passes_a_paused_writer_over_beside_an_idle_readers_mapping() {
    open_beside_a_paused_writer("open-waits-beside-a-readers-mapping", |_| thread::yield_now());
}

#[test]
fn an_open_to_write_passes_a_paused_writer_over_beside_a_readers_page_fault() {
    open_beside_a_paused_writer("open-waits-behind-a-fault", |reader| _ = reader.mapped_number());
}
