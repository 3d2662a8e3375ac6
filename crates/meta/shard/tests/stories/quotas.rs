//! Limits that all shards keep to together.

mod policies;

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::data::{Extent, Source};
use shoal_proto::meta::*;
use shoal_proto::quota::*;
use shoal_proto::*;

use crate::world::*;

const ALICE: Account = Account::User(1000);
const OVER: Result<Answer, Refusal> = Err(Refusal::Errno(Errno::OverQuota));

/// A directory on all shards, in which the caller is now Alice.
fn world_with_dir(shards: u16, seed: u64) -> (World, FileId) {
    with_dir(World::new(shards, seed))
}

fn with_dir(mut world: World) -> (World, FileId) {
    let dir = world.split_dir(ROOT, "run");
    world.change(set(dir, SetAttr { mode: Some(0o777), ..SetAttr::default() })).unwrap();
    world.caller = Caller { groups: [71].into_iter().collect(), ..Caller::new(1000, 70) };
    (world, dir)
}

fn set(file: FileId, set: SetAttr) -> Change {
    Change::SetAttr { file, set, capability: None }
}

fn as_root<T>(world: &mut World, act: impl FnOnce(&mut World) -> T) -> T {
    let caller = std::mem::replace(&mut world.caller, Caller::root());
    let result = act(world);
    world.caller = caller;
    result
}

fn limit(world: &mut World, account: Account, bytes: u64, inodes: u64) {
    let set = SetLimit::hard(account, Some(bytes), Some(inodes));
    as_root(world, |world| world.change(Change::SetLimit(set))).unwrap();
    world.pass(Duration::from_millis(100));
}

fn write(file: &Node, offset: u64, bytes: usize) -> Change {
    let extents = vec![Extent { offset, source: Source::Inline(vec![1; bytes].into()) }];
    creators(file.opened.as_ref().unwrap().capability, Commit { extents, ..Commit::default() })
}

fn unlink(dir: FileId, text: &str) -> Change {
    Change::Unlink { dir, name: name(text) }
}

/// By the shards' ledgers.
fn reported(world: &mut World) -> BTreeMap<Account, Amount> {
    let mut sums = BTreeMap::<_, Amount>::new();
    for shard in world.shards() {
        let query = Query::Usage { first: Account::User(0), count: u16::MAX };
        let answer = as_root(world, |world| world.query(shard, query));
        let Ok(Answer::Usage(page)) = answer else { panic!("{answer:?}") };
        page.iter().for_each(|usage| *sums.entry(usage.account).or_default() += usage.used);
    }
    sums.retain(|_, used| *used != Amount::ZERO);
    sums
}

/// By the inodes that have a name.
fn stored(world: &World) -> BTreeMap<Account, Amount> {
    let mut sums = BTreeMap::<_, Amount>::new();
    for shard in world.shards() {
        for row in world.view(shard).rows(Table::Inodes, None, usize::MAX).0 {
            let Row::Inode(attr) = row else { unreachable!() };
            for account in Account::all_of(&attr.access) {
                if attr.file.shard() == shard && attr.links > 0 {
                    *sums.entry(account).or_default() += Amount::new(attr.stored, 1);
                }
            }
        }
    }
    sums
}

/// Waits for all, through failovers, and holds the shards to `limit` at every tick. Returns the answers.
fn finish_in_a_storm(
    world: &mut World,
    calls: &[Call],
    limit: Amount,
) -> Vec<Result<Answer, Refusal>> {
    world.unreliability = 0.1;
    for _ in 0..100_000 {
        let replies = Vec::from_iter(calls.iter().map(|call| Some(world.poll(call)?.result)));
        if let Some(replies) = replies.into_iter().collect() {
            return replies;
        }
        if world.random.u8(..) == 0 || world.peer_messages % 97 == 1 {
            let shard = ShardId(world.random.u16(..4));
            world.fail_over(shard);
            world.peer_messages += 1;
        }
        world.answer_recalls();
        world.tick();
        let used = stored(world).get(&ALICE).copied().unwrap_or_default();
        assert!(limit.covers(used), "{used:?} is over {limit:?}");
    }
    panic!("some calls are never answered");
}

