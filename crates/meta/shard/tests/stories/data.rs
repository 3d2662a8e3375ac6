//! Commits, and the fate of a file's objects.

use std::sync::Arc;
use std::time::Duration;

use shoal_proto::data::*;
use shoal_proto::level::Level;
use shoal_proto::map::Fences;
use shoal_proto::meta::*;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::*;
use shoal_shard::Input;

use crate::world::*;

pub const SHARD: ShardId = ShardId(0);
const MOMENT: Duration = Duration::from_secs(1);

pub fn world_with_file() -> (World, Capability) {
    let mut world = World::new(1, 1);
    let opened = world.make(ROOT, "file", Kind::File).opened.unwrap();
    (world, opened.capability)
}

pub fn object(capability: Capability, serial: u64) -> Object {
    let id = ObjectId { file: capability.file, session: SessionId(1), serial };
    Object {
        id,
        len: 1000,
        placement: Placement { group: PlacementGroupId(0), positions: 0b111, needed: 1 },
        members: 0,
    }
}

/// Commits `len` bytes of an object at `offset`.
fn write(capability: Capability, object: Object, offset: u64, len: u32) -> Change {
    let extents =
        vec![Extent { offset, source: Source::Object { object, skip: 0, len, key: None } }];
    let abandon_below = object.id.serial + 1;
    creators(capability, Commit { extents, abandon_below, ..Commit::default() })
}

fn judge(world: &mut World, object: Object) -> Verdict {
    let Ok(Answer::Verdicts(verdicts)) = world.query(SHARD, Query::Judge(vec![object.id])) else {
        panic!()
    };
    verdicts[0]
}

#[test]
fn an_object_is_garbage_once_its_last_byte_is_overwritten_and_readers_have_had_their_time() {
    let (mut world, file) = world_with_file();
    // It straddles two segments.
    let (old, start) = (object(file, 0), SEGMENT_BYTES - 400);
    world.change(write(file, old, start, 1000)).unwrap();
    world.change(write(file, object(file, 1), start + 1, 999)).unwrap();
    assert_eq!(judge(&mut world, old), Verdict::Live);

    world.change(write(file, object(file, 2), start, 1)).unwrap();
    assert_eq!(world.view(SHARD).attr(file.file).unwrap().stored, 1000);
    assert_eq!(judge(&mut world, old), Verdict::Pending);
    assert_eq!(world.query(SHARD, Query::Garbage), Ok(Answer::Objects(vec![])));

    world.pass(READER_GRACE + MOMENT);
    assert_eq!(world.query(SHARD, Query::Garbage), Ok(Answer::Objects(vec![old])));
    world.change(Change::Swept(vec![old.id])).unwrap();
    assert_eq!(judge(&mut world, old), Verdict::Dead);
}

#[test]
fn replaced_objects_wait_for_a_lagging_member_only_where_the_map_can_tell_of_tight_disks() {
    for (level, is_held) in [(Level::FIVE, false), (Level::SIX, true)] {
        let mut world = World::at_level(level, 1, 1);
        world.has_lagging_member = true;
        let file = world.make(ROOT, "file", Kind::File).opened.unwrap().capability;
        let (old, mut compaction) = (object(file, 0), write(file, object(file, 1), 0, 1000));
        world.change(write(file, old, 0, 1000)).unwrap();
        let Change::Commit { commit, .. } = &mut compaction else { panic!() };
        let version = world.view(SHARD).attr(file.file).unwrap().version;
        commit.mode = CommitMode::CompactSince { segment: 0, version, epoch: 0 };
        world.change(compaction).unwrap();

        world.pass(READER_GRACE + MOMENT);
        let offered = Vec::from_iter((!is_held).then_some(old));
        assert_eq!(world.query(SHARD, Query::Garbage), Ok(Answer::Objects(offered)), "{level}");
    }
}

#[test]
fn an_object_that_is_judged_dead_can_never_be_committed() {
    let (mut world, file) = world_with_file();
    let (skipped, late) = (object(file, 0), object(file, 2));
    world.change(write(file, object(file, 1), 0, 1000)).unwrap();
    assert_eq!(judge(&mut world, skipped), Verdict::Dead);
    assert_eq!(world.change(write(file, skipped, 0, 1000)), Err(Errno::Stale.into()));

    assert_eq!(judge(&mut world, late), Verdict::Pending);
    let evicted = || std::iter::once(1..2).collect();
    world.input(
        SHARD,
        Input::Fences(Arc::new(Fences {
            version: 1,
            ended: evicted(),
            settled: evicted(),
            settled_version: 0,
        })),
    );
    assert_eq!(world.change(write(file, late, 0, 1000)), Err(Refusal::Evicted));
    world.session = SessionId(2);
    assert_eq!(judge(&mut world, late), Verdict::Dead);
}

