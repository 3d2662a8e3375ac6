//! Files that wait for credit together.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_proto::data::{Extent, ObjectId};
use tokio::time::{Instant, sleep};

use super::*;

fn busy_servers(count: u32) -> Servers {
    let mut servers = Servers::start(count);
    servers.line = Duration::from_millis(5);
    servers
}

/// One client saves a file of each size at once. File `n` has the bytes of seed `n`.
async fn save_together(servers: &Servers, sizes: &[usize]) -> Vec<Shard> {
    let client = servers.client(Settings::default());
    let save = async |(id, &len)| {
        let shard = Shard::new(id);
        Handle::of(&client, &shard).save(0, &noise(id, len)).await;
        shard
    };
    join_all((1..).zip(sizes).map(save)).await
}

async fn assert_all_hold(servers: &Servers, shards: &[Shard], sizes: &[usize]) {
    for ((id, shard), &len) in (1..).zip(shards).zip(sizes) {
        Handle::open(servers, shard).assert_holds(&noise(id, len)).await;
    }
}

fn is_inline(shard: &Shard) -> bool {
    shard.file().extents.values().all(Extent::is_inline)
}

#[tokio::test(start_paused = true)]
async fn a_node_s_files_make_one_object_and_each_is_read_for_little_more_than_its_size() {
    for len in [9 * KIB, 16 * KIB, 68 * KIB] {
        let (servers, sizes) = (busy_servers(12), [len; 21]);
        let shards = save_together(&servers, &sizes).await;
        assert!(servers.disks().map(|disk| disk.fragments.len()).sum::<usize>() <= 10, "{len}");
        assert!(servers.bytes_written() * 100 <= 21 * len * 138, "{len}");
        assert_all_hold(&servers, &shards, &sizes).await;
        assert!(servers.bytes_read() <= 21 * (len + 6 * KIB), "{len}");
    }
}

#[tokio::test(start_paused = true)]
async fn shares_of_any_size_read_back_without_any_two_servers() {
    for seed in 0..20 {
        let (servers, mut rng) = (busy_servers(12), fastrand::Rng::with_seed(seed));
        let sizes = Vec::from_iter((0..40).map(|_| 9 * KIB + rng.usize(..100 * KIB)));
        let shards = save_together(&servers, &sizes).await;
        assert!(shards.iter().filter(|shard| shard.objects()[0].is_pack()).count() >= 39);
        (0..2).for_each(|_| servers.kill(rng.usize(..12)));
        assert_all_hold(&servers, &shards, &sizes).await;
        let (part, whole) = (777..sizes[0] - 5, noise(1, sizes[0]));
        let read = Handle::open(&servers, &shards[0]).read(part.start, part.len()).await;
        assert!(read.unwrap() == whole[part]);
    }
}