#[test]
fn a_crowd_gets_just_its_quota_through_failovers_and_lost_messages() {
    for seed in 0..40 {
        let (mut world, dir) = world_with_dir(4, seed);
        limit(&mut world, ALICE, 20_000, 50);
        let most = Amount::new(20_000, 50);
        let kind = |rank| if rank % 10 == 0 { Kind::Directory } else { Kind::File };
        let calls = (0..120).map(|rank| world.begin(create(dir, &format!("{rank}"), kind(rank))));
        let calls = Vec::from_iter(calls);
        let mut made = finish_in_a_storm(&mut world, &calls, most);
        made.retain(|answer| *answer != OVER);
        assert_eq!(made.len(), 50, "seed {seed}");

        let files = made.into_iter().filter_map(|answer| match answer {
            Ok(Answer::Found(found)) => found.node.filter(|node| node.opened.is_some()),
            other => panic!("seed {seed}: {other:?}"),
        });
        let calls = Vec::from_iter(files.map(|file| world.begin(write(&file, 0, 1000))));
        let mut written = finish_in_a_storm(&mut world, &calls, most);
        written.retain(|answer| *answer != OVER);
        assert!(written.len() == 20 && written.iter().all(Result::is_ok), "seed {seed}");

        world.assert_sound();
        assert_eq!(stored(&world)[&ALICE], most);
        assert_eq!(reported(&mut world), stored(&world));
    }
}

#[test]
fn what_is_deleted_on_one_shard_can_be_used_at_once_on_another() {
    let (mut world, dir) = world_with_dir(4, 1);
    limit(&mut world, ALICE, 1000, 1);
    for rank in 0..20 {
        let file = world.make(dir, &format!("{rank}"), Kind::File);
        world.change(write(&file, 0, 1000)).unwrap();
        assert_eq!(world.change(write(&file, 1000, 1)), OVER);
        assert_eq!(world.change(create(dir, "other", Kind::Fifo)), OVER);
        world.change(write(&file, 0, 1000)).expect("an overwrite needs no more");
        world.change(unlink(dir, &format!("{rank}"))).unwrap();
    }
}

#[test]
fn a_compaction_needs_room_for_the_holes_that_it_fills_and_for_nothing_else() {
    let (mut world, dir) = world_with_dir(2, 1);
    limit(&mut world, ALICE, 1000, 0);
    let file = world.make(dir, "riddled", Kind::File);
    for offset in [0, 600, 2000, 3000] {
        world.change(write(&file, offset, 200)).unwrap();
    }
    let mut compact = |offset, bytes| {
        let (id, mut change) = (file.attr.file, write(&file, offset, bytes));
        let view = world.view(id.shard());
        let version = view.segments(&view.inode(id).unwrap(), 0, 1, u64::MAX).0[0].version;
        let Change::Commit { commit, .. } = &mut change else { unreachable!() };
        commit.mode = CommitMode::Compact { segment: 0, version };
        world.change(change).map(drop)
    };
    assert_eq!(compact(0, 800), OVER.map(drop));
    assert_eq!(compact(0, 400), Ok(()));
    assert_eq!(compact(0, 400), Ok(()), "at the limit");
    assert_eq!(stored(&world)[&ALICE], Amount::new(1000, 1));
}

#[test]
fn a_file_that_is_written_after_its_unlink_counts_until_it_is_reaped() {
    let (mut world, dir) = world_with_dir(2, 1);
    limit(&mut world, ALICE, 1000, 0);
    let file = world.make(dir, "temporary", Kind::File);
    world.open.push((world.session, file.attr.file));
    world.change(unlink(dir, "temporary")).unwrap();
    world.change(write(&file, 0, 600)).unwrap();
    assert_eq!(world.change(write(&file, 600, 600)), OVER);
    world.pass(timeouts::READER_GRACE + Duration::from_secs(1));
    assert_eq!(reported(&mut world).get(&ALICE), None);
}

