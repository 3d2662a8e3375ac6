mod damage;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, select_biased};
use parking_lot::Mutex;
use shoal_datadir::mark::{Birth, MemoryMark, Verdict};
use shoal_proto::data::{Member, Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::map::Role;
use shoal_proto::{FileId, SessionId};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::disk::{DiskFault, Folder, MemoryDisk};

const MIB: u32 = 1 << 20;

fn sample(serial: u64, len: u32) -> (Part, Fragment) {
    let id = ObjectId { file: FileId(7), session: SessionId(3), serial };
    let object = Object {
        id,
        len,
        placement: Placement { group: PlacementGroupId(0), positions: 1, needed: 1 },
        members: 0,
    };
    let words =
        (0..u64::from(len).div_ceil(8)).map(|at| xxh3_64(&(at << 20 | serial).to_le_bytes()));
    let bytes = Bytes::from_iter(words.flat_map(u64::to_le_bytes).take(len as usize));
    (Part { object, index: 0 }, shoal_erasure::encode(&object, &bytes, &[]).remove(0))
}

/// One run of a server, from its start to its crash.
async fn run<T>(disk: &(impl Disk + Clone), story: impl AsyncFnOnce(&Store) -> T) -> T {
    run_on(Arc::new(disk.clone()), story).await
}

async fn run_on<T>(disk: Arc<dyn Disk>, story: impl AsyncFnOnce(&Store) -> T) -> T {
    let (store, writer) = Store::open(disk, None).await.unwrap();
    select_biased! {
        () = writer.run(&store, || 0x5a17).fuse() => unreachable!(),
        end = story(&store).fuse() => end,
    }
}

async fn put(store: &Store, serial: u64, len: u32) -> Result<(), Refusal> {
    let (part, fragment) = sample(serial, len);
    store.put(part, fragment).await
}

async fn put_all(store: &Store, serials: Range<u64>, len: u32) {
    let puts = join_all(serials.map(|serial| put(store, serial, len))).await;
    assert!(puts.iter().all(Result::is_ok));
}

/// Reads a fragment, which must not be wrong.
async fn check(store: &Store, serial: u64, len: u32) -> Result<(), Refusal> {
    let (part, fragment) = sample(serial, len);
    assert!(store.get(part, 0..part.object.blocks()).await? == fragment);
    Ok(())
}

async fn delete(store: &Store, serials: impl Iterator<Item = u64>) {
    let keys = serials.map(|serial| sample(serial, 1).0.into()).collect();
    store.delete(keys, || Ok(())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_puts_share_a_sync_and_large_ones_are_written_once() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        put_all(store, 0..500, 3000).await;
        assert_eq!((disk.syncs(), disk.used_bytes()), (1, 500 * 4096));
        put_all(store, 500..532, MIB).await;
        assert_eq!(disk.syncs(), 1 + 8);
        assert_eq!(disk.used_bytes(), 500 * 4096 + 32 * u64::from(MIB + 4096));
    })
    .await;
}

fn spinning_disk() -> MemoryDisk {
    let disk = MemoryDisk::new(1 << 30);
    disk.set_medium(Medium::Spinning);
    disk
}