#[tokio::test(start_paused = true)]
async fn what_may_stay_inline_does_so_in_a_crowd_too() {
    for (servers, len) in [(busy_servers(12), 8 * KIB), (busy_servers(5), 64 * KIB)] {
        let shards = save_together(&servers, &[len; 21]).await;
        assert!(shards.iter().all(is_inline) && servers.bytes_written() == 0);
        assert!(shards.iter().all(|shard| shard.file().commits[0].abandon_below == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_meets_trouble_goes_again_as_a_pack_and_its_files_abandon_the_earlier_ones() {
    let (servers, sizes) = (busy_servers(12), [9 * KIB, 40 * KIB, 50 * KIB]);
    (0..5).for_each(|server| servers.kill(server));
    let shards = save_together(&servers, &sizes).await;
    let pack = shards[0].objects()[0].stored();
    assert!(pack.is_pack() && pack.id.serial > 1);
    assert!(shards.iter().all(|shard| shard.objects()[0].stored() == pack));
    assert!(shards.iter().all(|shard| shard.file().commits[0].abandon_below > pack.id.serial));
    assert_all_hold(&servers, &shards, &sizes).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_all_servers_leaves_a_node_s_files_one_object_in_the_full_code() {
    for outage_ms in [300, 1500, 2500, 10_000, 100_000] {
        let (servers, sizes) = (busy_servers(12), [68 * KIB; 21]);
        servers.disks().for_each(|mut disk| disk.is_broken = true);
        let restart = async {
            sleep(Duration::from_millis(outage_ms)).await;
            servers.restart_all();
        };
        let (shards, ()) = tokio::join!(save_together(&servers, &sizes), restart);
        let fragments: usize = servers.disks().map(|disk| disk.fragments.len()).sum();
        assert_eq!(fragments, 10, "{outage_ms}");
        // A server that has failed is left alone for half a second.
        let requests: u64 = servers.disks().map(|disk| disk.requests).sum();
        assert!(requests <= 12 * (2 + outage_ms / 500), "{requests} in {outage_ms}");
        assert_all_hold(&servers, &shards, &sizes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_has_failed_is_not_made_again_while_its_other_fragments_are_on_their_way() {
    let (servers, sizes) = (busy_servers(12), [68 * KIB; 21]);
    servers.set_speed(1);
    servers.disks().take(3).for_each(|mut disk| disk.is_broken = true);
    let most_requests = || servers.disks().map(|disk| disk.requests).max();
    let before_any_is_stored = async {
        sleep(Duration::from_millis(150)).await;
        assert_eq!(most_requests(), Some(1));
    };
    let (shards, ()) = tokio::join!(save_together(&servers, &sizes), before_any_is_stored);
    assert!(shards[0].objects()[0].id.serial <= 3);
    assert_all_hold(&servers, &shards, &sizes).await;
}

#[tokio::test(start_paused = true)]
async fn files_go_by_themselves_as_copies_if_too_few_servers_answer_for_a_code() {
    for (count, broken, within_s) in [(3, 1, 1), (6, 3, 15), (12, 9, 15)] {
        let (servers, sizes, began) = (busy_servers(count), [100 * KIB; 3], Instant::now());
        servers.disks().take(broken).for_each(|mut disk| disk.is_broken = true);
        let shards = save_together(&servers, &sizes).await;
        assert!(began.elapsed().as_secs() < within_s);
        assert_all_hold(&servers, &shards, &sizes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn there_is_no_pack_of_few_bytes_or_of_files_that_need_not_wait_or_without_a_code() {
    for (servers, sizes) in [
        (busy_servers(12), [10 * KIB; 3]),
        (Servers::start(12), [100 * KIB; 3]),
        (busy_servers(2), [100 * KIB; 3]),
    ] {
        let shards = save_together(&servers, &sizes).await;
        assert!(shards.iter().all(|shard| !shard.objects()[0].is_pack()));
        assert_all_hold(&servers, &shards, &sizes).await;
    }
}

/// Their keeper has found room only for the shares.
#[tokio::test(start_paused = true)]
async fn files_that_have_grown_too_large_for_one_pack_still_leave_theirs() {
    let (servers, first, step) = (busy_servers(12), 40 * KIB, 10 * KIB);
    let shards = save_together(&servers, &[first; 4]).await;
    let pack = shards[0].objects()[0].stored();
    assert!(shards.iter().all(|shard| shard.objects()[0].stored() == pack));
    let sizes = [first + 70 * step; 4];
    for (id, shard) in (1..).zip(&shards) {
        let (handle, bytes) = (Handle::open(&servers, shard), noise(id, sizes[0]));
        for offset in (first..sizes[0]).step_by(step) {
            handle.save(offset, &bytes[offset..][..step]).await;
        }
    }
    let keeper = servers.client(Settings::default()).for_freeing(ObjectId::FIRST_FREEING_SERIAL);
    let files = Vec::from_iter(shards.iter().map(|it| (Handle::of(&keeper, it).file, it.clone())));
    keeper.evacuate(pack.id, None, &files).await.unwrap();
    let moved = shards.iter().flat_map(Shard::objects).map(|object| object.stored());
    let moved = moved.filter(|object| object.id.serial >= ObjectId::FIRST_FREEING_SERIAL);
    let moved = BTreeMap::from_iter(moved.map(|object| (object.id, object.len)));
    assert!(moved.values().sum::<u32>() <= pack.len, "{moved:?}");
    for object in shards.iter().flat_map(Shard::objects) {
        assert!(object.is_well_formed() && object.stored() != pack, "{object:?}");
    }
    assert_all_hold(&servers, &shards, &sizes).await;
}