#[test]
fn a_charge_follows_its_file_to_another_group_or_project_if_that_has_room() {
    let (mut world, dir) = world_with_dir(4, 1);
    let file = world.make(dir, "data", Kind::File);
    world.change(write(&file, 0, 1000)).unwrap();
    let chgrp = set(file.attr.file, SetAttr { gid: Some(71), ..SetAttr::default() });
    limit(&mut world, Account::Group(71), 999, 0);
    assert_eq!(world.change(chgrp.clone()), OVER);
    limit(&mut world, Account::Group(71), 1000, 0);
    world.change(chgrp).unwrap();

    let ocean = world.split_dir(dir, "ocean");
    let assign = set(ocean, SetAttr { project: Some(17), ..SetAttr::default() });
    assert_eq!(world.change(assign.clone()), Err(Errno::NotPermitted.into()));
    as_root(&mut world, |world| world.change(assign)).unwrap();
    limit(&mut world, Account::Project(17), 0, 2);
    let link = Change::Link { dir: ocean, name: name("data"), file: file.attr.file };
    for smuggle in [rename(dir, "data", ocean, "data"), link] {
        assert_eq!(world.change(smuggle), Err(Errno::OtherProject.into()));
    }
    world.mkdir(ocean, "first");
    assert_eq!(world.change(create(ocean, "second", Kind::File)), OVER);
    world.change(Change::RemoveDir { dir: ocean, name: name("first"), only: None }).unwrap();
    world.change(set(file.attr.file, SetAttr { size: Some(10), ..SetAttr::default() })).unwrap();
    world.assert_sound();
    assert_eq!(reported(&mut world), stored(&world));
    assert_eq!(stored(&world)[&Account::Group(71)], Amount::new(10, 1));
}

#[test]
fn creates_well_within_a_quota_need_no_other_shard_even_after_a_failover() {
    let (mut world, dir) = world_with_dir(4, 1);
    limit(&mut world, ALICE, 1 << 30, 2000);
    world.fail_over(ShardId(2));
    world.pass(Duration::from_secs(2));
    world.peer_messages = 0;
    let calls =
        Vec::from_iter((0..800).map(|it| world.begin(create(dir, &format!("{it}"), Kind::File))));
    assert!(calls.iter().all(|call| world.finish(call).0.is_ok()));
    world.pass(Duration::from_secs(2));
    assert_eq!(world.peer_messages, 0);
}

#[test]
fn a_limit_reaches_a_shard_that_is_added_later_and_can_be_lowered_and_lifted() {
    let (mut world, dir) = world_with_dir(4, 1);
    for rank in 0..10 {
        world.make(dir, &format!("{rank}"), Kind::File);
    }
    world.fail_over_knowing(QUOTA_MASTER, 2);
    limit(&mut world, ALICE, 0, 1000);
    limit(&mut world, ALICE, 0, 5);
    world.tell_of_shards(QUOTA_MASTER, 4);
    world.pass(Duration::from_millis(100));
    for rank in 10..30 {
        assert_eq!(world.change(create(dir, &format!("{rank}"), Kind::File)), OVER);
    }
    world.change(unlink(dir, "0")).unwrap();

    let lift = Change::SetLimit(SetLimit::hard(ALICE, None, Some(0)));
    assert_eq!(world.change(lift.clone()), Err(Errno::NotPermitted.into()));
    as_root(&mut world, |world| world.change(lift)).unwrap();
    for rank in 10..30 {
        world.make(dir, &format!("{rank}"), Kind::File);
    }
}

