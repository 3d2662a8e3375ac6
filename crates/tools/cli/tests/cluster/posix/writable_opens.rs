//! An open to read and write on a node that has mapped the file waits for a silent writer until its eviction.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use shoal_proto::timeouts::{EVICTION_TIMEOUT, WRITER_DEADLINE};
use shoal_testkit::{cluster, open};

use super::page_cache::{beside, number_at};
use super::readers::Reader;
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

/// The reader has loaded from its mapping once, and does `chore` again and again during the open.
fn open_beside_a_paused_writer(chore: impl Fn(&Reader) + Sync) {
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
        let paused = Instant::now();
        let (opened, took) = thread::scope(|threads| {
            threads.spawn(|| beside(|| chore(&reader), || tell.send(open(&here)).unwrap()));
            let opened = told.recv_timeout(EVICTION_TIMEOUT + 4 * WRITER_DEADLINE);
            let took = paused.elapsed();
            cluster.resume("mount1");
            (opened.expect("the open outlasts the eviction"), took)
        });
        let (number, is_saved) = (number_at(&opened, 0), writer.sync_all().is_ok());
        assert!(number == 1 || !is_saved, "a write is lost, and its writer is not told");
        took > EVICTION_TIMEOUT / 2
    };
    // A writer may have committed by itself before it is paused.
    with_own_descriptors(|| assert!((0..5).any(round), "no open has waited for the writer"));
}

#[test]
fn an_open_to_write_beside_an_idle_readers_mapping_ends_at_a_paused_writers_eviction() {
    open_beside_a_paused_writer(|_| thread::yield_now());
}

#[test]
fn an_open_to_write_beside_a_readers_page_fault_ends_at_a_paused_writers_eviction() {
    open_beside_a_paused_writer(|reader| _ = reader.mapped_number());
}
