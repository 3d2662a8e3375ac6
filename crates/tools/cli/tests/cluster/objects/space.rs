//! Space is given back, and only when nothing needs it.

use std::time::Instant;

use shoal_proto::Rights;
use shoal_proto::data::{Extent, Source};
use shoal_proto::meta::{Answer, Query, SetAttr};
use shoal_proto::timeouts::{EVICTION_TIMEOUT, READER_GRACE};
use shoal_testkit::cluster;

use super::*;

const DISK_BYTES: u64 = 64 * MIB;
const FILE_BYTES: u64 = 8 * MIB;
/// For the labels and tables of contents of such a file.
const LABEL_BYTES: u64 = MIB / 4;
/// What it takes on three servers.
const KEPT_BYTES: u64 = 12 * MIB + LABEL_BYTES;
/// No server is slow for taking less, by `docs/design/data.md`.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(600);

#[test]
fn space_comes_back_from_unlinks_overwrites_and_dead_writers_but_not_from_slow_ones() {
    let cluster = cluster!(object: 3);
    let user = User::of(&cluster);
    write_files(&cluster, 1..13);
    user.write(0, 1, 8 * MIB).unwrap();
    let before = all_used_bytes(&cluster);
    let (dead, slow) = (User::of(&cluster), User::of(&cluster));
    let (lost, open) =
        (dead.begin(20, 20, 32 * MIB).unwrap(), slow.begin(21, 21, 8 * MIB).unwrap());
    eventually("uploads", TIMEOUT, || all_used_bytes(&cluster) > before + 40 * MIB);
    std::mem::forget(lost);
    drop(dead);

    (1..13).for_each(|number| user.unlink(number));
    let found = cluster.json("fsck");
    assert!(found["orphan_objects"] != 0 && found["missing_objects"] == 0, "{found}");
    user.write(0, 2, 8 * MIB).unwrap();

    let limit = EVICTION_TIMEOUT + Duration::from_secs(120);
    eventually("collected", limit, || all_used_bytes(&cluster) <= 2 * KEPT_BYTES);
    slow.runtime.block_on(open.close()).unwrap();
    assert_whole_once_healthy(&cluster);
    assert_eq!(cluster.json("fsck")["orphan_objects"], 0);
    User::of(&cluster).check(0, 2, 8 * MIB).unwrap();
    User::of(&cluster).check(21, 21, 8 * MIB).unwrap();
}

#[test]
fn truncating_files_to_a_byte_frees_their_objects() {
    let cluster = cluster!(object: 3);
    let (user, sizes) = (User::of(&cluster), [100 << 10, 700 << 10, 8 * MIB, 40 * MIB]);
    for (number, size) in (0..).zip(sizes) {
        user.write(number, number, size).unwrap();
        user.runtime.block_on(async {
            let found = user.client.paths(&user.caller).stat(format!("/{number}")).await.unwrap();
            let set = SetAttr { size: Some(1), ..SetAttr::default() };
            user.client.set_attr(&user.caller, found.file, set).await.unwrap();
        });
    }
    eventually("collected", READER_GRACE + TIMEOUT, || all_used_bytes(&cluster) == 0);
    let reader = User::of(&cluster);
    (0..sizes.len() as u64).for_each(|number| reader.check(number, number, 1).unwrap());
}

#[test]
fn a_server_that_was_down_for_a_sweep_deletes_its_share_when_it_returns() {
    let cluster = cluster!(object: 3);
    write_files(&cluster, 0..6);
    // By now its fragments have been judged live, and it has no reason to ask again.
    std::thread::sleep(Duration::from_secs(10));
    cluster.pause("object2");
    let user = User::of(&cluster);
    (0..6).for_each(|number| user.unlink(number));
    let is_empty = |server| used_bytes(&cluster, server) == 0;
    eventually("swept", TIMEOUT, || is_empty("object0") && is_empty("object1"));
    assert!(!is_empty("object2"));
    cluster.resume("object2");
    eventually("judged", TIMEOUT, || is_empty("object2"));
}

#[test]
fn full_disks_give_enospc_lose_nothing_and_take_writes_again_after_an_unlink() {
    fill_and_empty(|_, _| {});
}