/// Each of some programs makes a file in a directory on all shards, and removes it a little later.
/// Returns the most ticks that a create has waited, and how many have succeeded.
fn churn_near_limits(seed: u64, is_stormy: bool) -> (u32, usize) {
    enum Doing {
        Resting(Option<String>),
        Making(Call, String, u32),
        Removing(Call),
    }
    let (mut world, dir) = world_with_dir(4, seed);
    as_root(&mut world, |world| {
        world.change(set(dir, SetAttr { project: Some(17), ..SetAttr::default() })).unwrap()
    });
    let accounts = [ALICE, Account::User(1001), Account::Group(70), Account::Project(17)];
    // The directory is of the project too.
    let limits = accounts.map(|it| (it, world.random.u64(1..=3) + u64::from(it.id() == 17)));
    limits.iter().for_each(|(account, inodes)| limit(&mut world, *account, 0, *inodes));

    let mut programs = Vec::from_iter((0..6).map(|_| Doing::Resting(None)));
    let (mut longest, mut made) = (0, 0);
    world.unreliability = if is_stormy { 0.05 } else { 0.0 };
    for tick in 0..3000 {
        for (rank, doing) in programs.iter_mut().enumerate() {
            world.caller = Caller::new(1000 + rank as u32 % 2, 70);
            match doing {
                Doing::Resting(_) if world.random.u8(..4) > 0 => {}
                Doing::Resting(Some(text)) => {
                    *doing = Doing::Removing(world.begin(unlink(dir, text)))
                }
                Doing::Resting(None) => {
                    let text = format!("{rank}.{tick}");
                    *doing = Doing::Making(world.begin(create(dir, &text, Kind::Fifo)), text, tick);
                }
                Doing::Making(call, text, since) => {
                    longest = longest.max(tick - *since);
                    if let Some(Reply { result, .. }) = world.poll(call) {
                        assert!(result.is_ok() || result == OVER, "seed {seed}: {result:?}");
                        made += usize::from(result.is_ok());
                        *doing = Doing::Resting(result.is_ok().then(|| text.clone()));
                    }
                }
                Doing::Removing(call) if world.poll(call).is_some() => {
                    *doing = Doing::Resting(None)
                }
                Doing::Removing(_) => {}
            }
        }
        if is_stormy && world.random.u16(..400) == 0 {
            let (shard, known) = (ShardId(world.random.u16(..4)), world.random.u16(1..=4));
            world.fail_over_knowing(shard, known);
        }
        world.answer_recalls();
        world.tick();
        let used = stored(&world);
        for (account, inodes) in limits {
            let used = used.get(&account).map_or(0, |used| used.inodes);
            assert!(used <= inodes as i64, "seed {seed}: {account} has {used} of {inodes}");
        }
    }
    (longest, made)
}

#[test]
fn creates_near_several_limits_at_once_wait_for_a_few_rounds_only() {
    for seed in 0..20 {
        let (longest, made) = churn_near_limits(seed, false);
        // Each of four shards comes first in turn, for at most six rounds of four ticks: a count, a
        // recall for each account, and the grants. A create may also come just too late for one turn.
        assert!(longest <= 5 * 6 * 4 && made > 100, "seed {seed}: {longest} ticks, {made} files");
    }
}

#[test]
fn several_limits_hold_through_restarts_of_leaders_that_know_of_too_few_shards() {
    for seed in 0..20 {
        assert!(churn_near_limits(seed, true).1 > 0, "seed {seed}");
    }
}

#[test]
fn a_master_that_has_heard_of_too_few_shards_grants_nothing_twice() {
    let (mut world, dir) = world_with_dir(4, 1);
    limit(&mut world, ALICE, 0, 40);
    (0..40).for_each(|rank| drop(world.make(dir, &format!("{rank}"), Kind::Fifo)));
    world.fail_over_knowing(QUOTA_MASTER, 1);
    world.pass(Duration::from_secs(2));
    world.tell_of_shards(QUOTA_MASTER, 4);
    for rank in 40..60 {
        assert_eq!(world.change(create(dir, &format!("{rank}"), Kind::Fifo)), OVER);
    }
}

