use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, select_biased};
use shoal_proto::data::{GroupId, Object, ObjectId, Placement};
use shoal_proto::{FileId, SessionId};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::disk::{Folder, MemoryDisk};

const MIB: u32 = 1 << 20;

fn sample(serial: u64, len: u32) -> (Part, Fragment) {
    let id = ObjectId { file: FileId(7), session: SessionId(3), serial };
    let object =
        Object { id, len, placement: Placement { group: GroupId(0), positions: 1, needed: 1 } };
    let words =
        (0..u64::from(len).div_ceil(8)).map(|at| xxh3_64(&(at << 20 | serial).to_le_bytes()));
    let bytes = Bytes::from_iter(words.flat_map(u64::to_le_bytes).take(len as usize));
    (Part { object, index: 0 }, shoal_erasure::encode(&object, &bytes).remove(0))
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
    store.delete(serials.map(|serial| sample(serial, 1).0.into())).await;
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

#[tokio::test]
async fn on_a_real_disk_deleting_frees_space_and_a_restart_finds_the_rest() {
    use std::os::unix::fs::MetadataExt;

    use shoal_datadir::{DataDir, Stamp};
    use shoal_proto::NodeId;

    let dir = tempfile::tempdir().unwrap();
    let stamp = Stamp { cluster: "ours".into(), server: NodeId(1), format: FORMAT };
    let folder = || Arc::new(Folder(DataDir::claim(dir.path(), &stamp).unwrap()));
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
