//! Write locks, and the log of who may hold them.

use std::ops::Range;

use bytes::Bytes;
use shoal_proto::data::{Extent, Source};
use shoal_proto::lock::{
    FencingToken, Generation, LockKey, Releases, UseMode, WHOLE_FILE, WriteLock,
};
use shoal_proto::meta::*;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, LEASE, WRITER_DEADLINE};
use shoal_proto::*;

use crate::world::*;

pub const SHARD: ShardId = ShardId(0);
pub const CREATOR: SessionId = SessionId(1);
pub const OTHER: SessionId = SessionId(2);
pub const READER: SessionId = SessionId(3);
pub const FIRST: Generation = Generation(1);

/// `CREATOR` has made a file and keeps it open. `OTHER` has opened it for writing too.
/// `READER` is in the log, for which its first look waits.
pub fn shared_file() -> (World, Capability, Capability) {
    let mut world = World::new(1, 1);
    let created = world.make(ROOT, "log", Kind::File).opened.unwrap().capability;
    world.session = READER;
    world.query(SHARD, inode(created, Intent::Walk)).unwrap();
    world.pass(2 * LEASE);
    let open = world.ask_as(OTHER, inode(created, Intent::Open(Rights::WRITE)));
    // The creator answers the open's probe.
    while world.poll(&open).is_none() {
        world.tick();
        world.release(SHARD, CREATOR, Releases::Pending);
    }
    let Ok(Answer::Node(node)) = world.poll(&open).unwrap().result else { panic!() };
    (world, created, node.opened.unwrap().capability)
}

pub fn inode(Capability { file, .. }: Capability, intent: Intent) -> Query {
    Query::Inode { file, intent, silent: Vec::new() }
}

pub fn write(capability: Capability, generation: Generation, bytes: Range<u64>) -> Query {
    Query::Write { capability, generation, bytes, ahead: Default::default() }
}

pub fn commit(capability: Capability, token: FencingToken, is_last: bool) -> Change {
    let extents = vec![Extent { offset: 0, source: Source::Inline(Bytes::from("bytes")) }];
    let commit = Commit { extents, ..Commit::default() };
    Change::Commit { capability, commit, token, is_last }
}

impl World {
    pub fn ask_as(&mut self, session: SessionId, query: Query) -> Call {
        self.session = session;
        self.send(SHARD, Body::Query(query))
    }

    pub fn fence(&mut self, session: SessionId) {
        let ended = std::iter::once(session.0..session.0 + 1).collect();
        let fences = map::Fences { version: 1, ended, ..Default::default() };
        self.input(SHARD, shoal_shard::Input::Fences(fences.into()));
    }

    fn recalled(&self) -> Vec<SessionId> {
        let sessions = self.write_recalls.iter().map(|(session, _)| *session);
        Vec::from_iter(std::collections::BTreeSet::from_iter(sessions))
    }
}

#[test]
fn another_sessions_stat_waits_for_a_writer_to_commit_also_under_a_new_leader() {
    for is_new_leader in [false, true] {
        let (mut world, file, _) = shared_file();
        if is_new_leader {
            world.fail_over(SHARD);
        }
        let walk = world.ask_as(READER, inode(file, Intent::Walk));
        assert_eq!(world.poll(&walk).unwrap().grant.unwrap().locks[..], []);
        let stat = world.ask_as(READER, inode(file, Intent::Stat));
        world.pass(LEASE * 5 / 4);
        assert!(world.poll(&stat).is_none());
        assert_eq!(world.recalled(), [CREATOR]);

        world.answer_recalls();
        assert_eq!(
            world.poll(&stat).unwrap().grant.unwrap().locks[..],
            [LockKey::Inode(file.file)]
        );
    }
}

#[test]
fn only_a_files_sole_writer_may_cache_it() {
    let (mut world, file, other) = shared_file();
    let may_cache = |world: &mut World, session| {
        let walk = world.ask_as(session, inode(file, Intent::Walk));
        world.poll(&walk).unwrap().grant.unwrap().locks[..] == [LockKey::Inode(file.file)]
    };
    assert_eq!([CREATOR, OTHER].map(|session| may_cache(&mut world, session)), [true, false]);
    world.query(SHARD, write(other, FIRST, 0..1)).unwrap();
    assert_eq!([CREATOR, OTHER].map(|session| may_cache(&mut world, session)), [false, true]);
}

#[test]
fn an_open_tells_for_a_while_of_a_writer_that_has_written_nothing() {
    let has_writers = |world: &mut World, file| {
        let open = world.ask_as(READER, inode(file, Intent::Open(Rights::READ)));
        // A session's first open waits for the log.
        world.tick();
        let Ok(Answer::Node(node)) = world.poll(&open).unwrap().result else { panic!() };
        node.opened.unwrap().has_writers
    };
    let (mut world, file, _) = shared_file();
    world.session = CREATOR;
    world.change(commit(file, FencingToken::CREATOR, true)).unwrap();
    assert!(has_writers(&mut world, file));
    world.pass(3 * LEASE);
    assert!(!has_writers(&mut world, file));
}