#[test]
fn a_new_shard_keeps_to_a_limit_from_its_first_moment() {
    let (mut world, dir) = world_with_dir(2, 1);
    limit(&mut world, ALICE, 0, 1);
    world.make(dir, "only", Kind::Fifo);
    let added = world.add_shard();
    world.tell_of_shards(ShardId(1), 3);
    let there = as_root(&mut world, |world| {
        let mut dirs = (0..).map(|rank| world.mkdir(dir, &format!("{rank}")));
        let there = dirs.find(|dir| dir.shard() == added).unwrap();
        world.change(set(there, SetAttr { mode: Some(0o777), ..SetAttr::default() })).unwrap();
        there
    });
    assert_eq!(world.change(create(there, "more", Kind::Fifo)), OVER);
}

#[test]
fn an_unlinked_file_counts_until_the_last_of_those_who_reported_it_has_closed_it() {
    let (mut world, dir) = world_with_dir(2, 1);
    limit(&mut world, ALICE, 1000, 0);
    let [file, next] = ["temporary", "next"].map(|text| world.make(dir, text, Kind::File));
    world.change(write(&file, 0, 600)).unwrap();
    world.change(unlink(dir, "temporary")).unwrap();
    let id = file.attr.file;
    for (session, is_open, is_counted) in
        [(2, true, true), (3, true, true), (2, false, true), (3, false, false)]
    {
        world.session = SessionId(session);
        let [open, closed] = [is_open, !is_open].map(|it| Vec::from_iter(it.then_some(id)));
        world.query(id.shard(), Query::Hold { open, closed }).unwrap();
        world.session = SessionId(1);
        assert_eq!(world.change(write(&next, 0, 600)) == OVER, is_counted);
    }
}

const READER: SessionId = SessionId(2);

/// Alice has room for 1,000 bytes. Returns a file of 600 that [`READER`] has opened, and an empty one.
fn opened_by_another_session(seed: u64) -> (World, FileId, FileId, Node) {
    with_opened_file(world_with_dir(4, seed))
}

fn with_opened_file((mut world, dir): (World, FileId)) -> (World, FileId, FileId, Node) {
    limit(&mut world, ALICE, 1000, 0);
    let [node, next] = ["read", "next"].map(|text| world.make(dir, text, Kind::File));
    let mut last = write(&node, 0, 600);
    let Change::Commit { is_last, .. } = &mut last else { unreachable!() };
    *is_last = true;
    world.change(last).unwrap();
    open_as(&mut world, READER, node.attr.file).unwrap();
    (world, dir, node.attr.file, next)
}

fn open_as(world: &mut World, session: SessionId, file: FileId) -> Result<(), Refusal> {
    let present = std::mem::replace(&mut world.session, session);
    let open = Query::Inode { file, intent: Intent::Open(Rights::READ), silent: Vec::new() };
    let result = world.query(file.shard(), open).map(drop);
    world.session = present;
    result
}

#[test]
fn an_unlinked_file_counts_while_a_session_that_has_not_reported_it_has_it_open() {
    for (seed, is_open) in (0..20).map(|seed| (seed, seed % 2 == 0)) {
        let (mut world, dir, file, next) = opened_by_another_session(seed);
        world.open.extend(is_open.then_some((READER, file)));
        for stage in 0..2 {
            if seed / 2 % 3 == stage {
                world.fail_over(file.shard());
            }
            if stage == 0 {
                world.change(unlink(dir, "read")).unwrap();
            }
        }
        let began = world.now;
        assert_eq!(world.change(write(&next, 0, 600)) == OVER, is_open, "seed {seed}");
        assert!(world.now - began < Duration::from_secs(3), "seed {seed}");
        // Its room is not to be had twice, as through an `O_PATH` descriptor.
        assert_eq!(open_as(&mut world, READER, file).is_ok(), is_open, "seed {seed}");
    }
}