#[tokio::test(start_paused = true)]
async fn a_spinning_disk_syncs_seldom_and_reads_ahead_only_where_many_fragments_are_wanted() {
    let disk = spinning_disk();
    run(&disk, async |store| {
        put_all(store, 0..64, MIB).await;
        assert_eq!(disk.syncs(), 2);
        let mib_read_after = async |serials: &[u64]| {
            for &serial in serials {
                check(store, serial, MIB).await.unwrap();
            }
            disk.read_bytes() >> 20
        };
        assert_eq!(mib_read_after(&[0, 10, 20, 40, 50, 60]).await, 6);
        assert_eq!(mib_read_after(&[30, 1, 2, 3, 4, 5]).await, 12 + 32);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_lost_at_the_start_of_a_long_batch_is_noticed() {
    let disk = spinning_disk();
    run(&disk, async |store| {
        let mut puts = std::pin::pin!(put_all(store, 0..32, MIB));
        while disk.used_bytes() == 0 {
            timeout(Duration::from_millis(1), &mut puts).await.unwrap_err();
        }
    })
    .await;
    let mut pages = 0..;
    disk.lose_power(|| pages.next() != Some(5));
    run(&disk, async |store| {
        assert_eq!(
            [check(store, 0, MIB).await, check(store, 1, MIB).await],
            [Err(Refusal::Missing), Ok(())]
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn power_lost_at_any_moment_keeps_what_was_acknowledged_and_claims_nothing_torn() {
    let mut unacknowledged_survivors = 0;
    for (moment, odds) in (0..24).flat_map(|moment| [(moment, 1), (moment, 100), (moment, 2000)]) {
        let (disk, acknowledged) = (MemoryDisk::new(1 << 30), Mutex::new(Vec::new()));
        run(&disk, async |store| {
            let writers = (0..3).map(async |writer| {
                for serial in (writer..30).step_by(3) {
                    put(store, serial, 50_000).await.unwrap();
                    acknowledged.lock().push(serial);
                }
            });
            _ = timeout(Duration::from_millis(moment), join_all(writers)).await;
        })
        .await;
        let mut page = moment << 32;
        disk.lose_power(|| {
            page += 1;
            !xxh3_64(&page.to_le_bytes()).is_multiple_of(odds)
        });
        run(&disk, async |store| {
            for serial in 0..30 {
                let was_acknowledged = acknowledged.lock().contains(&serial);
                match check(store, serial, 50_000).await {
                    Ok(()) => unacknowledged_survivors += u32::from(!was_acknowledged),
                    Err(refusal) => assert!(refusal == Refusal::Missing && !was_acknowledged),
                }
            }
        })
        .await;
    }
    assert!(unacknowledged_survivors > 0, "power was never lost between a write and its sync");
}

#[tokio::test(start_paused = true)]
async fn batches_are_in_flight_together_and_power_lost_among_them_tears_no_fragment() {
    let fragments: Vec<_> = (0..48).map(|serial| sample(serial, MIB)).collect();
    let (mut most_at_once, mut unacknowledged_survivors) = (0, 0);
    for (moment, odds) in (1..8).flat_map(|moment| [(moment, 1), (moment, 1000)]) {
        let (disk, acknowledged) = (MemoryDisk::new(1 << 30), Mutex::new(Vec::new()));
        run(&disk, async |store| {
            let puts = fragments.iter().map(async |(part, fragment)| {
                store.put(*part, fragment.clone()).await.unwrap();
                acknowledged.lock().push(*part);
            });
            _ = timeout(Duration::from_millis(moment), join_all(puts)).await;
        })
        .await;
        let acknowledged = acknowledged.into_inner();
        most_at_once =
            most_at_once.max(disk.used_bytes() as usize / (1 << 20) - acknowledged.len());
        let mut rng = fastrand::Rng::with_seed(moment);
        disk.lose_power(|| rng.u32(..odds) != 0);
        run(&disk, async |store| {
            for (part, fragment) in &fragments {
                match store.get(*part, 0..part.object.blocks()).await {
                    Ok(read) if read == *fragment => {
                        unacknowledged_survivors += u32::from(!acknowledged.contains(part));
                    }
                    read => assert!(read == Err(Refusal::Missing) && !acknowledged.contains(part)),
                }
            }
        })
        .await;
    }
    assert_eq!(most_at_once, 4 * BATCHES_AT_ONCE);
    assert!(unacknowledged_survivors > 0, "power was never lost between a write and its sync");
}

#[tokio::test(start_paused = true)]
async fn a_deleted_pack_that_a_loss_of_power_brings_back_has_its_manifest() {
    let (Part { object, .. }, Fragment { bytes, .. }) = sample(0, 30_000);
    let part = Part { object: Object { members: 2, ..object }.stored(), index: 0 };
    let members = [1, 2].map(|file| Member { file: FileId(file), len: 15_000 });
    let fragment = shoal_erasure::encode(&part.object, &bytes, &members).remove(0);
    let mut returns = 0;
    for seed in 0..200 {
        let (disk, mut rng) = (MemoryDisk::new(1 << 30), fastrand::Rng::with_seed(seed));
        run(&disk, async |store| {
            store.put(part, fragment.clone()).await.unwrap();
            put(store, 1, 100).await.unwrap();
        })
        .await;
        run(&disk, async |store| store.delete(vec![part.into()], || Ok(())).await.unwrap()).await;
        disk.lose_power(|| rng.u8(..4) == 0);
        let blocks = shoal_erasure::manifest_blocks(&part.object);
        match run(&disk, async |store| store.get(part, blocks).await).await {
            Ok(_) => returns += 1,
            Err(refusal) => assert_eq!(refusal, Refusal::Missing, "seed {seed}"),
        }
    }
    assert!(returns > 0);
}

#[tokio::test(start_paused = true)]
async fn of_two_shapes_in_flight_under_one_id_only_one_is_stored() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        let puts = join_all([4 * MIB, 4 * MIB, 3 * MIB].map(|len| put(store, 0, len))).await;
        assert_eq!(puts, [Ok(()), Ok(()), Err(Refusal::Invalid)]);
        check(store, 0, 4 * MIB).await.unwrap();
        sleep(INDEX_PERIOD).await;
        assert_eq!(disk.used_bytes(), u64::from(4 * MIB + 4096));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_put_is_safe_although_the_first_was_killed_before_its_sync() {
    for moment in 0..4 {
        let disk = MemoryDisk::new(1 << 30);
        run(&disk, async |store| {
            _ = timeout(Duration::from_millis(moment), put(store, 0, 9)).await
        })
        .await;
        run(&disk, async |store| put(store, 0, 9).await.unwrap()).await;
        disk.lose_power(|| false);
        run(&disk, async |store| check(store, 0, 9).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_costs_one_fragment_at_most_and_a_put_mends_it() {
    let whole = MemoryDisk::new(1 << 30);
    run(&whole, async |store| put_all(store, 0..4, 20_000).await).await;
    let unsealed = whole.snapshot();
    run(&whole, async |_| ()).await;
    for whole in [unsealed, whole] {
        for at in (0..whole.used_bytes()).step_by(1024).flat_map(|at| [at + 3, at + 70, at + 1020])
        {
            let disk = whole.snapshot();
            disk.flip(at);
            run(&disk, async |store| {
                let checks = join_all((0..4).map(|serial| check(store, serial, 20_000))).await;
                assert!(checks.iter().filter(|check| check.is_err()).count() <= 1);
                put_all(store, 0..4, 20_000).await;
            })
            .await;
            run(&disk, async |store| {
                for serial in 0..4 {
                    check(store, serial, 20_000).await.unwrap();
                }
            })
            .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_puts_loses_nothing_and_still_deletes() {
    let disk = MemoryDisk::new(10 << 20);
    run(&disk, async |store| {
        put_all(store, 0..9, MIB).await;
        assert_eq!(put(store, 9, MIB).await, Err(Refusal::NoSpace));
    })
    .await;
    disk.set_total_bytes(disk.used_bytes());
    run(&disk, async |store| {
        assert_eq!(put(store, 9, 1).await, Err(Refusal::NoSpace));
        delete(store, 0..4).await;
        put_all(store, 9..12, MIB).await;
        for serial in 4..12 {
            check(store, serial, MIB).await.unwrap();
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn bad_bytes_and_a_second_shape_are_refused() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        assert_eq!(store.put(sample(0, 100).0, sample(1, 100).1).await, Err(Refusal::Corrupt));
        put(store, 0, 100).await.unwrap();
        assert_eq!(put(store, 0, 200).await, Err(Refusal::Invalid));
        assert_eq!(check(store, 0, 200).await, Err(Refusal::Missing));
    })
    .await;
}

/// A fragment of one page, which a loss of power cannot leave half punched.
const SMALL: u32 = 100;

/// The serials of all that the store lists, in order.
async fn listed(store: &Store, limit: usize) -> Vec<u64> {
    let (mut serials, mut after) = (Vec::new(), None);
    loop {
        let page = store.list(keys_of(PlacementGroupId(0), after), limit).await.unwrap();
        serials.extend(page.parts.iter().map(|part| part.object.id.serial));
        if page.next.is_none() {
            return serials;
        }
        after = page.next;
    }
}

/// A disk whose index has a table.
async fn indexed_disk(fragments: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        put_all(store, 0..fragments, SMALL).await;
        sleep(2 * INDEX_PERIOD).await;
        assert!(store.index().table().is_some());
    })
    .await;
    disk
}

#[tokio::test(start_paused = true)]
async fn a_start_reads_and_keeps_in_memory_little_of_a_large_index() {
    let disk = indexed_disk(40_000).await;
    // The first start has an open log file to search.
    run(&disk, async |_| sleep(2 * INDEX_PERIOD).await).await;
    let before = disk.read_bytes();
    run(&disk, async |store| {
        assert!(disk.read_bytes() - before < 40_000, "a byte for each fragment is too much");
        assert_eq!(store.index().fragments(), 40_000);
        assert!(store.index().log().len() < 10);
        check(store, 12_345, SMALL).await.unwrap();
        assert_eq!(put(store, 7, SMALL + 1).await, Err(Refusal::Invalid));
        assert!(listed(store, 1000).await.into_iter().eq(0..40_000));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn power_lost_while_the_index_changes_loses_no_fragment_and_claims_none_that_is_gone() {
    let disk = MemoryDisk::new(1 << 30);
    let (kept, mut rng) = (Mutex::new(BTreeSet::new()), fastrand::Rng::with_seed(1));
    for round in 0..60 {
        run(&disk, async |store| {
            let held = listed(store, rng.usize(50..2000)).await;
            assert!(held.is_sorted() && held.len() as u64 == store.index().fragments());
            assert!(kept.lock().iter().all(|serial| held.binary_search(serial).is_ok()));
            for &serial in &held {
                check(store, serial, SMALL).await.unwrap();
            }
            let churn = async |mut rng: fastrand::Rng| loop {
                let first = rng.u64(..3000);
                let serials = first..first + rng.u64(..60);
                if rng.bool() {
                    put_all(store, serials.clone(), SMALL).await;
                    kept.lock().extend(serials);
                } else {
                    kept.lock().retain(|serial| !serials.contains(serial));
                    delete(store, serials).await;
                }
            };
            // Compactions come one after another, so that the power fails at each of their steps.
            let compact = async || loop {
                store.catalog.compact().await.unwrap();
                sleep(Duration::from_millis(round % 3 * 20)).await;
            };
            let work = futures_util::future::join(churn(rng.fork()), compact());
            sleep(Duration::from_millis(1)).await;
            _ = timeout(Duration::from_millis(rng.u64(50..150)), work).await;
        })
        .await;
        disk.lose_power(|| rng.bool());
    }
    assert!(kept.lock().len() > 500);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_anywhere_in_the_index_loses_nothing() {
    let whole = indexed_disk(5000).await;
    run(&whole, async |store| {
        delete(store, 0..500).await;
        // The last page of the journal cannot be told from a torn one, so nothing depends on this.
        put(store, 0, SMALL).await.unwrap();
        sleep(2 * INDEX_PERIOD).await;
    })
    .await;
    let mut restarts = 0;
    for offset in (0..whole.open("index").unwrap().size().unwrap()).step_by(4096) {
        let disk = whole.snapshot();
        let file = disk.open("index").unwrap();
        let mut page = file.read(offset..offset + 4096).unwrap().to_vec();
        page[20] ^= 1;
        file.write(offset, &[page.into()]).unwrap();

        let (store, writer) = Store::open(Arc::new(disk.clone()), None).await.unwrap();
        if store.list(keys_of(PlacementGroupId(0), None), 5000).await.is_err() {
            writer.run(&store, || 0).await;
            restarts += 1;
        }
        let held = run(&disk, async |store| listed(store, 5000).await).await;
        assert!(held.into_iter().eq([0].into_iter().chain(500..5000)), "at {offset}");
    }
    assert!(restarts > 10);
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_damage_in_a_page_of_the_index_that_nobody_asks_for() {
    let whole = indexed_disk(10_000).await;
    let pages = whole.open("index").unwrap().size().unwrap() / 4096;
    let minute = Duration::from_secs(60);
    for page in [1, pages / 2, pages * 9 / 10] {
        let disk = whole.snapshot();
        let (store, _writer) = Store::open(Arc::new(disk.clone()), None).await.unwrap();
        let damage_later = async {
            sleep(minute).await;
            disk.open("index").unwrap().write(page * 4096, &[vec![0xff; 4096].into()]).unwrap();
            sleep(minute).await;
        };
        select_biased! {
            () = crate::scrub::scrub_index(&store).fuse() => unreachable!(),
            () = damage_later.fuse() => {}
        }
        assert!(disk.open("index").is_err(), "page {page} was not noticed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_no_room_for_the_journal_still_deletes() {
    let disk = indexed_disk(5000).await;
    run(&disk, async |_| sleep(2 * INDEX_PERIOD).await).await;
    let full = disk.used_bytes();
    disk.set_total_bytes(full);
    run(&disk, async |store| {
        delete(store, 0..1000).await;
        assert!(disk.used_bytes() <= full - 1000 * 4096);
        check(store, 1000, SMALL).await.unwrap();
    })
    .await;
    disk.lose_power(|| true);
    run(&disk, async |store| assert!(listed(store, 999).await.into_iter().eq(1000..5000))).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_whose_log_file_has_vanished_is_not_believed() {
    let disk = indexed_disk(5000).await;
    let log_files = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".fragments"));
    log_files.for_each(|name| disk.remove(&name).unwrap());
    run(&disk, async |store| assert_eq!(store.index().fragments(), 0)).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_goes_on_after_a_restart_from_about_where_it_was() {
    let (disk, visited) = (MemoryDisk::new(1 << 30), Mutex::new(Vec::new()));
    let visit = async |part: Part| {
        visited.lock().push(part.object.id.serial);
        sleep(Duration::from_secs(1)).await;
    };
    run(&disk, async |store| put_all(store, 0..100, SMALL).await).await;
    for seconds in [65, 1000] {
        run(&disk, async |store| {
            select_biased! {
                () = store.watch_disk().fuse() => {}
                () = crate::scrub::walk(store, None, visit).fuse() => {}
                () = sleep(Duration::from_secs(seconds)).fuse() => {}
            }
        })
        .await;
        disk.lose_power(|| false);
    }
    let visited = visited.into_inner();
    assert!(BTreeSet::from_iter(&visited).len() == 100 && visited.len() <= 111, "{visited:?}");
}

#[tokio::test]
async fn on_a_real_disk_deleting_frees_space_and_a_restart_finds_the_rest() {
    use std::os::unix::fs::MetadataExt;

    use shoal_datadir::{DataDir, Stamp};
    use shoal_proto::NodeId;

    let dir = tempfile::tempdir().unwrap();
    let stamp = Stamp { cluster: "ours".into(), server: NodeId(1), format: FORMAT };
    let marks = tempfile::tempdir().unwrap();
    let folder =
        || Arc::new(Folder::new(DataDir::claim(dir.path(), &stamp).unwrap(), marks.path()));
    let used_mib = || {
        let files = std::fs::read_dir(dir.path()).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum::<u64>() >> 20
    };
    run_on(folder(), async |store| {
        put_all(store, 0..80, MIB).await;
        assert_eq!(used_mib(), 80);
        delete(store, (0..80).step_by(2)).await;
        assert_eq!(used_mib(), 40);
    })
    .await;
    run_on(folder(), async |store| {
        assert_eq!(store.index().fragments(), 40);
        let (part, whole) = sample(79, MIB);
        let some = store.get(part, 3..5).await.unwrap();
        assert!(some.bytes == whole.bytes[part.object.block_bytes(&(3..5))]);
        delete(store, 0..80).await;
    })
    .await;
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1, "only the stamp is left");
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_hung_refuses_the_puts_that_wait_for_it() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        let story = async {
            disk.set_fault(Some(DiskFault::Hang));
            let waiting = timeout(Duration::from_secs(40), put(store, 0, 3000)).await;
            assert_eq!(waiting, Ok(Err(Refusal::Io)));
            assert_eq!(put(store, 1, 3000).now_or_never(), Some(Err(Refusal::Io)));

            disk.set_fault(None);
            sleep(Duration::from_secs(1)).await;
            put_all(store, 2..3, 3000).await;
        };
        select_biased! {
            () = store.watch_disk().fuse() => unreachable!(),
            () = story.fuse() => {}
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_put_that_is_repeated_after_a_failed_sync_and_a_restart_survives_a_reboot() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        disk.set_fault(Some(DiskFault::FailedSync));
        assert_eq!(put(store, 0, 3000).await, Err(Refusal::Io));
    })
    .await;
    disk.set_fault(None);
    run(&disk, async |store| put(store, 0, 3000).await.unwrap()).await;
    disk.lose_power(|| true);
    run(&disk, async |store| check(store, 0, 3000).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_whose_sync_has_failed_claims_no_deleted_fragment_after_a_reboot() {
    let disk = indexed_disk(5000).await;
    run(&disk, async |store| {
        sleep(2 * INDEX_PERIOD).await;
        disk.set_fault(Some(DiskFault::FailedSync));
        delete(store, 0..10).await;
    })
    .await;
    disk.set_fault(None);
    run(&disk, async |_| sleep(2 * INDEX_PERIOD).await).await;
    disk.lose_power(|| true);
    run(&disk, async |store| check(store, listed(store, 5000).await[0], SMALL).await.unwrap())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_lacks_one_put_is_old_and_a_disk_that_has_deleted_it_is_not() {
    let (disk, host) = (MemoryDisk::new(1 << 30), MemoryMark::default());
    disk.set_mark(host.beside(Role::Object, Birth(1), || Some(7)));
    let verdict = async |disk| run(disk, async |store| store.mark().verdict()).await;
    let snapshot = run(&disk, async |store| {
        assert!(store.probe.run(&store.disk).await);
        put(store, 0, 3000).await.unwrap();
        let snapshot = disk.snapshot();
        put(store, 1, 3000).await.unwrap();
        snapshot
    })
    .await;
    assert_eq!(verdict(&snapshot).await, Verdict::Old);
    assert_eq!(verdict(&disk).await, Verdict::Trusted);
    run(&disk, async |store| delete(store, 0..2).await).await;
    host.lose_power();
    assert_eq!(verdict(&disk).await, Verdict::Trusted);
}
