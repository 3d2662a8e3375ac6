//! Rot, read errors and second puts destroy nothing that may be good.

use super::*;

const LEN: u32 = 100_000;

/// Flips a bit in this block of a sample.
fn rot(disk: &MemoryDisk, serial: u64, block: u32) {
    let (part, fragment) = sample(serial, LEN);
    let start = part.object.block_bytes(&(block..block + 1)).start;
    assert!(disk.flip_in(&fragment.bytes[start..start + 16]));
}

async fn bad_blocks(store: &Store, serial: u64) -> Vec<u32> {
    let part = sample(serial, LEN).0;
    let reads = join_all((0..part.object.blocks()).map(|it| store.get(part, it..it + 1))).await;
    (0..).zip(reads).filter(|(_, read)| read.is_err()).map(|(block, _)| block).collect()
}

/// Runs a store until it asks to be opened again.
async fn run_until_in_doubt(disk: &MemoryDisk, story: impl AsyncFnOnce(&Store)) {
    let (store, writer) = Store::open(Arc::new(disk.clone()), None).await.unwrap();
    let story = async {
        story(&store).await;
        sleep(Duration::from_secs(60)).await;
    };
    select_biased! {
        () = writer.run(&store, || 0x5a17).fuse() => {}
        () = store.watch_disk().fuse() => unreachable!(),
        () = story.fuse() => panic!("the store goes on with its index"),
    }
}

#[tokio::test(start_paused = true)]
async fn every_start_keeps_the_good_blocks_of_a_rotten_fragment_and_knows_it_for_damaged() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| put_all(store, 0..3, LEN).await).await;
    rot(&disk, 1, 2);
    for _ in 0..3 {
        run(&disk, async |store| {
            assert_eq!(store.damaged().await, Ok(vec![sample(1, LEN).0]));
            assert_eq!(bad_blocks(store, 1).await, [2]);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_errors_at_a_start_erase_nothing_and_the_store_is_opened_again_when_they_pass() {
    let unsealed = MemoryDisk::new(1 << 30);
    run(&unsealed, async |store| put_all(store, 0..3, LEN).await).await;
    let sealed = unsealed.snapshot();
    run(&sealed, async |_| ()).await;
    for disk in [unsealed, sealed] {
        disk.set_fault(Some(DiskFault::BadSectors));
        run_until_in_doubt(&disk, async |store| {
            sleep(Duration::from_secs(30)).await;
            assert!(store.has_unread_pages());
            disk.set_fault(None);
        })
        .await;
        run(&disk, async |store| {
            assert!(!store.has_unread_pages());
            for serial in 0..3 {
                check(store, serial, LEN).await.unwrap();
            }
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fragment_whose_label_was_misread_at_one_start_is_found_by_the_next() {
    for count in [1, 3] {
        let disk = MemoryDisk::new(1 << 30);
        run(&disk, async |store| put_all(store, 0..count, LEN).await).await;
        for found in [Err(Refusal::Missing), Ok(())] {
            disk.flip(3);
            assert_eq!(run(&disk, async |store| check(store, 0, LEN).await).await, found);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_error_is_no_verdict_on_a_fragment_and_lets_no_remnant_replace_it() {
    let disk = MemoryDisk::new(1 << 30);
    run(&disk, async |store| {
        put(store, 0, LEN).await.unwrap();
        disk.set_fault(Some(DiskFault::BadSectors));
        assert_eq!(check(store, 0, LEN).await, Err(Refusal::Unsure));
        let part = sample(0, LEN).0;
        let remnant = shoal_erasure::remnant(&part.object, 0, &Default::default());
        assert_eq!(store.inherit(part, remnant).await, Err(Refusal::Unsure));
        disk.set_fault(None);
        check(store, 0, LEN).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_given_errors_counts_as_failed_until_its_index_is_read_again() {
    let disk = MemoryDisk::new(1 << 30);
    run_until_in_doubt(&disk, async |store| {
        put(store, 0, LEN).await.unwrap();
        disk.set_fault(Some(DiskFault::Errors));
        sleep(2 * probe::PERIOD).await;
        disk.set_fault(None);
        for _ in 0..20 {
            assert!(store.disk_fault().is_some());
            sleep(Duration::from_secs(1)).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn of_two_records_of_a_fragment_a_start_keeps_the_sound_one() {
    let (part, fragment) = sample(0, LEN);
    for rotten_number in [1, 2] {
        let disk = MemoryDisk::new(1 << 30);
        // The first is the one that rots.
        for number in [rotten_number, 3 - rotten_number] {
            let (id, mut pieces) = (LogFileId { number, salt: 7 }, Vec::new());
            let record = Record { part, offset: 0 };
            record.encode(id, fragment.clone(), &mut pieces);
            let file = disk.create(&id.to_string()).unwrap();
            file.write(0, &pieces).unwrap();
            log_file::seal(&*file, id, record.span().end, &[record]).unwrap();
            if number == rotten_number {
                rot(&disk, 0, 1);
            }
        }
        run(&disk, async |store| check(store, 0, LEN).await.unwrap()).await;
        assert!(disk.used_bytes() < 2 * u64::from(LEN));
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_put_with_other_bytes_is_refused_and_one_with_the_same_mends() {
    let disk = MemoryDisk::new(1 << 30);
    let part = sample(0, LEN).0;
    let other = shoal_erasure::encode(&part.object, &sample(1, LEN).1.bytes, &[]).remove(0);
    run(&disk, async |store| {
        put(store, 0, LEN).await.unwrap();
        assert_eq!(store.put(part, other.clone()).await, Err(Refusal::Invalid));
        rot(&disk, 0, 3);
        put(store, 0, LEN).await.unwrap();
        check(store, 0, LEN).await.unwrap();

        rot(&disk, 0, 4);
        assert_eq!(check(store, 0, LEN).await, Err(Refusal::Corrupt));
        assert_eq!(store.put(part, other.clone()).await, Err(Refusal::Invalid));
        assert_eq!(bad_blocks(store, 0).await, [4]);
    })
    .await;
}
