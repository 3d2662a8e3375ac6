//! Soft limits, grace times and defaults.

use super::*;

const GRACE_TIME: Duration = Duration::from_secs(8);

fn set_inodes(world: &mut World, account: Account, soft: Option<u64>, hard: Option<u64>) {
    let grace_time = [None, account.holds_defaults().then_some(GRACE_TIME)];
    let policy = Some(SetPolicy { soft: [None, soft], grace_time, returns_to_default: false });
    let set = SetLimit { account, bytes: None, inodes: hard, policy, retention: None };
    as_root(world, |world| world.change(Change::SetLimit(set))).unwrap();
    world.pass(Duration::from_millis(100));
}

/// How many of so many creates are taken.
fn made(world: &mut World, dir: FileId, prefix: &str, count: usize) -> usize {
    let is_made = |n: &usize| {
        let answer = world.change(create(dir, &format!("{prefix}{n}"), Kind::File));
        assert!(answer.is_ok() || answer == OVER, "{answer:?}");
        answer.is_ok()
    };
    (0..count).filter(is_made).count()
}

#[test]
fn a_soft_limit_turns_hard_after_its_grace_through_failovers_and_a_deletion_renews_the_grace() {
    let (mut world, dir) = world_with_dir(4, 1);
    set_inodes(&mut world, Account::User(0), None, None);
    set_inodes(&mut world, ALICE, Some(5), Some(20));
    assert_eq!(made(&mut world, dir, "a", 7), 7);
    world.pass(GRACE_TIME / 2);
    assert_eq!(made(&mut world, dir, "b", 1), 1);
    for _ in 0..4 {
        world.fail_over(QUOTA_MASTER);
        world.pass(GRACE_TIME / 4);
    }
    assert_eq!(made(&mut world, dir, "c", 8), 0, "no failover begins the grace anew");

    (0..2).for_each(|n| _ = world.change(unlink(dir, &format!("a{n}"))).unwrap());
    assert_eq!(made(&mut world, dir, "d", 4), 0, "six are still too many");
    world.change(unlink(dir, "a2")).unwrap();
    assert_eq!(made(&mut world, dir, "e", 30), 15, "only the hard limit holds");
}

#[test]
fn a_short_clean_up_between_two_surveys_ends_a_grace() {
    for phase in 0..4 {
        let (mut world, dir) = world_with_dir(4, 1);
        set_inodes(&mut world, Account::User(0), None, None);
        set_inodes(&mut world, ALICE, Some(5), None);
        made(&mut world, dir, "a", 7);
        world.pass(GRACE_TIME * (12 + phase) / 16);
        (0..7).for_each(|n| _ = world.change(unlink(dir, &format!("a{n}"))).unwrap());
        assert_eq!(made(&mut world, dir, "b", 7), 7);
        world.pass(GRACE_TIME * 3 / 4);
        assert_eq!(made(&mut world, dir, "c", 1), 1, "a new grace has begun");

        world.change(unlink(dir, "c0")).unwrap();
        world.pass(GRACE_TIME * 7 / 8);
        assert_eq!(made(&mut world, dir, "d", 1), 0, "too small a clean-up renews no grace");
    }
}

#[test]
fn a_clean_up_ends_a_grace_though_another_shard_has_no_leader() {
    shoal_testkit::known_bug::always("grace-outlasts-an-unseen-clean-up", || {
        let (mut world, dir) = world_with_dir(1, 1);
        let other = world.add_shard();
        world.tell_of_shards(QUOTA_MASTER, 2);
        set_inodes(&mut world, Account::User(0), None, None);
        set_inodes(&mut world, ALICE, Some(5), None);
        made(&mut world, dir, "a", 7);
        world.pass(GRACE_TIME / 2);
        world.depose(other);
        // A survey begins, and waits for that shard.
        world.pass(GRACE_TIME / 4);
        (0..7).for_each(|n| _ = world.change(unlink(dir, &format!("a{n}"))).unwrap());
        assert_eq!(made(&mut world, dir, "b", 7), 7);
        world.fail_over(other);
        world.pass(GRACE_TIME * 3 / 4);
        match made(&mut world, dir, "c", 1) {
            1 => Ok(()),
            _ => Err("the grace from before the clean-up has run out".into()),
        }
    });
}