#[test]
fn a_session_that_was_shown_a_file_just_before_a_failover_and_the_first_limit_is_asked() {
    for seed in 0..10 {
        let (mut world, dir) = world_with_dir(1, seed);
        let [held, next] = ["held", "next"].map(|text| world.make(dir, text, Kind::File));
        let mut last = write(&held, 0, 600);
        let Change::Commit { is_last, .. } = &mut last else { unreachable!() };
        *is_last = true;
        world.change(last).unwrap();
        let (file, writer) = (held.attr.file, std::mem::replace(&mut world.session, READER));
        world.lookup(dir, "held").unwrap();
        world.open.push((READER, file));
        world.session = writer;
        world.fail_over(file.shard());
        world.change(unlink(dir, "absent")).unwrap_err();
        limit(&mut world, ALICE, 1000, 0);
        world.change(unlink(dir, "held")).unwrap();
        assert_eq!(world.change(write(&next, 0, 600)), OVER, "seed {seed}");
    }
}

#[test]
fn a_census_frees_the_quota_but_keeps_the_file_of_a_client_that_is_between_two_sessions() {
    let (mut world, dir, file, next) = opened_by_another_session(1);
    let ended = std::iter::once(READER.0..READER.0 + 1).collect();
    let fences = shoal_proto::map::Fences { version: 2, ended, ..Default::default() };
    world.input(file.shard(), shoal_shard::Input::Fences(fences.into()));
    world.change(unlink(dir, "read")).unwrap();
    let began = world.now;
    world.change(write(&next, 0, 600)).unwrap();
    assert!(world.now - began < timeouts::CENSUS_DEADLINE);
    assert_eq!(open_as(&mut world, SessionId(3), file), Ok(()));
}

#[test]
fn so_does_the_census_of_a_leader_that_has_never_served_that_client() {
    for is_evicted_first in [true, false] {
        let (mut world, dir, file, next) = opened_by_another_session(1);
        if !is_evicted_first {
            world.fail_over(file.shard());
            world.pass(2 * timeouts::READER_GRACE);
        }
        let ended = std::iter::once(READER.0..READER.0 + 1).collect();
        let fences = shoal_proto::map::Fences { version: 2, ended, ..Default::default() };
        world.input(file.shard(), shoal_shard::Input::Fences(fences.into()));
        world.change(unlink(dir, "read")).unwrap();
        if is_evicted_first {
            world.fail_over(file.shard());
        }
        world.change(write(&next, 0, 600)).unwrap();
        assert_eq!(open_as(&mut world, SessionId(3), file), Ok(()), "{is_evicted_first}");
    }
}

#[test]
fn an_unlinked_file_that_is_opened_during_a_census_is_kept() {
    let (mut world, dir, file, next) = opened_by_another_session(1);
    world.change(unlink(dir, "read")).unwrap();
    world.silent = Some(READER);
    let call = world.begin(write(&next, 0, 600));
    for _ in 0..200 {
        world.answer_recalls();
        world.tick();
    }
    assert!(world.poll(&call).is_none(), "it is not known whether there is room");
    open_as(&mut world, SessionId(3), file).unwrap();
    world.open.push((SessionId(3), file));
    world.silent = None;
    assert_eq!(world.finish(&call).0, OVER);
}

