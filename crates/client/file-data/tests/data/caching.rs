//! What the cache saves, and what it must never serve. Read-ahead by strides is here too.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_file_data::{Link, SegmentPage};
use shoal_proto::Capability;
use shoal_proto::meta::{Commit, Committed};
use tokio::time::{Instant, sleep, timeout};

use crate::*;

async fn new_file(servers: &Servers, id: u64, len: usize) -> (Shard, Vec<u8>) {
    let (shard, bytes) = (Shard::new(id), noise(id, len));
    Handle::open(servers, &shard).save(0, &bytes).await;
    (shard, bytes)
}

fn client_with(servers: &Servers, read_memory_bytes: usize) -> Data {
    servers.client(Settings { read_memory_bytes, ..Settings::default() })
}

/// How many bytes the servers send for `work`, and for its read-ahead.
async fn fetched_by(servers: &Servers, work: impl Future) -> usize {
    let before = servers.bytes_read();
    work.await;
    sleep(Duration::from_secs(2)).await;
    servers.bytes_read() - before
}

fn requests(servers: &Servers) -> u64 {
    servers.disks().map(|disk| disk.requests).sum()
}

#[tokio::test(start_paused = true)]
async fn ranks_that_share_a_file_fetch_it_once_even_if_it_is_larger_than_the_cache() {
    let large = [48, 60, 80].map(|memory| (96 * MIB, memory));
    for (len, memory) in [(100 * KIB, 48), (2 * MIB, 48)].into_iter().chain(large) {
        let servers = Servers::start(12);
        let (shard, bytes) = new_file(&servers, 1, len).await;
        servers.set_speed(100);
        let handle = Handle::of(&client_with(&servers, memory * MIB), &shard);
        let ranks = join_all((0..21).map(|_| handle.assert_holds(&bytes)));
        let fetched = fetched_by(&servers, ranks).await;
        assert!(fetched <= len + KIB, "{fetched} bytes for {len}, with {memory} MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_does_not_flush_a_file_that_is_read_again_and_again() {
    let servers = Servers::start(12);
    let (small, small_bytes) = new_file(&servers, 1, 3 * MIB).await;
    let (large, large_bytes) = new_file(&servers, 2, 96 * MIB).await;
    let client = client_with(&servers, 48 * MIB);
    let stream = async || Handle::of(&client, &large).assert_holds(&large_bytes).await;
    let start = async || Handle::of(&client, &small).assert_holds(&small_bytes).await;
    start().await;
    assert_eq!(fetched_by(&servers, start()).await, 0);
    stream().await;
    assert_eq!(fetched_by(&servers, start()).await, 0);
    let again = fetched_by(&servers, stream()).await;
    assert!(
        again >= 48 * MIB,
        "the cache kept more than its memory: only {again} bytes came again"
    );
}

#[tokio::test(start_paused = true)]
async fn a_direct_reader_gets_read_ahead_but_neither_uses_nor_fills_the_cache() {
    let servers = Servers::start(12);
    let (shard, bytes) = new_file(&servers, 1, 24 * MIB).await;
    let handle = Handle::open(&servers, &shard);
    let direct = async || {
        for offset in (0..bytes.len()).step_by(128 * KIB) {
            let read = handle.file.read(&shard, Caching::Direct, offset as u64, 128 * KIB);
            assert!(read.await.unwrap() == bytes[offset..][..128 * KIB]);
        }
    };
    let before = requests(&servers);
    assert_eq!(fetched_by(&servers, direct()).await, bytes.len());
    assert!(requests(&servers) - before < 32);
    assert_eq!(fetched_by(&servers, handle.assert_holds(&bytes)).await, bytes.len());
    assert_eq!(fetched_by(&servers, direct()).await, bytes.len());
}

#[tokio::test(start_paused = true)]
async fn ranks_read_rightly_with_little_memory_or_none() {
    let servers = Servers::start(12);
    let (shard, bytes) = new_file(&servers, 1, 9 * MIB + 77).await;
    servers.kill(3);
    for memory in [0, 1, 20 * KIB, 3 * MIB] {
        let handle = Handle::of(&client_with(&servers, memory), &shard);
        join_all((0..3).map(|_| handle.assert_holds(&bytes))).await;
    }
}

/// One file's extents, under another's capability.
struct Foreign<'a>(&'a Shard, Capability);

impl Link for Foreign<'_> {
    fn capability(&self) -> Capability {
        self.1
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        self.0.segments(first, count).await
    }

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        self.0.commit(commit).await
    }
}

#[tokio::test(start_paused = true)]
async fn the_capability_of_another_file_gets_nothing_from_the_cache() {
    let servers = Servers::start(12);
    let (shard, bytes) = new_file(&servers, 1, MIB).await;
    let handle = Handle::open(&servers, &shard);
    handle.assert_holds(&bytes).await;
    servers.disks().for_each(|mut disk| disk.fragments.clear());
    handle.assert_holds(&bytes).await;
    let foreign = Foreign(&shard, Shard::new(2).capability());
    assert_eq!(handle.file.read(&foreign, Caching::Cached, 0, KIB).await, Err(Errno::Io));
}