#[test]
fn a_default_holds_for_everybody_but_root_and_those_with_limits_of_their_own() {
    let (mut world, dir) = world_with_dir(4, 2);
    let made_by = |world: &mut World, uid, round: &str| {
        world.caller.uid = uid;
        made(world, dir, &format!("{round}{uid}-"), 12)
    };
    set_inodes(&mut world, Account::User(1001), None, Some(0));
    set_inodes(&mut world, Account::User(1002), None, Some(9));
    set_inodes(&mut world, Account::User(0), None, Some(1000));
    assert_eq!(made_by(&mut world, 1000, "a"), 12);

    set_inodes(&mut world, Account::User(0), None, Some(14));
    world.add_shard();
    world.fail_over(QUOTA_MASTER);
    let users = [0, 1000, 1001, 1002, 1003];
    assert_eq!(users.map(|uid| made_by(&mut world, uid, "b")), [12, 2, 12, 9, 12]);
    assert_eq!(users.map(|uid| made_by(&mut world, uid, "c")), [12, 0, 12, 0, 2]);

    set_inodes(&mut world, Account::User(0), None, Some(0));
    assert_eq!(users.map(|uid| made_by(&mut world, uid, "d")), [12, 12, 12, 0, 12]);
}

#[test]
fn a_survey_of_several_pages_finds_every_user_above_a_default_soft_limit() {
    let (mut world, dir) = world_with_dir(2, 3);
    let users = 2000..2000 + 3 * PAGE_ITEMS as u32;
    for uid in users.clone() {
        world.caller.uid = uid;
        made(&mut world, dir, &format!("{uid}-"), 1 + uid as usize % 2);
    }
    set_inodes(&mut world, Account::User(0), Some(1), None);
    world.pass(2 * GRACE_TIME);
    for uid in users {
        let [_, grace] = world.view(QUOTA_MASTER).policy(Account::User(uid)).graces();
        assert_eq!(grace, [Grace::Unused, Grace::Expired][uid as usize % 2], "of {uid}");
    }
}

#[test]
fn a_crowd_gets_just_its_default_quota_through_failovers_and_lost_messages() {
    for seed in 0..10 {
        let (mut world, dir) = world_with_dir(4, seed);
        set_inodes(&mut world, Account::User(0), None, Some(25));
        let begin = |n| world.begin(create(dir, &format!("f{n}"), Kind::File));
        let calls = Vec::from_iter((0..60).map(begin));
        let answers = finish_in_a_storm(&mut world, &calls, Amount::new(0, 25));
        assert_eq!(answers.iter().filter(|answer| answer.is_ok()).count(), 25);
    }
}

#[test]
fn a_default_that_is_raised_and_lowered_again_during_a_round_leaves_no_allowance_behind() {
    let begin_default = |world: &mut World, inodes| {
        let hard = SetLimit::hard(Account::User(0), None, Some(inodes));
        let set = SetLimit { policy: Some(SetPolicy::default()), ..hard };
        as_root(world, |world| world.begin(Change::SetLimit(set)))
    };
    for (before, between) in (0..6).flat_map(|before| (1..12).map(move |it| (before, it))) {
        let (mut world, dir) = world_with_dir(4, 1);
        set_inodes(&mut world, Account::User(0), None, Some(5));
        let first = world.begin(create(dir, "first", Kind::File));
        (0..before).for_each(|_| world.tick());
        let raise = begin_default(&mut world, 1000);
        (0..between).for_each(|_| world.tick());
        let lower = begin_default(&mut world, 5);
        assert!([first, raise, lower].iter().all(|call| world.finish(call).0.is_ok()));
        world.pass(Duration::from_millis(100));
        assert_eq!(made(&mut world, dir, "next", 20), 4, "after {before} and {between} ticks");
    }
}

#[test]
fn a_plain_limit_that_is_lifted_exempts_from_the_default() {
    let (mut world, dir) = world_with_dir(4, 1);
    set_inodes(&mut world, Account::User(0), None, Some(5));
    assert_eq!(made(&mut world, dir, "a", 9), 5);
    limit(&mut world, ALICE, 0, 0);
    assert_eq!(made(&mut world, dir, "b", 9), 9);
}
