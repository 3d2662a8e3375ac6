//! Requests at the edge of what fits in a frame, or in a turn.

use std::ops::Range;

use bytes::Bytes;
use shoal_proto::data::*;
use shoal_proto::meta::*;
use shoal_proto::*;

use crate::data::{SHARD, object, world_with_file};
use crate::world::*;

/// As many as a client puts in one commit.
const RANGES: u64 = 90_000;

pub fn commit(capability: Capability, holes: Vec<Range<u64>>, extents: Vec<Extent>) -> Change {
    let commit = Commit { holes, extents, ..Commit::default() };
    creators(capability, commit)
}

pub fn extent(object: Object, offset: u64, len: u32) -> Extent {
    Extent { offset, source: Source::Object { object, skip: 0, len, key: None } }
}

/// One rank's small records, of a file where those of all ranks alternate.
fn records(rank: u64) -> impl Iterator<Item = Range<u64>> {
    (0..RANGES).map(move |record| record * 256 + rank * 8).map(|offset| offset..offset + 8)
}

fn write_records(file: Capability, rank: u64) -> Change {
    let extents = records(rank).map(|record| extent(object(file, rank), record.start, 8));
    commit(file, Vec::new(), extents.collect())
}

fn set_xattr(file: FileId, bytes: usize) -> Change {
    let (name, value) = (Bytes::from_static(b"user.x"), Some(vec![1; bytes].into()));
    Change::SetXattr { file, name, value, mode: XattrMode::Either }
}

#[test]
fn large_changes_that_waited_for_a_new_leader_are_logged_in_entries_that_can_be_sent() {
    let (mut world, file) = world_with_file();
    world.fail_over(SHARD);
    let calls: Vec<_> = (0..400).map(|_| world.begin(set_xattr(file.file, 64 << 10))).collect();
    for call in calls {
        assert_eq!(world.finish(&call).0, Ok(Answer::Done));
    }
}

#[test]
fn what_is_too_large_to_be_taken_is_not_logged_either() {
    let (mut world, file) = world_with_file();
    assert_eq!(world.change(set_xattr(file.file, FRAME_BYTES)), Err(Errno::NoSpace.into()));
    let inline = Extent { offset: 0, source: Source::Inline(vec![1; FRAME_BYTES].into()) };
    assert_eq!(world.change(commit(file, Vec::new(), vec![inline])), Err(Errno::Invalid.into()));
}

#[test]
fn a_commit_that_no_client_would_make_is_refused() {
    let (mut world, file) = world_with_file();
    // Each such extent would become 128 rows.
    let vast = extent(Object { len: u32::MAX, ..object(file, 0) }, 0, u32::MAX);
    let countless = vec![extent(object(file, 0), 0, 1); 2 * RANGES as usize];
    for (holes, extents) in
        [(vec![], vec![vast]), (vec![], countless), (vec![0..u64::MAX, 0..u64::MAX], vec![])]
    {
        assert_eq!(world.change(commit(file, holes, extents)), Err(Errno::Invalid.into()));
    }
}

/// This takes many minutes if each extent or hole costs as much as its segment.
#[test]
fn ranks_may_interleave_small_records_and_punch_them_out_again() {
    let (mut world, file) = world_with_file();
    for rank in 0..3 {
        world.change(write_records(file, rank)).unwrap();
    }
    world.change(commit(file, records(1).collect(), Vec::new())).unwrap();
    assert_eq!(world.view(SHARD).attr(file.file).unwrap().stored, 2 * 8 * RANGES);
    assert_eq!(world.view(SHARD).garbage(), [object(file, 1)]);
}

#[test]
fn a_segment_that_nobody_compacts_stops_growing_while_it_can_still_be_read() {
    let (mut world, file) = world_with_file();
    let refusal = (0..16).find_map(|rank| world.change(write_records(file, rank)).err());
    let read = Query::Segments { capability: file, first: 0, count: 1 };
    assert!(codec::encode(&world.query(SHARD, read).unwrap()).len() < FRAME_BYTES);
    assert_eq!(refusal, Some(Errno::Busy.into()));
}

#[test]
fn a_long_list_or_job_name_costs_the_shard_no_more_than_a_short_one() {
    let (mut world, file) = world_with_file();
    world.caller.job = vec![b'x'; FRAME_BYTES / 2].into();
    let judge = Query::Judge(vec![object(file, 0).id; PAGE_ITEMS + 1]);
    assert_eq!(world.query(SHARD, judge), Err(Errno::Invalid.into()));
    assert!(codec::encode(&world.query(SHARD, Query::Report).unwrap()).len() < 1000);
}

#[test]
fn a_directory_cannot_move_so_deep_that_its_ancestors_would_not_fit_in_the_log() {
    let mut world = World::new(1, 0);
    world.mkdir(ROOT, "moving");
    let deepest = (0..4096).fold(ROOT, |dir, _| world.mkdir(dir, "deeper"));
    let too_deep = world.mkdir(deepest, "deeper");
    let mut move_to = |dir| world.change(rename(ROOT, "moving", dir, "moved"));
    assert_eq!(move_to(too_deep), Err(Errno::NameTooLong.into()));
    assert_eq!(move_to(deepest), Ok(Answer::Done));
}

/// Commits 4 KiB inline as the file's block of this number.
pub fn write_block(world: &mut World, file: Capability, block: u64) -> Result<Committed, Refusal> {
    let inline = Extent { offset: block << 12, source: Source::Inline(vec![1; 4096].into()) };
    match world.change(commit(file, Vec::new(), vec![inline]))? {
        Answer::Committed(committed) | Answer::CommittedUnderQuota(committed, _) => Ok(committed),
        other => panic!("{other:?}"),
    }
}

#[test]
fn of_a_crowd_of_small_writers_few_are_told_to_compact_and_the_rest_to_use_objects() {
    let (mut world, file) = world_with_file();
    let taken: Vec<_> = (0..1000).map_while(|at| write_block(&mut world, file, at).ok()).collect();
    let told = taken.iter().filter(|committed| !committed.scattered.is_empty()).count();
    assert_eq!((taken.len(), told), (128, 2));
    assert_eq!(write_block(&mut world, file, 128).err(), Some(Errno::Busy.into()));
    world.change(commit(file, Vec::new(), vec![extent(object(file, 0), 128 << 12, 8)])).unwrap();
}

#[test]
fn a_compaction_outlives_appends_but_no_write_among_what_it_read() {
    for (block, succeeds) in [(3, true), (9, true), (2, false), (1, false)] {
        let (mut world, file) = world_with_file();
        write_block(&mut world, file, 0).unwrap();
        write_block(&mut world, file, 2).unwrap();
        let inode = world.view(SHARD).inode(file.file).unwrap();
        let version = world.view(SHARD).segments(&inode, 0, 1, u64::MAX).0[0].version;
        write_block(&mut world, file, block).unwrap();

        let (mode, extents) =
            (CommitMode::Compact { segment: 0, version }, vec![extent(object(file, 0), 0, 8)]);
        let commit = Commit { mode, extents, ..Commit::default() };
        let refusal = world.change(creators(file, commit)).err();
        assert_eq!(refusal, (!succeeds).then_some(Errno::WouldBlock.into()));
    }
}