#[test]
fn a_silent_session_holds_up_only_the_room_of_files_that_it_may_have_open_and_only_until_the_deadline()
 {
    let (mut world, dir, file, next) = opened_by_another_session(1);
    world.silent = Some(READER);
    let texts = Vec::from_iter((0..100).map(|rank| format!("{rank}")));
    let text = texts.iter().find(|text| world.locate(dir, &name(text)) == file.shard()).unwrap();
    let began = world.now;
    for _ in 0..3 {
        let later = world.make(dir, text, Kind::File);
        world.change(write(&later, 0, 400)).unwrap();
        world.change(unlink(dir, text)).unwrap();
    }
    assert!(world.now - began < Duration::from_secs(1));

    world.change(unlink(dir, "read")).unwrap();
    let began = world.now;
    world.change(write(&next, 0, 1000)).unwrap();
    let waited = world.now - began;
    assert!(
        (timeouts::CENSUS_DEADLINE..timeouts::STUCK_CLIENT_LIMIT).contains(&waited),
        "{waited:?}"
    );
}

#[test]
fn a_silent_session_that_has_only_seen_later_files_holds_up_nothing() {
    let (mut world, dir) = world_with_dir(1, 1);
    limit(&mut world, ALICE, 0, 2);
    world.make(dir, "old", Kind::File);
    let seen = world.make(dir, "seen", Kind::File);
    open_as(&mut world, READER, seen.attr.file).unwrap();
    world.silent = Some(READER);
    world.change(unlink(dir, "old")).unwrap();
    let began = world.now;
    world.make(dir, "new", Kind::File);
    assert!(world.now - began < Duration::from_secs(1));
}

#[test]
fn a_file_that_was_refunded_while_its_holder_was_silent_is_kept_and_counts_again_when_reported() {
    for seed in 0..10 {
        let (mut world, dir, file, next) = opened_by_another_session(seed);
        world.open.push((READER, file));
        world.silent = Some(READER);
        world.change(unlink(dir, "read")).unwrap();
        world.change(write(&next, 0, 600)).unwrap();
        world.silent = None;
        if seed % 2 == 0 {
            world.fail_over(file.shard());
            let writer = std::mem::replace(&mut world.session, READER);
            world
                .query(file.shard(), Query::Hold { open: vec![file], closed: Vec::new() })
                .unwrap();
            world.session = writer;
        }
        for _ in 0..2 {
            world.pass(Duration::from_secs(1));
            world.answer_recalls();
        }
        assert_eq!(reported(&mut world)[&ALICE].bytes, 1200, "seed {seed}");
        assert_eq!(world.change(write(&next, 600, 1)), OVER, "seed {seed}");
        open_as(&mut world, READER, file).unwrap();
    }
}

#[test]
fn a_silent_holder_of_a_deleted_file_takes_no_account_over_its_limit() {
    shoal_testkit::known_bug::always("quota-overshoot", || {
        let (mut world, dir, file, next) = opened_by_another_session(1);
        world.open.push((READER, file));
        world.silent = Some(READER);
        world.change(unlink(dir, "read")).unwrap();
        let _taken_or_refused = world.change(write(&next, 0, 600));
        world.silent = None;
        for _ in 0..2 {
            world.pass(Duration::from_secs(1));
            world.answer_recalls();
        }
        match reported(&mut world)[&ALICE].bytes {
            ..=1000 => Ok(()),
            used => Err(format!("the account has {used} of 1000 bytes")),
        }
    });
}

#[test]
fn a_removal_that_its_inodes_shard_has_yet_to_hear_of_makes_room() {
    for seed in 0..40 {
        let (mut world, dir) = world_with_dir(4, seed);
        limit(&mut world, ALICE, 0, 1);
        world.unreliability = 0.2;
        for rank in 0..10 {
            let text = format!("{rank}");
            world.mkdir(dir, &text);
            world.change(Change::RemoveDir { dir, name: name(&text), only: None }).unwrap();
        }
    }
}