/// A commit first lets its client's reads end, and may have to compact. Both need extents.
#[test]
fn a_leader_that_is_full_of_waiters_still_serves_the_writer_that_they_wait_for() {
    let (mut world, file, other) = shared_file();
    world.fail_over_with_room(SHARD, 4);
    world.pass(2 * LEASE);
    let flush = Query::Flush { capability: other, bytes: 0..1 };
    let calls = [(); 5].map(|()| world.ask_as(OTHER, flush.clone()));
    assert_eq!(world.poll(&calls[4]).unwrap().result, Err(Refusal::Overloaded));

    let extents = world.ask_as(CREATOR, Query::Segments { capability: file, first: 0, count: 1 });
    assert!(matches!(world.poll(&extents).unwrap().result, Ok(Answer::Segments { .. })));
    world.change(commit(file, FencingToken::CREATOR, true)).unwrap();
}

#[test]
fn a_mapper_is_told_where_others_have_written_unless_a_version_between_is_unknown() {
    let (mut world, file, _) = shared_file();
    let mut write = |mapper: Option<SessionId>| {
        if let Some(mapper) = mapper {
            let mapping =
                world.ask_as(mapper, Query::BeginUse { file: file.file, mode: UseMode::Map });
            world.finish(&mapping).0.unwrap();
        }
        world.session = CREATOR;
        match world.change(commit(file, FencingToken::CREATOR, false)) {
            Ok(Answer::Committed(done)) => done.attr.version,
            other => panic!("{other:?}"),
        }
    };
    let [unnoted, _, last] = [None, Some(CREATOR), None].map(&mut write);
    let mut changes = |asker, since, until| {
        let call = world.ask_as(asker, Query::Changes { file: file.file, since, until });
        world.finish(&call).0.ok()
    };
    assert_eq!(changes(OTHER, unnoted, last), Some(Answer::Ranges(Vec::from_iter(Some(0..5)))));
    assert_eq!(changes(CREATOR, unnoted, last), Some(Answer::Ranges(Vec::new())));
    assert_eq!(changes(OTHER, unnoted - 1, last), None);
    assert_eq!(changes(OTHER, unnoted, last + 1), None);
}

#[test]
fn no_write_lock_outlasts_the_coming_of_anothers_pages_and_each_later_one_tells_of_them() {
    let (mut world, file, other) = shared_file();
    let pages = world.ask_as(READER, Query::BeginUse { file: file.file, mode: UseMode::Map });
    world.tick();
    assert!(world.poll(&pages).is_none() && world.recalled() == [CREATOR]);
    world.finish(&pages).0.unwrap();
    let is_told = |world: &mut World, bytes| {
        let lock = world.ask_as(OTHER, write(other, FIRST, bytes));
        let Ok(Answer::Locked { has_mappers, .. }) = world.finish(&lock).0 else { panic!() };
        has_mappers
    };
    assert!(is_told(&mut world, 0..1));
    let end = world.ask_as(READER, Query::EndUse { file: file.file, mode: UseMode::Map });
    world.finish(&end).0.unwrap();
    assert!(!is_told(&mut world, 1..2));
}

#[test]
fn nobody_is_asked_about_a_file_whose_last_commit_has_closed_it() {
    let (mut world, file, _) = shared_file();
    world.session = CREATOR;
    world.change(commit(file, FencingToken::CREATOR, true)).unwrap();
    world.fail_over(SHARD);
    let stat = world.ask_as(READER, inode(file, Intent::Stat));
    assert!(world.poll(&stat).is_some() && world.recalled().is_empty());
}

#[test]
fn a_silent_writer_is_passed_over_by_a_stat_and_holds_up_everything_else_until_it_is_fenced() {
    let (mut world, file, other) = shared_file();
    let set = SetAttr { size: Some(1), ..SetAttr::default() };
    let strict = [
        world.ask_as(OTHER, Query::Flush { capability: other, bytes: 0..1 }),
        world.ask_as(OTHER, write(other, FIRST, 0..1)),
        world.begin(Change::SetAttr { file: file.file, set, capability: None }),
    ];
    let stat = world.ask_as(READER, inode(file, Intent::Stat));
    world.pass(WRITER_DEADLINE - LEASE / 100);
    assert!(world.poll(&stat).is_none());
    world.pass(LEASE / 50);
    let Reply { result: Ok(Answer::Node(node)), grant, .. } = world.poll(&stat).unwrap() else {
        panic!()
    };
    assert_eq!((node.passed_over, &grant.unwrap().locks[..]), (vec![CREATOR], &[][..]));

    world.pass(2 * EVICTION_TIMEOUT);
    assert!(strict.iter().all(|call| world.poll(call).is_none()));
    world.fence(CREATOR);
    assert!(strict.iter().all(|call| world.finish(call).0.is_ok()));
}

