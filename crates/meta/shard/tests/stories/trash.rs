//! Kept files give way to writes.

use std::time::Duration;

use shoal_namespace::{Batch, Record, Step};
use shoal_proto::data::{Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::full_disks::FullDisks;
use shoal_proto::meta::{Answer, Change, Query, Refusal};
use shoal_proto::pool::PoolName;
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::timeouts::{READER_GRACE, TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::undelete::{Deletion, FindDeletions};
use shoal_proto::{Errno, FileId, Kind, SessionId, ShardId, Timestamp};
use shoal_shard::Input;

use crate::limits::{commit, extent};
use crate::world::*;

fn keeping_world(shards: u16) -> World {
    let mut world = World::new(shards, 1);
    let (retention, project) = (Some(Duration::from_secs(3600)), Account::Project(0));
    let keep = SetLimit { retention, ..SetLimit::hard(project, None, None) };
    world.change(Change::SetLimit(keep)).unwrap();
    world.pass(TRASH_PERIOD);
    world
}

fn discard(world: &mut World, dir: FileId, text: &str) -> FileId {
    let file = world.make(dir, text, Kind::File).attr.file;
    world.change(Change::Unlink { dir, name: name(text) }).unwrap();
    file
}

fn is_there(world: &World, file: FileId) -> bool {
    world.view(file.shard()).attr(file).is_some()
}

#[test]
fn a_refused_writer_waits_until_a_file_that_was_just_deleted_is_gone() {
    let (mut world, shard) = (keeping_world(1), ShardId(0));
    let file = discard_in(&mut world, "file", 0, 1);
    fill(&mut world, 0, false);

    let refusal = (0..TRASH_PATIENCE.div_duration_f64(TRASH_PERIOD) as u32).find_map(|_| {
        world.pass(TRASH_PERIOD);
        world.query(shard, Query::RoomInPool(PoolName::default())).err()
    });
    assert_eq!(refusal, Some(Refusal::Errno(Errno::NoSpace)));
    assert!(!is_there(&world, file), "the writer gave up too soon");
}

#[test]
fn on_a_full_metadata_disk_a_create_is_refused_at_once_if_nothing_is_kept() {
    shoal_testkit::known_bug::always("first-enospc-comes-late", || {
        let mut world = keeping_world(2);
        world.is_short_of_space = true;
        let call = world.begin(create(ROOT, "new", Kind::File));
        world.pass(TRASH_PATIENCE / 2);
        let reply = world.poll(&call).ok_or("the create still waits")?;
        assert_eq!(reply.result, Err(Errno::NoSpace.into()));
        Ok(())
    });
}

#[test]
fn on_a_full_metadata_disk_a_create_waits_for_another_shards_kept_files() {
    let mut world = keeping_world(2);
    let dir = world.split_dir(ROOT, "dir");
    let kept = discard(&mut world, dir, "kept");
    let is_elsewhere = |it: &String| world.locate(dir, &name(it)) != kept.shard();
    let elsewhere = (1..100).map(|it| it.to_string()).find(is_elsewhere).unwrap();
    world.is_short_of_space = true;
    let (call, began) = (world.begin(create(dir, &elsewhere, Kind::File)), world.now);
    while is_there(&world, kept) {
        assert!(world.poll(&call).is_none(), "the create was refused while a file was kept");
        world.pass(TRASH_PERIOD);
        world.answer_recalls();
    }
    world.pass(began + TRASH_PATIENCE + 2 * TRASH_PERIOD - world.now);
    assert_eq!(world.poll(&call).unwrap().result, Err(Errno::NoSpace.into()));
    // Nothing is left to free, so the next create is refused at once.
    let call = world.begin(create(dir, &elsewhere, Kind::File));
    world.pass(TRASH_PERIOD / 2);
    assert_eq!(world.poll(&call).unwrap().result, Err(Errno::NoSpace.into()));
}

/// A kept file of `count` objects. The last lies in `group`, and the others in a group whose disks never fill.
fn discard_in(world: &mut World, text: &str, group: u32, count: u64) -> FileId {
    let node = world.make(ROOT, text, Kind::File);
    let (file, session) = (node.attr.file, world.session);
    let extents = (0..count).map(|serial| {
        let group = PlacementGroupId(if serial + 1 == count { group } else { 99 });
        let placement = Placement { group, positions: 0b111, needed: 1 };
        let id = ObjectId { file, session, serial };
        extent(Object { id, len: 1 << 20, placement, members: 0 }, serial << 20, 1 << 20)
    });
    for page in Vec::from_iter(extents).chunks(100) {
        world
            .change(commit(node.opened.as_ref().unwrap().capability, vec![], page.into()))
            .unwrap();
    }
    world.change(Change::Unlink { dir: ROOT, name: name(text) }).unwrap();
    file
}

/// The first server of `group` is full. If it `is_rebuilt`, it needs room though no write is refused.
fn fill(world: &mut World, group: u32, is_rebuilt: bool) {
    let mut disks = FullDisks::default();
    disks.by_pool.entry(PoolName::DEFAULT).or_default().extend([(PlacementGroupId(group), 0)]);
    disks.rebuilt.extend(is_rebuilt.then_some((PlacementGroupId(group), 0)));
    world.shards().for_each(|it| world.input(it, Input::FullDisks(disks.clone().into())));
}

/// Plays a refused writer for `span`. Returns whether it was told to wait all that time.
fn be_refused_for(world: &mut World, span: Duration) -> bool {
    let (end, mut may_wait) = (world.now + span, true);
    while world.now < end {
        may_wait &= world.query(ShardId(0), Query::RoomInPool(PoolName::default())).is_ok();
        world.pass(TRASH_PERIOD);
        world.answer_recalls();
    }
    may_wait
}

#[test]
fn no_file_gives_way_on_a_writers_word_alone() {
    let mut world = keeping_world(1);
    let file = discard_in(&mut world, "file", 0, 1);
    assert!(be_refused_for(&mut world, 4 * TRASH_PERIOD), "the map may yet show a full disk");
    assert!(!be_refused_for(&mut world, TRASH_PATIENCE));
    assert!(is_there(&world, file));
}

#[test]
fn only_the_files_that_lie_on_a_full_disk_give_way() {
    let mut world = keeping_world(1);
    let files = [
        discard_in(&mut world, "on the full disk", 0, 1),
        discard_in(&mut world, "with its tail there", 0, 2500),
        discard_in(&mut world, "in another pool", 1, 2500),
        discard(&mut world, ROOT, "empty"),
    ];
    fill(&mut world, 0, true);
    assert!(!be_refused_for(&mut world, TRASH_PATIENCE), "no more room can come");
    assert_eq!(files.map(|it| is_there(&world, it)), [false, false, true, true]);
}

#[test]
fn a_full_disk_costs_no_file_until_a_writer_tells_some_shard_that_it_is_refused() {
    let mut world = keeping_world(2);
    let file = discard_in(&mut world, "file", 0, 1);
    fill(&mut world, 0, false);
    world.pass(TRASH_PATIENCE);
    assert!(is_there(&world, file));
    for _ in 0..40 {
        _ = world.query(ShardId(1 - file.shard().0), Query::RoomInPool(PoolName::default()));
        world.pass(TRASH_PERIOD);
    }
    assert!(!is_there(&world, file));
}

#[test]
fn a_write_that_one_pool_refuses_costs_another_full_pool_no_file() {
    let (mut world, mut disks) = (keeping_world(2), FullDisks::default());
    let pools: [PoolName; 2] = ["safe", "scratch"].map(|it| it.parse().unwrap());
    let files = [0, 1].map(|group| {
        let full = disks.by_pool.entry(pools[group as usize]).or_default();
        full.extend([(PlacementGroupId(group), 0)]);
        discard_in(&mut world, &group.to_string(), group, 1)
    });
    world.shards().for_each(|it| world.input(it, Input::FullDisks(disks.clone().into())));
    world.pass(TRASH_PATIENCE);
    for _ in 0..40 {
        _ = world.query(ShardId(0), Query::RoomInPool(pools[0]));
        world.pass(TRASH_PERIOD);
    }
    assert_eq!(files.map(|it| is_there(&world, it)), [false, true]);
}

#[test]
fn a_failover_neither_ends_a_writers_wait_nor_doubles_it() {
    let mut world = keeping_world(1);
    world.pass(TRASH_PATIENCE);
    let file = discard_in(&mut world, "file", 0, 1);
    fill(&mut world, 0, true);
    assert!(be_refused_for(&mut world, TRASH_PATIENCE / 2));
    assert!(is_there(&world, file), "its grace period is not over");
    world.fail_over(ShardId(0));
    assert!(be_refused_for(&mut world, TRASH_PATIENCE / 4));
    assert!(!is_there(&world, file));
}

fn deletions_in(world: &mut World, dir: FileId) -> Vec<Deletion> {
    let find = FindDeletions {
        dirs: vec![dir],
        first_serial: 0,
        since: TRASH_PATIENCE,
        knows_level_5: true,
    };
    let shards = world.shards();
    let ask = |shard| match world.query(shard, Query::Deletions(find.clone())) {
        Ok(Answer::Deletions { page, next: None }) => page,
        other => panic!("{other:?}"),
    };
    shards.flat_map(ask).collect()
}

#[test]
fn the_deletions_of_a_name_rank_as_they_happened_on_whichever_shards() {
    let mut world = keeping_world(4);
    let (results, drafts) = (world.mkdir(ROOT, "results"), world.split_dir(ROOT, "drafts"));
    let mut files = Vec::new();
    for turn in 0..20 {
        files.push(world.make(drafts, &turn.to_string(), Kind::File).attr.file);
        world.change(rename(drafts, &turn.to_string(), results, "result")).unwrap();
        if turn % 3 == 1 {
            world.change(Change::Unlink { dir: results, name: name("result") }).unwrap();
        }
        if turn == 9 {
            world.change(Change::Split { dir: results, stripes: 0 }).unwrap();
        }
    }
    let mut deletions = deletions_in(&mut world, results);
    deletions.sort_by_key(|it| it.filing.unwrap().rank);
    assert_eq!(Vec::from_iter(deletions.iter().map(|it| it.entry.file)), files);
}

#[test]
fn a_new_shard_knows_the_retention_times_as_soon_as_it_takes_changes() {
    let mut world = keeping_world(2);
    // No round of the quota master's can end.
    world.deaf = Some(ShardId(1));
    world.change(Change::SetLimit(SetLimit::hard(Account::User(5), None, Some(9)))).unwrap();
    world.pass(TRASH_PERIOD);
    let new = world.add_shard();
    world.tell_of_shards(ShardId(0), 3);
    world.pass(4 * TRASH_PERIOD);
    assert_eq!(world.view(new).retention(0), world.view(ShardId(0)).retention(0));
}

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

#[test]
fn a_wrong_wall_clock_neither_shortens_nor_lengthens_the_time_of_kept_files() {
    let (mut world, shard, retention) = (keeping_world(1), ShardId(0), Duration::from_secs(70));
    let hard = SetLimit::hard(Account::Project(0), None, None);
    world.change(Change::SetLimit(SetLimit { retention: Some(retention), ..hard })).unwrap();
    let mut files = Vec::new();
    for (turn, years) in [1, 0, 2, 3].into_iter().enumerate() {
        files.push(discard(&mut world, ROOT, &turn.to_string()));
        world.wall_lead = years * YEAR;
        if turn % 2 == 1 {
            world.fail_over(shard);
        }
        world.pass(2 * TRASH_PERIOD);
    }
    world.pass(retention / 2);
    assert_eq!(deletions_in(&mut world, ROOT).len(), files.len());

    // No leader lasts for a whole retention time, and nobody changes anything.
    world.wall_lead = Duration::ZERO;
    for _ in 0..3 {
        world.fail_over(shard);
        world.pass(retention / 3);
    }
    assert_eq!(world.view(shard).oldest_deletions(0, None, Timestamp::default() + 9 * YEAR, 9), []);
}

/// Level 4 had no retention clock, and filed no deletion.
fn to_level_4(batch: &mut Batch) {
    batch.records.retain(|record| !matches!(record, Record::RetentionClock(_)));
    for record in &mut batch.records {
        let Record::Change(change) = record else { continue };
        for step in &mut change.steps {
            if let Step::Keep(keep) = step {
                keep.filing = None;
            }
        }
    }
}

#[test]
fn files_that_level_4_has_kept_get_their_whole_time_whatever_the_wall_clock_says() {
    let (shard, retention) = (ShardId(0), Duration::from_secs(120));
    for years in [[0, 1, 1], [0, 0, 1], [0, 1, 0], [1, 0, 0], [1, 1, 0]] {
        let mut world = World::new(1, 1);
        let file = world.as_older_release(to_level_4, |world| {
            let hard = SetLimit::hard(Account::Project(0), None, None);
            world
                .change(Change::SetLimit(SetLimit { retention: Some(retention), ..hard }))
                .unwrap();
            world.wall_lead = years[0] * YEAR;
            world.pass(retention * 2);
            let file = discard(world, ROOT, "file");
            world.wall_lead = years[1] * YEAR;
            world.pass(2 * TRASH_PERIOD);
            world.wall_lead = years[2] * YEAR;
            file
        });
        world.pass(2 * TRASH_PERIOD);
        world.fail_over(shard);
        world.pass(retention - 10 * TRASH_PERIOD);
        assert!(is_there(&world, file), "{years:?}");
        world.pass(20 * TRASH_PERIOD);
        assert!(!is_there(&world, file), "{years:?}");
    }
}

#[test]
fn a_delayed_rename_ranks_after_all_that_has_happened_to_its_name_meanwhile() {
    let misranks = |ticks: &u32| {
        let mut world = keeping_world(2);
        let mut dirs = (0..).map(|number| world.mkdir(ROOT, &number.to_string()));
        let drafts = dirs.find(|dir| dir.shard() != ROOT.shard()).unwrap();
        world.make(drafts, "draft", Kind::File);
        let first = world.make(ROOT, "result", Kind::File).attr.file;
        let delayed = world.begin(rename(drafts, "draft", ROOT, "result"));
        (0..*ticks).for_each(|_| world.tick());
        world.deaf = Some(ROOT.shard());
        world.change(rename(ROOT, "result", ROOT, "aside")).unwrap();
        discard(&mut world, ROOT, "result");
        world.change(rename(ROOT, "aside", ROOT, "result")).unwrap();
        world.deaf = None;
        world.finish(&delayed).0.unwrap();
        let deletions = deletions_in(&mut world, ROOT);
        deletions.iter().max_by_key(|it| it.filing.unwrap().rank).unwrap().entry.file != first
    };
    assert_eq!((0..3).find(misranks), None);
}

#[test]
fn a_file_gives_way_though_it_still_had_a_name_when_its_first_deletion_was_judged() {
    let mut world = keeping_world(1);
    let file = discard_in(&mut world, "file", 0, 1);
    let id = deletions_in(&mut world, ROOT)[0].id;
    world.change(Change::Undelete { id, dir: ROOT }).unwrap();
    world.change(Change::Link { dir: ROOT, name: name("link"), file }).unwrap();
    fill(&mut world, 0, false);
    for (text, seconds) in [("link", 20), ("file", 50)] {
        assert!(is_there(&world, file));
        world.change(Change::Unlink { dir: ROOT, name: name(text) }).unwrap();
        be_refused_for(&mut world, Duration::from_secs(seconds));
    }
    assert!(!is_there(&world, file));
}

/// Returns a kept file on full disks, whose reader has just been evicted.
fn fill_after_an_eviction() -> (World, FileId) {
    let mut world = keeping_world(1);
    world.pass(TRASH_PATIENCE);
    let file = discard_in(&mut world, "file", 0, 1);
    fill(&mut world, 0, true);
    assert!(be_refused_for(&mut world, TRASH_PATIENCE / 2));
    let ended = std::iter::once(77..78).collect();
    let fences = shoal_proto::map::Fences { version: 2, ended, ..Default::default() };
    world.input(ShardId(0), Input::Fences(fences.into()));
    world.pass(TRASH_PERIOD);
    assert!(is_there(&world, file));
    (world, file)
}

#[test]
fn full_disks_after_a_failover_wait_for_a_client_that_has_just_been_evicted() {
    let (mut world, file) = fill_after_an_eviction();
    world.fail_over(ShardId(0));
    be_refused_for(&mut world, TRASH_PATIENCE / 4);
    assert!(is_there(&world, file));
    assert!(be_refused_for(&mut world, READER_GRACE - TRASH_PATIENCE / 4 + 2 * TRASH_PERIOD));
    assert!(!is_there(&world, file));
}

/// A follower has applied the end of the session, so it knows whether and when a reader was evicted.
#[test]
fn a_follower_that_takes_over_on_full_disks_waits_only_for_a_reader_that_has_just_been_evicted() {
    let (reader, other) = (SessionId(77), SessionId(78));
    for (ended, ago, stays) in [(reader, 0, true), (reader, 2, false), (other, 0, false)] {
        let mut world = keeping_world(1);
        let present = std::mem::replace(&mut world.session, reader);
        world.make(ROOT, "read", Kind::File);
        world.session = present;
        world.pass(TRASH_PATIENCE);
        let ended = std::iter::once(ended.0..ended.0 + 1).collect();
        let fences = shoal_proto::map::Fences { version: 2, ended, ..Default::default() };
        world.input(ShardId(0), Input::Fences(fences.into()));
        world.pass(ago * READER_GRACE + TRASH_PERIOD);
        let file = discard_in(&mut world, "file", 0, 1);
        fill(&mut world, 0, true);
        assert!(be_refused_for(&mut world, TRASH_PATIENCE / 4));
        world.fail_over_after_short_leases(ShardId(0));
        be_refused_for(&mut world, TRASH_PATIENCE / 4);
        assert_eq!(is_there(&world, file), stays, "{ago} grace periods ago");
    }
}

#[test]
fn failovers_in_a_row_do_not_keep_room_from_a_writer_for_longer_than_it_waits() {
    let (mut world, file) = fill_after_an_eviction();
    world.fail_over(ShardId(0));
    be_refused_for(&mut world, READER_GRACE * 8 / 9);
    world.fail_over(ShardId(0));
    be_refused_for(&mut world, READER_GRACE / 9 - TRASH_PERIOD);
    assert!(is_there(&world, file), "its reader has not had its time");
    be_refused_for(&mut world, READER_GRACE * 4 / 9);
    assert!(!is_there(&world, file));
}

#[test]
fn many_failovers_do_not_keep_room_from_a_writer_for_longer_than_it_waits() {
    for failovers in [3, 6] {
        let (mut world, file) = fill_after_an_eviction();
        for _ in 0..failovers {
            world.fail_over(ShardId(0));
            be_refused_for(&mut world, READER_GRACE * 8 / 3 / failovers);
        }
        assert!(!is_there(&world, file), "{failovers} failovers");
    }
}

#[test]
fn the_wait_for_one_evicted_reader_takes_nothing_from_the_time_of_the_next() {
    let (mut world, file) = fill_after_an_eviction();
    world.fail_over(ShardId(0));
    be_refused_for(&mut world, READER_GRACE * 7 / 9);
    let present = std::mem::replace(&mut world.session, SessionId(78));
    world.make(ROOT, "read", Kind::File);
    world.session = present;
    let ended = std::iter::once(77..79).collect();
    let fences = shoal_proto::map::Fences { version: 3, ended, ..Default::default() };
    world.input(ShardId(0), Input::Fences(fences.into()));
    world.pass(TRASH_PERIOD);
    world.fail_over(ShardId(0));
    be_refused_for(&mut world, READER_GRACE * 8 / 9);
    assert!(is_there(&world, file));
}