#[tokio::test(start_paused = true)]
async fn an_overwrite_shows_at_once_and_only_its_bytes_are_fetched() {
    let servers = Servers::start(12);
    let (shard, mut bytes) = new_file(&servers, 1, 4 * MIB).await;
    let reader = Handle::open(&servers, &shard);
    reader.assert_holds(&bytes).await;
    bytes[MIB..2 * MIB].copy_from_slice(&noise(2, MIB));
    Handle::open(&servers, &shard).save(MIB, &bytes[MIB..2 * MIB]).await;
    assert_eq!(fetched_by(&servers, reader.assert_holds(&bytes)).await, MIB);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_cancelled_fails_nobody_who_shared_its_fetch() {
    let servers = Servers::start(12);
    let (shard, bytes) = new_file(&servers, 1, 8 * MIB).await;
    servers.set_speed(1);
    let handle = Handle::open(&servers, &shard);
    let read = || handle.read(MIB, 256 * KIB);
    let (cancelled, shared) =
        tokio::join!(biased; timeout(Duration::from_millis(50), read()), read());
    assert!(cancelled.is_err());
    assert!(shared.unwrap() == bytes[MIB..][..256 * KIB]);
    assert!(read().await.unwrap() == bytes[MIB..][..256 * KIB]);
    assert_eq!(fetched_by(&servers, read()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn slices_are_fetched_ahead_and_little_else_is() {
    let servers = Servers::start(12);
    let (shard, bytes) = new_file(&servers, 1, 128 * MIB).await;
    servers.set_speed(10);
    for (reads, len, step) in [(4, 64 * KIB, 2 * MIB), (1, 47_008, 6 * 47_008), (2, MIB, 9 * MIB)] {
        let handle = Handle::open(&servers, &shard);
        let slices = (3 * MIB..bytes.len() - reads * len).step_by(step);
        let offsets =
            Vec::from_iter(slices.flat_map(|at| (0..reads).map(move |nth| at + nth * len)));
        let (wanted, began) = (offsets.len() * len, Instant::now());
        let work = async {
            for &offset in &offsets {
                assert!(handle.read(offset, len).await.unwrap() == bytes[offset..][..len]);
            }
            let disks_at_work = (wanted / MIB) as f64 / 10.0 / began.elapsed().as_secs_f64();
            assert!(disks_at_work > 1.8, "{disks_at_work} disks for reads of {len}");
        };
        let fetched = fetched_by(&servers, work).await;
        assert!(fetched <= wanted * 3 / 2, "{fetched} bytes for {wanted} in reads of {len}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_on_slow_servers_asks_for_no_more_than_its_window() {
    let servers = Servers::start(12);
    let files = join_all((1..=12).map(|id| new_file(&servers, id, 16 * MIB))).await;
    servers.set_speed(2);
    let (client, before) = (servers.client(Settings::default()), requests(&servers));
    let ranks = join_all(files.iter().map(async |(shard, bytes)| {
        let handle = Handle::of(&client, shard);
        for offset in (0..bytes.len()).step_by(MIB) {
            assert!(handle.read(offset, MIB).await.unwrap() == bytes[offset..][..MIB]);
        }
    }));
    let watch = async {
        sleep(Duration::from_millis(400)).await;
        assert_eq!(requests(&servers) - before, 24, "each request is for 1 MiB");
    };
    tokio::join!(ranks, watch);
}

#[tokio::test(start_paused = true)]
async fn a_mirrored_file_takes_its_memory_once_and_is_evicted_like_any_other() {
    for (servers, memory) in [(3, 64), (6, 64), (12, 64), (6, 24)] {
        let servers = Servers::start(servers);
        let (shard, mut bytes) = new_file(&servers, 1, 33 * MIB + 77).await;
        Handle::open(&servers, &shard).save(5_000_001, &[7; 3000]).await;
        bytes[5_000_001..][..3000].fill(7);
        let handle = Handle::of(&client_with(&servers, memory * MIB), &shard);
        let records = || {
            let starts = (0..).step_by(10_000).zip(bytes.chunks(10_000));
            starts.map(|(start, record)| (start..start + record.len() as u64, record))
        };
        let mirror =
            async |range| handle.file.mirror(&shard, shard.attr().version, range).await.unwrap();
        for (range, record) in records() {
            assert!(mirror(range.clone()).await.hold(range).unwrap() == record);
        }
        let mirror = mirror(0..1).await;
        let present: usize = records().filter_map(|it| mirror.hold(it.0)).map(|it| it.len()).sum();
        if memory * MIB < bytes.len() {
            assert!(present <= memory * MIB / 4 * 3);
        } else {
            assert_eq!(present, bytes.len());
            assert_eq!(fetched_by(&servers, handle.assert_holds(&bytes)).await, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_a_small_file_brings_all_of_it() {
    let servers = Servers::start(6);
    let (shard, bytes) = new_file(&servers, 1, 200 * KIB).await;
    let handle = Handle::open(&servers, &shard);
    fetched_by(&servers, handle.file.read(&shard, Caching::Cached, 0, 8)).await;
    assert_eq!(fetched_by(&servers, handle.assert_holds(&bytes)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn slices_that_are_mirrored_are_fetched_ahead_too() {
    const STEP: u64 = 259_204;
    let servers = Servers::start(6);
    let (shard, _) = new_file(&servers, 1, 16 * MIB).await;
    let handle = Handle::open(&servers, &shard);
    for start in (0..10).map(|nth| 70_000 + nth * STEP) {
        let slice = handle.file.mirror(&shard, shard.attr().version, start..start + 4);
        fetched_by(&servers, slice).await;
    }
    servers.disks().for_each(|mut disk| disk.fragments.clear());
    assert!(handle.read(70_000 + 10 * STEP as usize, 4).await.is_ok());
}