#[test]
fn a_new_leader_lets_no_write_begin_while_the_last_ones_cache_locks_may_be_trusted() {
    let (mut world, file, _) = shared_file();
    world.fail_over(SHARD);
    let call = world.ask_as(CREATOR, write(file, Generation::CREATOR, 0..1));
    world.pass(LEASE);
    assert!(world.poll(&call).is_none());
    assert!(matches!(world.finish(&call).0, Ok(Answer::Locked { .. })));
}

#[test]
fn a_write_begins_only_when_no_reader_trusts_its_cache() {
    let (mut world, file, other) = shared_file();
    let stat = world.ask_as(READER, inode(file, Intent::Stat));
    world.finish(&stat).0.unwrap();
    let call = world.ask_as(OTHER, write(other, FIRST, 0..1));
    world.pass(LEASE / 2);
    assert!(world.poll(&call).is_none());
    world.answer_recalls();
    assert!(world.poll(&call).is_some());
}

#[test]
fn a_new_leader_asks_every_registered_writer_whatever_an_old_release_says() {
    let (mut world, file, other) = shared_file();
    let Ok(Answer::Locked { lock, .. }) = world.query(SHARD, write(other, FIRST, 0..1)) else {
        panic!()
    };
    world.fail_over(SHARD);
    let stat = world.ask_as(READER, inode(file, Intent::Stat));
    world.release(SHARD, CREATOR, Releases::Files(vec![(file.file, Generation::CREATOR)]));
    world.release(SHARD, OTHER, Releases::WriteLock(WriteLock { bytes: WHOLE_FILE, ..lock }));
    world.pass(LEASE);
    assert!(world.poll(&stat).is_none());
    assert_eq!(world.recalled(), [CREATOR, OTHER]);
}

#[test]
fn a_late_deregistration_ends_no_later_generation() {
    let (mut world, file, other) = shared_file();
    world.query(SHARD, write(other, Generation(2), 0..1)).unwrap();
    world.release(SHARD, OTHER, Releases::Files(vec![(file.file, FIRST)]));
    world.tick();
    let stat = world.ask_as(READER, inode(file, Intent::Stat));
    assert!(world.poll(&stat).is_none());
    assert_eq!(world.recalled(), [OTHER]);
}

#[test]
fn a_commit_that_comes_after_its_registration_has_ended_is_refused() {
    // A late copy of the first request registers the same generation again.
    for next in [FIRST, Generation(2)] {
        let (mut world, file, other) = shared_file();
        let register = |world: &mut World, generation| {
            let answer = world.query(SHARD, write(other, generation, 0..5));
            let Ok(Answer::Locked { token, .. }) = answer else { panic!("{answer:?}") };
            token
        };
        let old = register(&mut world, FIRST);
        world.release(SHARD, OTHER, Releases::Files(vec![(file.file, FIRST)]));
        assert_eq!(world.change(commit(other, old, false)), Err(Errno::Stale.into()));
        let new = register(&mut world, next);
        assert_eq!(world.change(commit(other, old, false)), Err(Errno::Stale.into()));
        world.change(commit(other, new, false)).unwrap();
    }
}

#[test]
fn no_write_lock_is_granted_between_a_truncations_recall_and_its_record() {
    let (mut world, file, other) = shared_file();
    world.query(SHARD, write(other, FIRST, 0..5)).unwrap();
    let set = SetAttr { size: Some(7), ..SetAttr::default() };
    world.begin(Change::SetAttr { file: file.file, set, capability: None });
    world.answer_recalls();
    let Ok(Answer::Locked { attr, .. }) = world.query(SHARD, write(other, FIRST, 0..5)) else {
        panic!()
    };
    assert_eq!(attr.size, 7);
}

#[test]
fn a_close_does_not_wait_for_its_creators_handed_over_lock_but_anothers_change_does() {
    let mut world = World::new(1, 1);
    let [own, stale] =
        ["own", "stale"].map(|text| world.make(ROOT, text, Kind::File).opened.unwrap().capability);
    world.hand_over(SHARD, 1);
    let close = world.begin(commit(own, FencingToken::CREATOR, true));
    let forged = world.begin(commit(stale, FencingToken(7), true));
    world.pass(LEASE / 10);
    assert!(world.poll(&close).unwrap().result.is_ok());
    assert!(world.poll(&forged).is_none_or(|reply| reply.result.is_err()));

    // The reply may be lost, and the creator's lock on the inode with it not be void.
    world.session = OTHER;
    let set = SetAttr { mode: Some(0o600), ..SetAttr::default() };
    let chmod = world.begin(Change::SetAttr { file: own.file, set, capability: None });
    world.pass(LEASE / 2);
    assert!(world.poll(&chmod).is_none());
    assert!(world.finish(&chmod).0.is_ok());
}
