//! Sessions that map or run a file, and what its writers then meet.

use shoal_proto::lock::{FencingToken, Generation, Releases, Stamp, UseMode, WriteLock};
use shoal_proto::meta::*;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, LEASE, STUCK_CLIENT_LIMIT};
use shoal_proto::*;
use shoal_shard::Input;

use crate::world::*;
use crate::writers::{CREATOR, FIRST, OTHER, READER, SHARD, commit, inode, shared_file, write};

const BUSY: Result<Answer, Refusal> = Err(Refusal::Errno(Errno::TextBusy));
const CHANGES_OF_LEADER: [fn(&mut World); 3] =
    [|_| {}, |it| it.fail_over(SHARD), |it| it.hand_over(SHARD, 1)];

/// `CREATOR` has written and closed a file. `OTHER` has opened it to write, and `READER` then began to use it.
fn used_file(mode: UseMode) -> (World, Capability) {
    let (mut world, created, opened) = shared_file();
    world.session = CREATOR;
    world.change(commit(created, FencingToken::CREATOR, true)).unwrap();
    world.session = READER;
    world.query(SHARD, Query::BeginUse { file: opened.file, mode }).unwrap();
    (world, opened)
}

fn announce(Capability { file, .. }: Capability) -> Query {
    Query::Announce { file, version: u64::MAX, waited_ms: 0 }
}

fn truncation(Capability { file, .. }: Capability) -> Change {
    Change::SetAttr { file, set: SetAttr { size: Some(0), ..SetAttr::default() }, capability: None }
}

impl World {
    /// `OTHER` opens the file to write, asks for its write lock, and truncates it.
    fn begin_writes(&mut self, file: Capability) -> [Call; 3] {
        let open = self.ask_as(OTHER, inode(file, Intent::Open(Rights::WRITE)));
        [open, self.ask_as(OTHER, write(file, FIRST, 0..1)), self.begin(truncation(file))]
    }

    fn answer_still_running(&mut self, file: FileId) {
        for (session, stamp) in std::mem::take(&mut self.program_recalls) {
            self.release(SHARD, session, Releases::StillRunning(file, stamp));
        }
    }
}

#[test]
fn a_writer_waits_for_a_silent_mapper_until_it_acknowledges_unmaps_or_is_fenced_under_any_leader() {
    let ends: [fn(&mut World, FileId); 4] = [
        |it, file| drop(it.ask_as(READER, Query::Acknowledge { file, version: u64::MAX })),
        |it, file| drop(it.ask_as(READER, Query::EndUse { file, mode: UseMode::Map })),
        |it, _| it.fence(READER),
        |it, _| it.input(SHARD, Input::UnheardSessions),
    ];
    for change_leader in CHANGES_OF_LEADER {
        for (number, end) in ends.iter().enumerate() {
            let (mut world, file) = used_file(UseMode::Map);
            change_leader(&mut world);
            let grant = world.ask_as(OTHER, write(file, FIRST, 0..1));
            assert!(matches!(world.finish(&grant).0, Ok(Answer::Locked { has_mappers: true, .. })));
            let sync = world.ask_as(OTHER, announce(file));
            world.pass(EVICTION_TIMEOUT + 3 * LEASE);
            assert!(world.poll(&sync).is_none() && world.page_recalls.len() > 1);
            end(&mut world, file.file);
            assert_eq!(world.finish(&sync).0, Ok(Answer::HasMappers(number == 0)));
        }
    }
}

#[test]
fn the_delayed_end_of_a_mapping_does_not_end_the_next() {
    let (mut world, opened @ Capability { file, .. }) = used_file(UseMode::Map);
    world.depose(SHARD);
    let end = world.ask_as(READER, Query::EndUse { file, mode: UseMode::Map });
    world.fail_over(SHARD);
    world.query(SHARD, Query::BeginUse { file, mode: UseMode::Map }).unwrap();
    world.finish(&end).0.unwrap();
    let sync = world.ask_as(OTHER, announce(opened));
    world.pass(3 * LEASE);
    assert!(world.poll(&sync).is_none());
}

