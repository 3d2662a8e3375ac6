//! No turn of a shard costs in proportion to what it already holds.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use shoal_proto::data::*;
use shoal_proto::map::Fences;
use shoal_proto::meta::*;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::*;
use shoal_shard::Input;

use crate::data::{SHARD, object, world_with_file};
use crate::limits::{commit, extent, write_block};
use crate::world::*;

/// How many segments, objects or sessions there are to clear away: far more than a turn may touch.
const MANY: u64 = 60_000;
const MOST_ROWS_A_TURN: usize = 15_000;
const A_WHILE: Duration = Duration::from_secs(5);

/// A file with a byte at the start of each of many segments, each in an object of its own.
fn world_with_vast_file() -> (World, Capability) {
    let (mut world, file) = world_with_file();
    let extents = (0..MANY).map(|index| extent(object(file, index), index * SEGMENT_BYTES, 1));
    world.change(commit(file, Vec::new(), extents.collect())).unwrap();
    (world, file)
}

fn truncate(world: &mut World, file: Capability, size: u64) -> Answer {
    let set = SetAttr { size: Some(size), ..SetAttr::default() };
    world.change(Change::SetAttr { file: file.file, set, capability: None }).unwrap()
}

fn offsets(world: &mut World, capability: Capability, segments: Range<u64>) -> Vec<u64> {
    let (first, count) = (segments.start, segments.count() as u32);
    let answer = world.query(SHARD, Query::Segments { capability, first, count });
    let Ok(Answer::Segments { segments, next, .. }) = answer else { panic!("{answer:?}") };
    assert_eq!(next, first + u64::from(count));
    segments.iter().flat_map(|segment| &segment.extents).map(|extent| extent.offset).collect()
}

fn stored(world: &World, file: Capability) -> u64 {
    world.view(SHARD).attr(file.file).unwrap().stored
}

fn rows(world: &World) -> usize {
    let mut rows = 0;
    world.view(SHARD).0.scan(&[], &[u8::MAX], &mut |_, _| {
        rows += 1;
        ControlFlow::Continue(())
    });
    rows
}

fn assert_bounded(world: &mut World, act: impl FnOnce(&mut World)) {
    let most = world.measure(act).iter().map(|cost| cost.rows).max().unwrap();
    assert!(most <= MOST_ROWS_A_TURN, "one turn touched {most} rows");
}

#[test]
fn a_commit_costs_what_it_adds_however_many_extents_its_segment_has() {
    let (mut world, file) = world_with_file();
    let mut slabs = Vec::from_iter(0..SEGMENT_BYTES / 4700);
    world.random.shuffle(&mut slabs);
    for (serial, slab) in (0..).zip(slabs) {
        let write = commit(file, Vec::new(), vec![extent(object(file, serial), slab * 4700, 1000)]);
        let costs = world.measure(|world| drop(world.change(write).unwrap()));
        let bytes: usize = costs.iter().map(|cost| cost.bytes).sum();
        assert!(bytes < 8 << 10, "commit {serial} read and wrote {bytes} bytes");
    }
}

#[test]
fn a_small_file_is_written_read_and_reaped_without_a_scan() {
    let (mut world, file) = world_with_file();
    let costs = world.measure(|world| {
        write_block(world, file, 0).unwrap();
        let open = Query::Inode {
            file: file.file,
            intent: Intent::Open(Rights::READ),
            silent: Vec::new(),
        };
        world.query(SHARD, open).unwrap();
        world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();
        world.pass(READER_GRACE + A_WHILE);
    });
    assert_eq!(world.view(SHARD).attr(file.file), None);
    assert_eq!(costs.iter().map(|cost| cost.scans).sum::<usize>(), 0);
}

#[test]
fn inline_bytes_that_a_segment_has_no_room_for_stay_out_of_the_log() {
    let (mut world, file) = world_with_file();
    let full = (0..1000).find(|block| write_block(&mut world, file, *block).is_err()).unwrap();
    let costs = world.measure(|world| assert!(write_block(world, file, full).is_err()));
    assert!(costs.iter().map(|cost| cost.logged_bytes).sum::<usize>() < 100);
}

#[test]
fn a_vast_file_is_cut_at_once_and_reclaimed_in_steps_through_a_failover() {
    let (mut world, file) = world_with_vast_file();
    let (last, late) = (MANY - 1, (MANY - 1) * SEGMENT_BYTES + 9);
    assert_bounded(&mut world, |world| {
        truncate(world, file, 1);
        truncate(world, file, MANY * SEGMENT_BYTES);
        world.change(commit(file, Vec::new(), vec![extent(object(file, MANY), late, 1)])).unwrap();
        assert_eq!(offsets(world, file, last - 10..MANY), [late]);
        assert!(stored(world, file) > MANY / 2, "all this was to happen before it is reclaimed");
        world.fail_over(SHARD);
        world.pass(A_WHILE);
    });
    assert_eq!(offsets(&mut world, file, 0..MANY), [0, late]);
    assert_eq!((stored(&world, file), world.view(SHARD).garbage().len() as u64), (2, MANY - 1));
}