#[test]
fn a_session_that_ended_while_the_shard_had_no_leader_commits_nothing_under_the_next() {
    let (mut world, file) = world_with_file();
    world.depose(SHARD);
    let evicted = || std::iter::once(1..2).collect();
    let fences = Fences { version: 1, ended: evicted(), settled: evicted(), settled_version: 0 };
    world.input(SHARD, Input::Fences(Arc::new(fences)));
    world.fail_over(SHARD);
    assert_eq!(world.change(write(file, object(file, 0), 0, 1000)), Err(Refusal::Evicted));
}

#[test]
fn an_unlinked_file_stays_while_it_is_reported_open() {
    let (mut world, file) = world_with_file();
    let data = object(file, 0);
    world.change(write(file, data, 0, 1000)).unwrap();
    world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();
    for _ in 0..3 {
        world.pass(READER_GRACE - MOMENT);
        world.query(SHARD, Query::Hold { open: vec![file.file], closed: Vec::new() }).unwrap();
    }
    assert_eq!(judge(&mut world, data), Verdict::Live);

    world.pass(READER_GRACE + MOMENT);
    assert_eq!(world.view(SHARD).attr(file.file), None);
    assert_eq!(world.query(SHARD, Query::Garbage), Ok(Answer::Objects(vec![data])));
}

#[test]
fn a_leader_that_has_stood_still_gives_readers_time_to_report_before_it_ends_a_grace() {
    let (mut world, file) = world_with_file();
    let [old, new] = [0, 1].map(|serial| object(file, serial));
    [old, new].into_iter().for_each(|data| _ = world.change(write(file, data, 0, 1000)).unwrap());
    world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();

    world.now = world.now + 2 * READER_GRACE;
    assert_eq!(world.query(SHARD, Query::Garbage), Ok(Answer::Objects(Vec::new())));
    world.pass(READER_GRACE / 4);
    assert!(world.view(SHARD).attr(file.file).is_some());

    world.pass(READER_GRACE);
    assert_eq!(world.view(SHARD).attr(file.file), None);
}

#[test]
fn one_sessions_capability_is_worthless_to_another() {
    let (mut world, file) = world_with_file();
    world.session = SessionId(2);
    assert_eq!(world.change(write(file, object(file, 0), 0, 1000)), Err(Errno::Denied.into()));
}

/// Begins a commit that only makes a new file longer.
fn begin_lingering(world: &mut World, file: Capability, linger_ms: u8) -> Call {
    let call = world.begin(creators(file, Commit { min_size: 1, linger_ms, ..Commit::default() }));
    world.answer_recalls();
    call
}

fn make_files<const N: usize>(world: &mut World) -> [Capability; N] {
    let mut make = |number: usize| world.make(ROOT, &number.to_string(), Kind::File);
    std::array::from_fn(|number| make(number).opened.unwrap().capability)
}

#[test]
fn commits_that_may_linger_share_one_entry_of_the_log() {
    let mut world = World::new(1, 1);
    let (files, mut calls) = (make_files::<8>(&mut world), Vec::new());
    let turns = world.measure(|world| {
        for file in files {
            calls.push(begin_lingering(world, file, 100));
            world.tick();
        }
        world.pass(Duration::from_millis(60));
    });
    assert_eq!(turns.iter().filter(|turn| turn.logged_bytes > 0).count(), 1);
    assert!(calls.iter().all(|call| world.poll(call).is_some_and(|it| it.result.is_ok())));
}

#[test]
fn a_change_that_may_not_linger_takes_along_those_that_do() {
    let mut world = World::new(1, 1);
    let [patient, prompt] = make_files(&mut world);
    let first = begin_lingering(&mut world, patient, 100);
    world.tick();
    assert!(world.poll(&first).is_none());

    let second = begin_lingering(&mut world, prompt, 0);
    world.tick();
    assert!(world.poll(&first).is_some() && world.poll(&second).is_some());
}

#[test]
fn compactions_cannot_be_barred_beyond_the_present_map() {
    let mut world = World::new(1, 1);
    assert!(world.change(Change::BarCompactions { epoch: u64::MAX }).is_err());
    assert_eq!(world.change(Change::BarCompactions { epoch: 1 }), Ok(Answer::Done));
}