#[test]
fn two_disks_that_fill_while_the_third_is_stuck_give_enospc_and_waste_nothing() {
    fill_and_empty(|cluster, number| match number {
        0 => cluster.pause("object2"),
        5 => cluster.resume("object2"),
        _ => {}
    });
}

/// Writes files to three small disks until one is refused, and calls `before` with each number.
///
/// How many fit depends on their codes. A client that has waited for a server writes two copies
/// on the others for a while, and no third disk can relieve those two. So the count is required
/// up to the first such wait, and full disks and an exact account in any case.
fn fill_and_empty(before: impl Fn(&TestCluster, u64)) {
    let cluster = cluster!(object: 3);
    reconfigure(&cluster, |config| config.capacity_bytes = Some(DISK_BYTES));
    let (user, servers) = (User::of(&cluster), cluster.names(Role::Object));
    let (mut fullest, mut first_wait) = ([0; 3], None);
    let is_refused = |&number: &u64| {
        before(&cluster, number);
        let (began, lacked_one) = (Instant::now(), lacks_a_server(&user));
        let written = user.write(number, number, FILE_BYTES);
        if lacked_one || lacks_a_server(&user) || began.elapsed() >= SHORTEST_TIMEOUT {
            first_wait.get_or_insert(number);
        }
        for (most, server) in fullest.iter_mut().zip(&servers) {
            *most = used_bytes(&cluster, server).max(*most);
        }
        written.is_err_and(|errno| errno == Errno::NoSpace || panic!("{errno}"))
    };
    let stored = (0..40).find(is_refused).expect("320 MiB went into 192");

    // Any two disks with room can take a file. What the refused one left may be gone already.
    fullest.sort_unstable();
    assert!(fullest[1] >= DISK_BYTES - FILE_BYTES - MIB, "refused with {fullest:?} in use");
    assert!(fullest[2] <= DISK_BYTES + MIB, "{fullest:?}");
    let (reader, unhindered) = (User::of(&cluster), first_wait.unwrap_or(u64::MAX).min(12));
    assert!(stored >= unhindered, "full after {stored} files");
    let costs = Vec::from_iter((0..stored).map(|number| cost(&reader, number)));
    let (wide, rest) = costs.split_at(unhindered as usize);
    assert!(wide.iter().all(|&cost| cost == FILE_BYTES * 3 / 2), "narrowed for nothing: {costs:?}");
    assert!(rest.iter().all(|&cost| cost <= FILE_BYTES * 2), "{costs:?}");
    let holds_only = |costs: &[u64]| {
        all_used_bytes(&cluster) <= costs.iter().map(|cost| cost + LABEL_BYTES).sum()
    };
    eventually("no waste", TIMEOUT, || holds_only(&costs));
    (0..stored).for_each(|number| reader.check(number, number, FILE_BYTES).unwrap());

    (1..=stored).for_each(|number| user.unlink(number));
    eventually("room", TIMEOUT, || holds_only(&costs[..1]));
    eventually("a write", TIMEOUT, || user.write(50, 50, 32 * MIB).is_ok());
    User::of(&cluster).check(0, 0, FILE_BYTES).unwrap();
    assert_whole_once_healthy(&cluster);
}

fn lacks_a_server(user: &User) -> bool {
    let map = user.client.map();
    !map.groups.servers.keys().all(|&server| map.is_up(server))
}

/// The bytes of all fragments of a file of one segment.
pub fn cost(user: &User, number: u64) -> u64 {
    let segments = user.runtime.block_on(async {
        let file = user.client.paths(&user.caller).stat(format!("/{number}")).await.unwrap().file;
        let capability = access::open(&user.client.session(), file, Rights::READ).await.unwrap();
        let query = Query::Segments { capability, first: 0, count: 1 };
        match user.client.query(file.shard(), &user.caller, query).await {
            Ok(Answer::Segments { segments, .. }) => segments,
            other => panic!("{other:?}"),
        }
    });
    let cost = |extent: &Extent| match extent.source {
        Source::Object { object, .. } => {
            u64::from(object.fragment_bytes()) * u64::from(object.placement.fragments())
        }
        Source::Inline(_) => 0,
    };
    segments.iter().flat_map(|segment| &segment.extents).map(cost).sum()
}