#[test]
fn a_vast_hole_is_reclaimed_in_steps_and_clients_that_cached_the_old_count_are_told() {
    let (mut world, file) = world_with_vast_file();
    let last = (MANY - 1) * SEGMENT_BYTES;
    assert_bounded(&mut world, |world| {
        world.change(commit(file, Vec::from_iter(Some(1..last)), Vec::new())).unwrap();
        world.pass(A_WHILE);
    });
    assert_eq!(world.recalls.first().map(|(_, session, _)| *session), Some(world.session));
    assert_eq!((offsets(&mut world, file, 0..MANY), stored(&world, file)), (vec![0, last], 2));
}

#[test]
fn a_vast_file_of_many_writers_is_reaped_in_steps_and_leaves_only_garbage() {
    let (mut world, file) = world_with_vast_file();
    for session in (2..MANY / 2).map(SessionId) {
        world.session = session;
        let capability = CAPABILITY_KEY.issue(session, file.file, Rights::WRITE);
        let mut abandon = commit(capability, Vec::new(), Vec::new());
        let Change::Commit { commit, .. } = &mut abandon else { unreachable!() };
        commit.abandon_below = 1;
        world.begin(abandon);
    }
    world.pass(A_WHILE);
    world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();
    assert_bounded(&mut world, |world| world.pass(READER_GRACE + Duration::from_millis(50)));
    assert!(world.view(SHARD).attr(file.file).is_none() && rows(&world) as u64 > 2 * MANY);
    // This also restarts the replica, which reads the replies of all sessions.
    world.fail_over(SHARD);
    assert_bounded(&mut world, |world| {
        world.pass(A_WHILE);
        let all = || std::iter::once(1..MANY).collect();
        let fences = Fences { version: 1, ended: all(), settled: all(), settled_version: 0 };
        world.input(SHARD, Input::Fences(Arc::new(fences)));
        world.session = SessionId(MANY);
        for nth in 0..10 {
            world.mkdir(ROOT, &nth.to_string());
        }
    });
    assert_eq!(world.view(SHARD).garbage().len() as u64, MANY);
    assert!(rows(&world) as u64 - MANY < 50, "{} rows are left", rows(&world));
}

#[test]
fn a_new_leader_takes_over_much_garbage_page_by_page_and_offers_it_all() {
    let (mut world, file) = world_with_vast_file();
    truncate(&mut world, file, 0);
    world.pass(A_WHILE);
    assert_bounded(&mut world, |world| {
        world.fail_over(SHARD);
        world.pass(READER_GRACE + A_WHILE);
        while let Ok(Answer::Objects(objects)) = world.query(SHARD, Query::Garbage)
            && !objects.is_empty()
        {
            world.change(Change::Swept(objects.iter().map(|object| object.id).collect())).unwrap();
        }
    });
    assert_eq!(world.view(SHARD).garbage(), []);
}

#[test]
fn a_truncation_that_leaves_little_of_an_object_names_it() {
    let (mut world, file) = world_with_file();
    let large = Object { len: 100_000, ..object(file, 0) };
    world.change(commit(file, Vec::new(), vec![extent(large, 0, large.len)])).unwrap();
    assert!(matches!(truncate(&mut world, file, 50_000), Answer::Node(_)));
    let Answer::Truncated { scattered, .. } = truncate(&mut world, file, 1) else { panic!() };
    assert_eq!(scattered, [Scattered { segment: 0, thin: vec![large.id] }]);
}

#[test]
fn a_sessions_end_logs_and_stores_little_however_many_others_live() {
    let mut world = World::new(1, 1);
    let every_other = (0..MANY / 10).map(|number| 1000 + 2 * number..1001 + 2 * number);
    let mut fences = Fences { version: 1, ended: every_other.collect(), ..Fences::default() };
    let mut tell = |fences: &Fences| {
        world.measure(|world| {
            world.input(ShardId(0), Input::Fences(Arc::new(fences.clone())));
            world.pass(Duration::from_millis(100));
        })
    };
    tell(&fences);
    fences.version += 1;
    fences.ended.insert(1001..1002);
    let costs = tell(&fences);
    let bytes: usize = costs.iter().map(|turn| turn.bytes + turn.logged_bytes).sum();
    assert!((1..1000).contains(&bytes), "{bytes}");

    world.fail_over(ShardId(0));
    for (session, has_ended) in [(1001, true), (1003, false), (1004, true)] {
        world.session = SessionId(session);
        let answer = world.query(ShardId(0), Query::Xattrs(ROOT));
        assert_eq!(answer == Err(Refusal::Evicted), has_ended);
    }
}

#[test]
fn the_extents_of_a_read_come_in_one_answer_unless_no_frame_holds_them() {
    const SOME: u64 = 10_000;
    let (mut world, capability) = world_with_vast_file();
    let mut ask = |query| match world.query(SHARD, query)? {
        Answer::Segments { segments, next, .. } => {
            Ok((segments.iter().flat_map(|it| &it.extents).count() as u64, next))
        }
        other => panic!("{other:?}"),
    };
    assert!(ask(Query::Segments { capability, first: 0, count: SOME as u32 }).unwrap().1 < SOME);
    let within = |bytes| Query::Extents { capability, bytes };
    assert_eq!(ask(within(1..SOME * SEGMENT_BYTES)), Ok((SOME - 1, SOME)));
    assert_eq!(ask(within(0..MANY * SEGMENT_BYTES)), Err(Refusal::from(Errno::TooLarge)));
    assert!(ask(within(0..u64::MAX)).is_err());
}
