//! What writes become, and when others see them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_file_data::{Link, SegmentPage};
use shoal_proto::Capability;
use shoal_proto::data::{Extent, Layout, Object};
use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::{Commit, CommitMode, Committed};

use crate::*;

/// Data fragments, and all fragments.
fn code(object: &Object) -> (u8, u8) {
    (object.placement.needed, object.placement.fragments())
}

#[tokio::test(start_paused = true)]
async fn a_small_file_is_one_commit_and_touches_no_object_server() {
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    (0..3).for_each(|server| servers.kill(server));
    let (handle, bytes) = (Handle::open(&servers, &shard), noise(1, 4 * KIB));
    handle.write(KIB, &bytes[KIB..]).await.unwrap();
    handle.save(0, &bytes[..KIB]).await;

    assert_eq!(shard.file().commits.len(), 1);
    assert_eq!(shard.file().commits[0].extents.len(), 1);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn the_code_widens_with_the_file_and_the_cluster() {
    let cases = [
        (12, 31 * KIB, (1, 3)),
        (12, 100 * KIB, (6, 8)),
        (12, 512 * KIB, (6, 8)),
        (12, 8 * MIB, (8, 10)),
        (6, 2 * MIB, (3, 5)),
        (3, 100 * KIB, (2, 3)),
        (3, 2 * MIB, (2, 3)),
        (1, MIB, (1, 1)),
    ];
    for (count, len, expected) in cases {
        let (servers, shard) = (Servers::start(count), Shard::new(1));
        Handle::open(&servers, &shard).save(0, &noise(1, len)).await;
        assert_eq!(shard.objects().iter().map(code).collect::<Vec<_>>(), [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rank_of_32_kib_or_more_sends_the_shard_none_of_it_and_the_disks_a_third_more() {
    for len in [32 * KIB, 64 * KIB, 68 * KIB, 256 * KIB, MIB, 8 * MIB + 32 * KIB] {
        let (servers, shard, bytes) = (Servers::start(12), Shard::new(1), noise(1, len));
        Handle::open(&servers, &shard).save(0, &bytes).await;

        assert!(!shard.file().extents.values().any(Extent::is_inline), "{len}");
        assert!(servers.bytes_written() * 100 <= len * 135, "{len}");
        let object = shard.objects()[0];
        (0..2).for_each(|index| servers.kill(servers.owner(object, index)));
        Handle::open(&servers, &shard).assert_holds(&bytes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_file_stays_with_its_shard_where_an_object_would_survive_fewer_losses() {
    for (count, objects) in [(1, 0), (5, 0), (6, 1)] {
        let (servers, shard) = (Servers::start(count), Shard::new(1));
        Handle::open(&servers, &shard).save(0, &noise(1, 64 * KIB)).await;
        assert_eq!(shard.objects().len(), objects, "{count} servers");
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_may_linger_only_for_a_small_part_of_the_time_that_its_objects_took() {
    let (servers, shard) = (Servers::start(12), Shard::new(1));
    let handle = Handle::open(&servers, &shard);
    for seconds in [0.0, 0.5, 5.0] {
        servers
            .disks()
            .for_each(|mut disk| disk.time_per_mib = Duration::from_secs_f64(8.0 * seconds));
        handle.save(0, &noise(1, MIB)).await;
    }
    let lingers = Vec::from_iter(shard.file().commits.iter().map(|commit| commit.linger_ms));
    assert_eq!(lingers, [0, 31, 100]);
}

#[tokio::test(start_paused = true)]
async fn a_stripe_count_keeps_a_file_to_that_many_servers_and_parity() {
    let (servers, shard) = (Servers::start(24), Shard::new(1));
    shard.file().layout = Layout { stripe_count: 4, stripe_bytes: 64 << 10, ..Layout::default() };
    Handle::open(&servers, &shard).save(0, &noise(1, 8 * MIB)).await;

    assert!(shard.objects().iter().all(|object| object.fragment_bytes() == 64 << 10));
    assert_eq!(servers.disks().filter(|disk| disk.bytes_written > 0).count(), 6);
}

#[tokio::test(start_paused = true)]
async fn files_from_many_clients_fill_300_servers_evenly() {
    let servers = Servers::start(300);
    // Small stripes stand in for large ones: these are the objects of 128 files of 64 MiB.
    let bytes = noise(1, MIB);
    for id in 0..128 {
        let shard = Shard::new(id);
        shard.file().layout.stripe_bytes = 16 << 10;
        Handle::open(&servers, &shard).save(0, &bytes).await;
    }
    let most = servers.disks().map(|disk| disk.bytes_written).max().unwrap();
    let ratio = most as f64 / (servers.bytes_written() as f64 / 300.0);
    assert!(ratio < 1.25, "the fullest has {ratio} times the mean");
}

#[tokio::test(start_paused = true)]
async fn a_writer_short_of_memory_waits_and_commits_nothing_early() {
    let (servers, shard) = (Servers::start(12), Shard::new(1));
    servers.set_speed(20);
    let client = servers.client(Settings { write_memory_bytes: 32 * MIB, ..Settings::default() });
    let (handle, bytes) = (Handle::of(&client, &shard), noise(1, 128 * MIB));
    for offset in (0..bytes.len()).step_by(MIB) {
        handle.write(offset, &bytes[offset..offset + MIB]).await.unwrap();
        let sent = servers.bytes_written() * 8 / 10;
        assert!(offset < sent + 32 * MIB, "{offset} bytes are written and {sent} sent");
    }
    assert!(shard.file().commits.is_empty());

    handle.commit().await.unwrap();
    assert_eq!(shard.file().commits.len(), 1);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_memory_is_one_step_to_readers_and_to_other_writers() {
    let (servers, shard) = (Servers::start(12), Shard::new(1));
    shard.file().layout.stripe_bytes = 16 << 10;
    servers.set_speed(1);
    let client = servers.client(Settings { write_memory_bytes: MIB, ..Settings::default() });
    let handle = Handle::of(&client, &shard);
    let write_and_read = async |letter: u8| {
        tokio::time::sleep(Duration::from_millis(letter.into())).await;
        for _ in 0..10 {
            let read = handle.read(0, MIB).await.unwrap();
            assert!(read.is_empty() || read == vec![read[0]; 1_000_000]);
            handle.write(0, &vec![letter; 1_000_000]).await.unwrap();
        }
    };
    join_all((1..4).map(write_and_read)).await;
}

#[tokio::test(start_paused = true)]
async fn interleaved_writers_of_one_file_each_make_full_objects_and_one_commit() {
    let (servers, shard, bytes) = (Servers::start(12), Shard::new(1), noise(1, 47_008 * 1400));
    let write = async |client| {
        let handle = Handle::open(&servers, &shard);
        for (index, record) in bytes.chunks(47_008).enumerate().skip(client).step_by(4) {
            handle.write(index * 47_008, record).await.unwrap();
        }
        handle.commit().await.unwrap();
    };
    join_all((0..4).map(write)).await;

    assert_eq!((shard.file().commits.len(), servers.bytes_read()), (4, 0));
    assert_eq!(shard.objects().len(), 8);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn racing_appenders_lose_no_record_and_leave_few_extents() {
    let (servers, shard) = (Servers::start(6), Shard::new(1));
    let end = std::cell::Cell::new(0);
    let append = async |client: u8| {
        let handle = Handle::open(&servers, &shard);
        for _ in 0..1500 {
            handle.write(end.replace(end.get() + 300), &[client; 300]).await.unwrap();
            handle.commit().await.unwrap();
            assert!(shard.file().extents.len() < 1100);
        }
    };
    join_all((0..4).map(append)).await;

    let log = Handle::open(&servers, &shard).read(0, 4 * MIB).await.unwrap();
    for client in 0..4 {
        assert_eq!(log.chunks(300).filter(|record| *record == [client; 300]).count(), 1500);
    }
    assert_eq!(log.len(), 4 * 1500 * 300);
}

#[tokio::test(start_paused = true)]
async fn a_much_overwritten_file_keeps_few_extents_and_its_holes() {
    let (servers, shard) = (Servers::start(6), Shard::new(1));
    let (handle, mut bytes) = (Handle::open(&servers, &shard), noise(1, 8 * MIB));
    bytes[..MIB].fill(0);
    handle.save(MIB, &bytes[MIB..]).await;
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        for _ in 0..50 {
            let offset = random.usize(MIB..8 * MIB - 500);
            random.fill(&mut bytes[offset..offset + 500]);
            handle.write(offset, &bytes[offset..offset + 500]).await.unwrap();
        }
        handle.commit().await.unwrap();
        assert!(shard.file().extents.len() <= 1024);
    }
    assert_eq!(shard.file().extents.keys().next(), Some(&(MIB as u64)));
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_mostly_holes_is_not_compacted_in_vain() {
    let (servers, shard) = (Servers::start(6), Shard::new(1));
    let handle = Handle::open(&servers, &shard);
    for index in 0..2000 {
        handle.write(index * 8 * KIB, &[1; KIB]).await.unwrap();
    }
    handle.commit().await.unwrap();
    let modes: Vec<_> = shard.file().commits.iter().map(|commit| commit.mode).collect();
    assert_eq!(modes, [CommitMode::Write]);
}

#[tokio::test(start_paused = true)]
async fn a_file_of_small_interleaved_records_is_not_compacted_by_every_writer() {
    let (servers, shard, bytes) = (Servers::start(12), Shard::new(1), noise(1, 32 * MIB));
    for client in 0..8 {
        let handle = Handle::open(&servers, &shard);
        for (index, record) in bytes.chunks(4 * KIB).enumerate().skip(client).step_by(8) {
            handle.write(index * 4 * KIB, record).await.unwrap();
        }
        handle.commit().await.unwrap();
    }
    let times_written = servers.bytes_written() as f64 / 1.25 / bytes.len() as f64;
    assert!(times_written < 3.0, "{times_written}");
    assert!(shard.file().extents.len() <= 1024);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn a_writer_does_not_begin_to_compact_a_segment_that_another_has_since_written_in() {
    let (servers, shard, bytes) = (Servers::start(6), Shard::new(1), noise(1, 1024 * KIB));
    let [even, odd] = [(); 2].map(|()| Handle::open(&servers, &shard));
    for (index, record) in bytes.chunks(KIB).enumerate() {
        [&even, &odd][index % 2].write(index * KIB, record).await.unwrap();
    }
    even.commit().await.unwrap();
    shard.file().is_contended = true;
    odd.commit().await.unwrap();
    assert_eq!((shard.file().extents.len(), servers.bytes_read()), (1024, 0));
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_riddled_with_tiny_holes_has_them_filled_before_it_outgrows_its_shard() {
    let (servers, shard) = (Servers::start(6), Shard::new(1));
    let (handle, mut bytes) = (Handle::open(&servers, &shard), noise(1, 70_000 * 16 - 8));
    for (index, record) in bytes.chunks_mut(16).enumerate() {
        record[8..].fill(0);
        handle.write(index * 16, &record[..8]).await.unwrap();
    }
    handle.commit().await.unwrap();
    assert_eq!(shard.file().extents.len(), 1);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn small_objects_share_their_servers_until_they_add_up_to_a_full_one() {
    let servers = Servers::start(40);
    let (client, bytes) = (servers.client(Settings::default()), noise(1, 128 * KIB));
    let mut used = Vec::new();
    for _ in 0..2 {
        let shards: Vec<_> = (0..64).map(Shard::new).collect();
        join_all(shards.iter().map(async |shard| Handle::of(&client, shard).save(0, &bytes).await))
            .await;
        used.push(servers.disks().filter(|disk| disk.bytes_written > 0).count());
    }
    assert!(matches!(used[..], [8, 9..=16]), "{used:?}");
}

#[tokio::test(start_paused = true)]
async fn inline_bytes_for_which_a_shard_has_no_room_become_an_object() {
    let (servers, shard, bytes) = (Servers::start(6), Shard::new(1), noise(1, 8 * KIB));
    let handle = Handle::open(&servers, &shard);
    handle.save(0, &bytes[..KIB]).await;
    shard.file().refusal = Some(Errno::Busy);
    handle.write(KIB, &bytes[KIB..]).await.unwrap();
    handle.commit().await.unwrap();

    assert_eq!(shard.objects().len(), 1);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}

#[tokio::test(start_paused = true)]
async fn the_size_beside_a_commit_is_not_that_from_before_a_truncation() {
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    let handle = Handle::open(&servers, &shard);
    handle.save(0, &noise(1, 4 * KIB)).await;
    shard.truncate(0);
    handle.file.follow(&shard.attr()).await;
    handle.write(0, b"!").await.unwrap();
    let stat = async { handle.file.size() };
    assert_eq!(tokio::join!(biased; handle.commit(), stat), (Ok(()), 1));
}

#[tokio::test(start_paused = true)]
async fn the_clean_bytes_around_a_range_end_at_the_nearest_write_hole_or_new_size() {
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    let handle = Handle::open(&servers, &shard);
    handle.write(100, &[1; 10]).await.unwrap();
    handle.file.punch(&shard, 200, 10).await.unwrap();
    handle.file.allocate(&shard, 300).await.unwrap();

    let clean = [0..1, 110..200, 250..251, 300..301].map(|bytes| handle.file.clean_around(&bytes));
    assert_eq!(clean, [0..100, 110..200, 210..299, 300..WHOLE_FILE.end].map(Some));
    for bytes in [99..101, 109..110, 199..201, 299..300, 50..400] {
        assert_eq!(handle.file.clean_around(&bytes), None, "{bytes:?}");
    }
    handle.commit().await.unwrap();
    assert_eq!(handle.file.clean_around(&(100..110)), Some(WHOLE_FILE));
}

#[tokio::test(start_paused = true)]
async fn objects_are_replaced_beside_a_writer_and_undo_none_of_its_changes() {
    /// Before each of the first commits, the file is overwritten, cut and extended.
    struct Busy(Handle, tokio::sync::Mutex<(usize, Vec<u8>)>);

    impl Link for Busy {
        fn capability(&self) -> Capability {
            self.0.shard.capability()
        }

        async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
            self.0.shard.segments(first, count).await
        }

        async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
            let (Self(writer, _), (left, bytes)) = (self, &mut *self.1.lock().await);
            if *left > 0 {
                bytes.truncate(bytes.len() - 700 * KIB);
                writer.shard.truncate(bytes.len() as u64);
                writer.file.refresh(&writer.shard.attr(), None);
                bytes.resize(bytes.len() + 300 * KIB, 0);
                for (offset, len) in [(*left * MIB - 9, *left * 40 * KIB), (bytes.len() - 5, 5)] {
                    bytes[offset..][..len].copy_from_slice(&noise(offset as u64, len));
                    writer.save(offset, &bytes[offset..][..len]).await;
                }
                *left -= 1;
            }
            writer.shard.commit(commit).await
        }
    }

    let (servers, shard, bytes) = (Servers::start(6), Shard::new(1), noise(1, 9 * MIB));
    let writer = Handle::open(&servers, &shard);
    writer.save(0, &bytes).await;
    let old = BTreeSet::from_iter(shard.objects().iter().map(|object| object.id));
    let busy = Busy(writer, (3, bytes).into());
    servers.client(Settings::default()).replace(&busy, &old, Default::default()).await.unwrap();
    assert!(shard.objects().iter().all(|object| !old.contains(&object.id)));
    Handle::open(&servers, &shard).assert_holds(&busy.1.into_inner().1).await;
}