#[test]
fn a_new_mapper_waits_for_a_silent_writer_whose_lock_told_of_none() {
    let (mut world, Capability { file, .. }, _) = shared_file();
    let mapping = world.ask_as(READER, Query::BeginUse { file, mode: UseMode::Map });
    world.pass(5 * LEASE);
    assert!(world.poll(&mapping).is_none());
    assert_eq!(world.finish(&mapping).0, Ok(Answer::Done));
}

#[test]
fn a_running_program_is_not_opened_to_write_written_or_truncated_under_any_leader() {
    for change_leader in CHANGES_OF_LEADER {
        let (mut world, file) = used_file(UseMode::Run);
        change_leader(&mut world);
        let calls = world.begin_writes(file);
        for _ in 0..20 {
            world.answer_still_running(file.file);
            world.pass(LEASE / 10);
        }
        assert_eq!(calls.map(|it| world.poll(&it).unwrap().result), [BUSY; 3]);
        world.query(SHARD, inode(file, Intent::Open(Rights::READ))).unwrap();
    }
}

#[test]
fn a_program_whose_exit_reaches_its_mount_just_after_the_writer_has_asked_refuses_nothing() {
    let (mut world, file) = used_file(UseMode::Run);
    let calls = world.begin_writes(file);
    let first_recalls = world.program_recalls.clone();
    world.answer_still_running(file.file);
    world.pass(LEASE / 2);
    // Late copies of the first answers confirm nothing.
    world.program_recalls = first_recalls;
    world.answer_still_running(file.file);
    world.ask_as(READER, Query::EndUse { file: file.file, mode: UseMode::Run });
    assert!(calls.iter().all(|it| world.finish(it).0.is_ok()));
}

#[test]
fn a_runner_that_says_it_cannot_store_lets_another_start_in_and_no_writer() {
    let (mut world, opened @ Capability { file, .. }) = used_file(UseMode::Run);
    world.query(SHARD, Query::BeginUse { file, mode: UseMode::Map }).unwrap();
    let calls = world.begin_writes(opened);
    let start = world.ask_as(CREATOR, Query::BeginUse { file, mode: UseMode::Run });
    for _ in 0..20 {
        // A late copy of either answer may bear any stamp.
        for (session, stamp) in world.program_recalls.clone() {
            world.release(SHARD, session, Releases::Mapping { file, stamp, can_store: false });
        }
        world.answer_still_running(file);
        world.pass(LEASE / 10);
    }
    assert_eq!(calls.map(|it| world.poll(&it).unwrap().result), [BUSY; 3]);
    assert_eq!(world.finish(&start).0, Ok(Answer::Done));
}

#[test]
fn only_a_runners_word_that_it_runs_refuses_a_writer() {
    let others: [fn(FileId, Stamp) -> _; 3] = [
        |file, stamp| (READER, Releases::Mapping { file, stamp, can_store: true }),
        |file, stamp| (READER, Releases::WriteLock(WriteLock { file, bytes: 0..1, stamp })),
        |file, stamp| (CREATOR, Releases::StillRunning(file, stamp)),
    ];
    for other in others {
        let (mut world, opened @ Capability { file, .. }) = used_file(UseMode::Run);
        let calls = world.begin_writes(opened);
        for _ in 0..6 {
            for (_, stamp) in std::mem::take(&mut world.program_recalls) {
                let (session, answer) = other(file, stamp);
                world.release(SHARD, session, answer);
            }
            world.pass(LEASE / 10);
        }
        world.ask_as(READER, Query::EndUse { file, mode: UseMode::Run });
        assert!(calls.iter().all(|it| world.finish(it).0.is_ok()));
    }
}

