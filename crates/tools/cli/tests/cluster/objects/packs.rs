//! Files that a client closes together, and that share one object.

use std::collections::{BTreeMap, HashSet};

use futures_util::future::try_join_all;
use shoal_erasure::Servers;
use shoal_proto::data::ObjectId;
use shoal_proto::object::{Depth, Part, Request};
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{FileId, NodeId};
use shoal_testkit::cluster;

use super::space::cost;
use super::*;

pub const FILES: u64 = 20;
pub const FILE_BYTES: u64 = 50_000;

/// Writes the files, and closes them while the session has to ask for credit.
pub fn write_together(cluster: &TestCluster) {
    write_together_of(cluster, FILE_BYTES);
}

fn write_together_of(cluster: &TestCluster, bytes: u64) {
    let user = User::of(cluster);
    let files = Vec::from_iter((0..FILES).map(|it| user.begin(it, it, bytes).unwrap()));
    // So that no grant comes before the last file has queued.
    let metadata_servers = cluster.names(Role::Meta);
    metadata_servers.iter().for_each(|server| cluster.pause(server));
    user.client.session().suspect_congestion();
    user.runtime.block_on(async {
        let mut closes = Box::pin(try_join_all(files.into_iter().map(File::close)));
        assert!(futures_util::poll!(&mut closes).is_pending());
        metadata_servers.iter().for_each(|server| cluster.resume(server));
        closes.await.unwrap();
    });
    assert_eq!(cluster.json("fsck")["objects"], 1);
}

#[test]
fn a_pack_shows_nobody_a_file_s_bytes_and_is_read_and_rebuilt_without_two_servers() {
    let cluster = cluster!(object: 7);
    write_together(&cluster);
    let stranger = User::of(&cluster);
    let (session, mut stolen) = (stranger.client.session(), Vec::new());
    let (map, servers) = (session.map(), Servers::new(session.endpoint()));
    let mut holders = BTreeMap::<u8, &str>::new();
    stranger.runtime.block_on(async {
        for &id in map.groups.servers.keys() {
            let inventory = Request::Inventory { after: None, depth: Depth::Index };
            for part @ Part { object, index } in
                servers.at(&map, id).list(&inventory).await.unwrap().0
            {
                let fragment = servers.at(&map, id).get(None, part, 0..object.blocks()).await;
                stolen.extend_from_slice(&fragment.unwrap().bytes);
                holders.insert(index, &map.nodes[&id].name);
            }
        }
    });
    let words = HashSet::<u64>::from_iter(
        (0..FILES).flat_map(|seed| (0..FILE_BYTES / 8).map(move |at| pattern::word(seed, at))),
    );
    let is_a_file_s = |bytes: &[u8]| words.contains(&u64::from_le_bytes(bytes.try_into().unwrap()));
    assert!(stolen.len() as u64 > FILES * FILE_BYTES && !stolen.windows(8).any(is_a_file_s));

    let lost = [holders[&0], holders[&1]];
    lost.iter().for_each(|server| cluster.kill(server));
    (0..FILES).for_each(|it| stranger.check(it, it, FILE_BYTES).unwrap());
    for server in lost {
        cluster.wipe(server);
        cluster.restart(server);
    }
    assert_whole_once_healthy(&cluster);
}

#[test]
fn a_pack_s_space_comes_back_when_most_of_its_files_are_deleted_and_the_rest_stay_as_they_were() {
    let cluster = cluster!(object: 7);
    write_together(&cluster);
    let (user, before) = (User::of(&cluster), all_used_bytes(&cluster));
    let stat = || user.runtime.block_on(user.client.paths(&user.caller).stat("/0")).unwrap();
    let written = stat();
    (3..FILES).for_each(|number| user.unlink(number));
    // The object servers need nobody's permission.
    for node in cluster.local().nodes().iter().filter(|node| node.role == Role::Meta) {
        let config = NodeConfig { squash_root: true, ..NodeConfig::load(&node.config).unwrap() };
        config.save(&node.config).unwrap();
        cluster.restart(&node.name);
    }
    eventually("emptied", 2 * READER_GRACE + TIMEOUT, || all_used_bytes(&cluster) < before / 3);
    assert_eq!((stat().modified, stat().changed), (written.modified, written.changed));
    (0..3).for_each(|it| User::of(&cluster).check(it, it, FILE_BYTES).unwrap());
    assert_whole_once_healthy(&cluster);
}

/// On all servers, in whole pages and with labels. `None` if one does not answer.
fn bytes_of_packs_and_moved_files(user: &User) -> Option<u64> {
    let session = user.client.session();
    let (map, servers) = (session.map(), Servers::new(session.endpoint()));
    let held_by = |&server: &NodeId| {
        let inventory = Request::Inventory { after: None, depth: Depth::Index };
        let (parts, rest) =
            user.runtime.block_on(servers.at(&map, server).list(&inventory)).ok()?;
        assert!(rest.is_none());
        let counts =
            |id: ObjectId| id.file == FileId::NONE || id.serial >= ObjectId::FIRST_FREEING_SERIAL;
        let objects = parts.into_iter().map(|part| part.object).filter(|it| counts(it.id));
        Some(
            objects
                .map(|it| u64::from(it.fragment_bytes() + 256).next_multiple_of(4096))
                .sum::<u64>(),
        )
    };
    map.groups.servers.keys().map(held_by).sum()
}

/// By itself each of these would be three copies of three pages, and eight more than the whole pack.
#[test]
fn the_small_files_that_are_left_in_a_pack_take_less_room_than_it_did_even_on_full_disks() {
    const BYTES: u64 = 9 << 10;
    let cluster = cluster!(object: 7);
    write_together_of(&cluster, BYTES);
    // Servers begin new log files when they restart, so these never hold anything but the pack.
    let servers = cluster.names(Role::Object);
    let logs = Vec::from_iter(servers.iter().flat_map(|server| log_files(&cluster, server)));
    reconfigure(&cluster, |config| config.capacity_bytes = Some(8 * MIB));
    let room = all_used_bytes(&cluster);
    let user = User::of(&cluster);
    let (before, mut numbers) = (cost(&user, 0), FILES..);
    let mut fill = |bytes| while user.write(numbers.next().unwrap(), 0, bytes).is_ok() {};
    [MIB, 100_000, BYTES].into_iter().for_each(&mut fill);
    (8..FILES).for_each(|number| user.unlink(number));
    eventually("moved", READER_GRACE + TIMEOUT, || {
        // What refused writes have left is freed meanwhile.
        fill(BYTES);
        (0..8).all(|number| cost(&user, number) != before)
    });
    let after = Vec::from_iter((0..8).map(|number| cost(&user, number)));
    assert!(after.iter().all(|it| (8 * BYTES..before).contains(it)), "{before}, then {after:?}");
    // The filling files do not count: what their refused writes left goes, and repairs take its room.
    eventually("room", 2 * READER_GRACE + TIMEOUT, || {
        let moved = bytes_of_packs_and_moved_files(&user);
        moved.is_some_and(|moved| allocated_bytes(&logs) + moved < room - room / 3)
    });
    (0..8).for_each(|it| User::of(&cluster).check(it, it, BYTES).unwrap());
}
