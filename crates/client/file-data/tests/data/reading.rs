//! What a read fetches, and when.

use std::ops::Range;
use std::time::Duration;

use shoal_file_data::{Link, SegmentPage, Sought};
use shoal_proto::Capability;
use shoal_proto::data::SEGMENT_BYTES;
use shoal_proto::meta::{Commit, Committed};
use shoal_proto::object::Part;
use tokio::time::{Instant, sleep};

use crate::*;

/// A way to the shard on which its segments are a second old when they come.
struct Detour(Shard);

impl Link for Detour {
    fn capability(&self) -> Capability {
        self.0.capability()
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        let page = self.0.segments(first, count).await;
        sleep(Duration::from_secs(1)).await;
        page
    }

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        self.0.commit(commit).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_lays_no_write_over_bytes_that_were_cut_off_before_it() {
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    let (handle, detour) = (Handle::open(&servers, &shard), Detour(shard.clone()));
    handle.save(0, b"old").await;
    let rewrite = async {
        sleep(Duration::from_millis(500)).await;
        shard.truncate(0);
        handle.file.follow(&shard.attr()).await;
        handle.write(0, b"b").await.unwrap();
    };
    let (read, ()) = tokio::join!(handle.file.read(&detour, Caching::Cached, 0, 100), rewrite);
    assert_eq!(read.unwrap(), "old");
}

async fn file_of(len: usize, servers: u32) -> (Servers, Shard, Vec<u8>) {
    let (servers, shard, bytes) = (Servers::start(servers), Shard::new(1), noise(1, len));
    Handle::open(&servers, &shard).save(0, &bytes).await;
    (servers, shard, bytes)
}

#[tokio::test(start_paused = true)]
async fn one_sequential_reader_keeps_many_disks_busy_and_fetches_each_byte_once() {
    let (servers, shard, bytes) = file_of(256 * MIB, 12).await;
    servers.set_speed(20);
    let began = Instant::now();
    Handle::open(&servers, &shard).assert_holds(&bytes).await;

    let disks_at_work = 256.0 / 20.0 / began.elapsed().as_secs_f64();
    assert!(disks_at_work > 9.0, "{disks_at_work}");
    assert!(servers.bytes_read() <= 257 * MIB);
}

#[tokio::test(start_paused = true)]
async fn read_ahead_keeps_to_its_memory() {
    let (servers, shard, _) = file_of(128 * MIB, 12).await;
    let client = servers.client(Settings { read_memory_bytes: 24 * MIB, ..Settings::default() });
    let handle = Handle::of(&client, &shard);
    for offset in (0..32 * MIB).step_by(MIB) {
        handle.read(offset, MIB).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert!((40 * MIB..=56 * MIB).contains(&servers.bytes_read()));
}

#[tokio::test(start_paused = true)]
async fn a_small_read_fetches_one_block() {
    let (servers, shard, bytes) = file_of(32 * MIB, 12).await;
    let handle = Handle::open(&servers, &shard);
    for offset in [0, 9 * MIB, 20 * MIB + 100] {
        assert_eq!(handle.read(offset, 4 * KIB).await.unwrap(), bytes[offset..offset + 4 * KIB]);
    }
    assert_eq!(servers.bytes_read(), 3 * 16 * KIB);
}

#[tokio::test(start_paused = true)]
async fn any_two_of_six_servers_may_be_lost() {
    for (first, second) in (0..6).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let (servers, shard, mut bytes) = file_of(9 * MIB + 70 * KIB, 6).await;
        servers.kill(first);
        servers.kill(second);
        bytes.extend(noise(2, 4 * MIB));
        Handle::open(&servers, &shard).save(9 * MIB + 70 * KIB, &noise(2, 4 * MIB)).await;
        Handle::open(&servers, &shard).assert_holds(&bytes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_server_does_not_make_a_stream_fetch_more() {
    let (servers, shard, bytes) = file_of(128 * MIB, 12).await;
    servers.kill(3);
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
    assert!(servers.bytes_read() <= 133 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_server_is_read_around_within_a_second() {
    for len in [100 * KIB, 8 * MIB] {
        let (servers, shard, bytes) = file_of(len, 12).await;
        servers.stall(servers.owner(shard.objects()[0], 0));
        let began = Instant::now();
        Handle::open(&servers, &shard).assert_holds(&bytes).await;
        assert!(began.elapsed() < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn bad_fragments_are_read_around_and_reported_until_too_few_are_good() {
    let (servers, shard, bytes) = file_of(8 * MIB, 12).await;
    let (handle, object) = (Handle::open(&servers, &shard), shard.objects()[0]);
    servers.flip_a_bit(object, 0);
    servers.disk(servers.owner(object, 1)).fragments.clear();
    handle.assert_holds(&bytes).await;
    sleep(Duration::from_secs(1)).await;
    for index in [0, 1] {
        let disk = servers.disk(servers.owner(object, index));
        assert!(disk.to_mend.contains(&Part { object, index }));
    }

    servers.flip_a_bit(object, 9);
    let handle = Handle::open(&servers, &shard);
    assert_eq!(handle.read(0, MIB).await, Err(Errno::Io));
    assert_eq!(handle.read(2 * MIB, MIB).await.unwrap(), bytes[2 * MIB..3 * MIB]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_objects_were_collected_fetches_the_extents_again() {
    let (servers, shard, _) = file_of(8 * MIB, 12).await;
    let reader = Handle::open(&servers, &shard);
    reader.read(KIB, KIB).await.unwrap();
    servers.disks().for_each(|mut disk| disk.fragments.clear());
    let newer = noise(2, 8 * MIB);
    Handle::open(&servers, &shard).save(0, &newer).await;

    assert_eq!(reader.read(MIB, KIB).await.unwrap(), newer[MIB..MIB + KIB]);
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_wait_for_a_dead_server_that_may_have_the_last_copy_of_what_was_overwritten() {
    let (servers, shard, _) = file_of(100 * KIB, 6).await;
    let reader = Handle::open(&servers, &shard);
    reader.read(KIB, KIB).await.unwrap();
    servers.kill(servers.owner(shard.objects()[0], 0));
    servers.disks().for_each(|mut disk| disk.fragments.clear());
    let newer = noise(2, 100 * KIB);
    Handle::open(&servers, &shard).save(0, &newer).await;

    let began = Instant::now();
    assert_eq!(reader.read(50 * KIB, KIB).await.unwrap(), newer[50 * KIB..51 * KIB]);
    assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_beside_a_write_at_the_end_of_the_file_meets_no_hole() {
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    let handle = std::sync::Arc::new(Handle::open(&servers, &shard));
    let writer = handle.clone();
    let writing = tokio::spawn(async move {
        for offset in 0..60_000 {
            writer.write(offset, b"!").await.unwrap();
        }
    });
    while !writing.is_finished() {
        let tail = handle.read(handle.file.size() as usize, 64).await.unwrap();
        assert!(!tail.contains(&0));
    }
    writing.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_across_segments_that_come_one_by_one_shows_one_version() {
    let (servers, shard, start) = (Servers::start(3), Shard::new(1), SEGMENT_BYTES as usize - 1);
    shard.file().has_large_segments = true;
    let writer = Handle::open(&servers, &shard);
    writer.save(start, b"aa").await;
    let (reader, detour) = (Handle::open(&servers, &shard), Detour(shard.clone()));
    let (read, ()) =
        tokio::join!(reader.file.read(&detour, Caching::Cached, start as u64, 2), async {
            sleep(Duration::from_millis(500)).await;
            writer.save(start, b"bb").await;
        });
    assert_eq!(read.unwrap(), &b"bb"[..]);
}

#[tokio::test(start_paused = true)]
async fn a_seek_passes_over_an_unflushed_hole_or_lost_writes_in_a_few_requests() {
    const END: u64 = 1000 * SEGMENT_BYTES;
    let (servers, shard) = (Servers::start(3), Shard::new(1));
    let handle = Handle::open(&servers, &shard);
    handle.save(END as usize, b"end").await;
    let seek = async || {
        shard.file().queries = 0;
        let found = handle.file.seek(&shard, 0, Sought::Data).await.unwrap();
        assert!(shard.file().queries < 9, "{}", shard.file().queries);
        found
    };
    handle.file.punch(&shard, 0, END + 1).await.unwrap();
    assert_eq!(seek().await, Some(END + 1));
    handle.write(END as usize / 2, b"middle").await.unwrap();
    assert_eq!(seek().await, Some(END / 2));
    shard.file().refusal = Some(Errno::OverQuota);
    assert_eq!(handle.commit().await, Err(Errno::OverQuota));
    assert_eq!(seek().await, Some(END));
}

#[tokio::test(start_paused = true)]
async fn a_read_across_large_segments_ends_beside_a_writer_that_keeps_syncing() {
    /// A commit follows each of its answers.
    struct Busy(Shard);

    impl Link for Busy {
        fn capability(&self) -> Capability {
            self.0.capability()
        }

        async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
            sleep(Duration::from_millis(100)).await;
            let page = self.0.segments(first, count).await;
            self.0.truncate(self.0.attr().size + 1);
            page
        }

        async fn extents(&self, _: Range<u64>) -> Result<Option<SegmentPage>, Errno> {
            self.0.file().has_large_segments = false;
            let both = self.segments(0, 2).await;
            self.0.file().has_large_segments = true;
            both.map(Some)
        }

        async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
            self.0.commit(commit).await
        }
    }

    let (servers, shard, start) = (Servers::start(3), Shard::new(1), SEGMENT_BYTES - 1);
    shard.file().has_large_segments = true;
    Handle::open(&servers, &shard).save(start as usize, b"aa").await;
    let (reader, busy) = (Handle::open(&servers, &shard), Busy(shard.clone()));
    let read = reader.file.read(&busy, Caching::Cached, start, 2);
    let read = tokio::time::timeout(Duration::from_secs(120), read).await;
    assert_eq!(read.unwrap().unwrap(), &b"aa"[..]);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_objects_are_collected_gives_none_of_a_later_write() {
    const PIECE: usize = 1 << 20;
    let (servers, shard, far) = (Servers::start(3), Shard::new(1), SEGMENT_BYTES as usize);
    let writer = Handle::open(&servers, &shard);
    writer.save(far, &vec![1; PIECE]).await;
    let reader = Handle::open(&servers, &shard).file;
    let mut snapshot = reader.snapshot(&shard, 1..(far + PIECE) as u64).await.unwrap();
    reader.read_snapshot(&shard, Caching::Cached, &mut snapshot, 1).await.unwrap();
    servers.disks().for_each(|mut disk| disk.fragments.clear());
    writer.save(far, &vec![2; PIECE]).await;
    let rest = reader.read_snapshot(&shard, Caching::Cached, &mut snapshot, far).await;
    assert_eq!(rest.map(|it| it.last().copied()), Err(Errno::Io));
}