#[test]
fn extended_attributes_count_beyond_their_first_four_kib() {
    let (mut world, dir) = world_with_dir(2, 1);
    limit(&mut world, ALICE, 1000, 0);
    let file = world.make(dir, "file", Kind::File).attr.file;
    let subdir = world.mkdir(dir, "dir");
    let set = |file, text: &'static str, bytes: Option<usize>| {
        let value = bytes.map(|bytes| vec![1; bytes - text.len()].into());
        Change::SetXattr { file, name: text.into(), value, mode: XattrMode::Either }
    };
    assert_eq!(world.change(set(file, "user.a", Some(4096 + 1001))), OVER);
    world.change(set(file, "user.a", Some(4096 + 600))).unwrap();
    world.change(set(subdir, "user.a", Some(4096))).unwrap();
    assert_eq!(world.change(set(subdir, "user.b", Some(401))), OVER);
    world.change(set(subdir, "user.b", Some(400))).unwrap();
    assert_eq!(reported(&mut world)[&ALICE], Amount::new(1000, 2));
    world.change(set(file, "user.a", None)).unwrap();
    world.change(Change::RemoveDir { dir, name: name("dir"), only: None }).unwrap();
    world.assert_sound();
    assert_eq!(reported(&mut world)[&ALICE], Amount::new(0, 1));
}

#[test]
fn a_removed_directory_keeps_its_extended_attributes_and_a_write_waits_for_their_room() {
    for has_failover in [false, true] {
        let (mut world, dir) = world_with_dir(2, 1);
        limit(&mut world, ALICE, 1000, 0);
        let (file, removed) = (world.make(dir, "file", Kind::File), world.mkdir(dir, "dir"));
        let value = Some(vec![1; 4096 + 600].into());
        let label = Change::SetXattr {
            file: removed,
            name: "user.a".into(),
            value,
            mode: XattrMode::Either,
        };
        world.change(label).unwrap();
        world.change(Change::RemoveDir { dir, name: name("dir"), only: None }).unwrap();
        if has_failover {
            world.fail_over(removed.shard());
        }
        let call = world.begin(write(&file, 0, 1000));
        for _ in 0..10 {
            world.pass(Duration::from_secs(1));
            world.answer_recalls();
        }
        assert!(world.poll(&call).is_none());
        let remains = world.query(removed.shard(), Query::Remains(removed));
        assert!(matches!(remains, Ok(Answer::Xattrs { xattrs, .. }) if xattrs.len() == 1));
        world.pass(timeouts::READER_GRACE);
        world.poll(&call).unwrap().result.unwrap();
        assert_eq!(reported(&mut world)[&ALICE], Amount::new(1000, 1));
    }
}

/// Alice has room for 1,000 bytes, and has just truncated all her files. Returns one that is still being
/// reclaimed, and one that never had bytes.
fn just_after_large_truncations() -> (World, Node, Node) {
    let (mut world, dir) = world_with_dir(1, 1);
    let [ballast, file, empty] =
        ["ballast", "file", "empty"].map(|text| world.make(dir, text, Kind::File));
    for (node, segments) in [(&ballast, 40_000), (&file, 6000)] {
        let extent = |index| Extent {
            offset: index * data::SEGMENT_BYTES,
            source: Source::Inline(vec![1].into()),
        };
        for first in (0..segments).step_by(2000) {
            let commit = Commit {
                extents: (first..first + 2000).map(extent).collect(),
                ..Commit::default()
            };
            world.change(creators(node.opened.as_ref().unwrap().capability, commit)).unwrap();
        }
    }
    limit(&mut world, ALICE, 1000, 0);
    for node in [&ballast, &file] {
        world.change(set(node.attr.file, SetAttr { size: Some(0), ..SetAttr::default() })).unwrap();
    }
    (world, file, empty)
}

#[test]
fn what_is_written_while_a_truncation_is_being_reclaimed_counts() {
    let (mut world, file, _) = just_after_large_truncations();
    assert_eq!(world.change(write(&file, 0, 1001)), OVER);
    world.change(write(&file, 0, 1000)).expect("what was truncated can be used again");
}

#[test]
fn what_a_large_truncation_frees_can_be_used_at_once_for_another_file() {
    let (mut world, _, empty) = just_after_large_truncations();
    world.change(write(&empty, 0, 1000)).unwrap();
}
