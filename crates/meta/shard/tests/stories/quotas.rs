//! Limits that all shards keep to together.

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
    let mut world = World::new(shards, seed);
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
    let set = SetLimit { account, bytes: Some(bytes), inodes: Some(inodes) };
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
    world.input(QUOTA_MASTER, shoal_shard::Input::Shards(4));
    world.pass(Duration::from_millis(100));
    for rank in 10..30 {
        assert_eq!(world.change(create(dir, &format!("{rank}"), Kind::File)), OVER);
    }
    world.change(unlink(dir, "0")).unwrap();

    let lift = Change::SetLimit(SetLimit { account: ALICE, bytes: None, inodes: Some(0) });
    assert_eq!(world.change(lift.clone()), Err(Errno::NotPermitted.into()));
    as_root(&mut world, |world| world.change(lift)).unwrap();
    for rank in 10..30 {
        world.make(dir, &format!("{rank}"), Kind::File);
    }
}