#[test]
fn a_mapper_that_could_not_store_and_then_writes_keeps_a_waiting_start_out() {
    let (mut world, opened @ Capability { file, .. }) = used_file(UseMode::Map);
    world.session = OTHER;
    world.query(SHARD, Query::BeginUse { file, mode: UseMode::Map }).unwrap();
    let start = world.ask_as(CREATOR, Query::BeginUse { file, mode: UseMode::Run });
    let stamp = world.program_recalls[0].1;
    let cannot_store = Releases::Mapping { file, stamp, can_store: false };
    world.release(SHARD, OTHER, cannot_store.clone());
    let grant = world.ask_as(OTHER, write(opened, FIRST, 0..1));
    world.finish(&grant).0.unwrap();
    world.release(SHARD, READER, cannot_store);
    // A run in the log would refuse the writer's next write.
    let grant = world.ask_as(OTHER, write(opened, FIRST, 1..2));
    assert!(world.finish(&grant).0.is_ok());
    assert_eq!(world.finish(&start).0, BUSY);
}

#[test]
fn a_silent_runner_holds_no_writer_up_and_refuses_all_until_it_is_fenced() {
    let (mut world, file) = used_file(UseMode::Run);
    let calls = world.begin_writes(file);
    world.pass(STUCK_CLIENT_LIMIT);
    assert_eq!(calls.map(|it| world.poll(&it).unwrap().result), [BUSY; 3]);
    world.fence(READER);
    world.tick();
    world.fail_over(SHARD);
    assert!(world.begin_writes(file).iter().all(|it| world.finish(it).0.is_ok()));
}

#[test]
fn no_truncation_follows_a_start_into_the_log() {
    let (mut world, file) = used_file(UseMode::Map);
    world.query(SHARD, Query::EndUse { file: file.file, mode: UseMode::Map }).unwrap();
    world.pass(2 * LEASE);
    world.is_slow = true;
    let start = world.ask_as(READER, Query::BeginUse { file: file.file, mode: UseMode::Run });
    world.session = OTHER;
    let cut = world.begin(truncation(file));
    world.is_slow = false;
    assert_eq!([start, cut].map(|it| world.finish(&it).0), [Ok(Answer::Done), BUSY]);
}

#[test]
fn a_file_is_run_only_once_its_writer_has_closed_it() {
    let (mut world, created @ Capability { file, .. }, _) = shared_file();
    let start = Query::BeginUse { file, mode: UseMode::Run };
    world.session = READER;
    assert_eq!(world.query(SHARD, start.clone()), BUSY);
    world.session = CREATOR;
    world.query(SHARD, write(created, Generation::CREATOR, 0..1)).unwrap();
    let start = world.ask_as(READER, start);
    world.release(SHARD, CREATOR, Releases::Files(vec![(file, Generation::CREATOR)]));
    assert_eq!(world.finish(&start).0, Ok(Answer::Done));
}

#[test]
fn a_job_starts_with_one_request_for_each_relay_and_a_writer_asks_few_of_its_nodes() {
    const NODES: u64 = 20_000;
    let (mut world, opened @ Capability { file, .. }) = used_file(UseMode::Run);
    let riders = (10..10 + NODES).map(|it| Rider { session: SessionId(it), seq: RequestSeq(1) });
    let body = Body::Query(Query::BeginUse { file, mode: UseMode::Run });
    let (seq, caller) = (RequestSeq(1000), Caller::root());
    let request = Request { seq, caller, released: Vec::new(), barrier: 0, body };
    assert!(request.may_share());
    let start = world.measure(|world| {
        world.input(SHARD, Input::Shared(READER, request, riders.collect()));
        world.tick();
    });
    assert!(start.iter().map(|it| it.logged_bytes as u64).sum::<u64>() < 5 * NODES);
    world.ask_as(OTHER, inode(opened, Intent::Open(Rights::WRITE)));
    assert_eq!(world.program_recalls.len(), 64);

    let ended = std::iter::once(READER.0..10 + NODES).collect();
    let fences = map::Fences { version: 1, ended, ..Default::default() };
    let end = world.measure(|world| {
        world.input(SHARD, Input::Fences(fences.into()));
        world.query(SHARD, inode(opened, Intent::Open(Rights::WRITE))).unwrap();
    });
    assert!(end.iter().all(|turn| turn.rows < 5000));
}
