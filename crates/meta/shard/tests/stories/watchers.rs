//! How long the mover of a directory waits for a watcher that is slow to follow.

use std::time::Duration;

use shoal_proto::lock::Releases;
use shoal_proto::meta::*;
use shoal_proto::timeouts::{LEASE, LEASE_WITH_DRIFT, RESEND_PERIOD, WATCHER_LIMIT};
use shoal_proto::*;

use crate::world::*;

const WATCHER: SessionId = SessionId(7);

/// "old" is watched, and has its home on the root's shard or on another.
fn world_with_watcher(is_home_apart: bool) -> World {
    let mut world = World::new(2, 1);
    let made = ["a", "b", "c", "d", "e", "f"].map(|text| (text, world.mkdir(ROOT, text)));
    let (text, dir) =
        *made.iter().find(|it| (it.1.shard() != ROOT.shard()) == is_home_apart).unwrap();
    world.change(rename(ROOT, text, ROOT, "old")).unwrap();
    world.pass(2 * LEASE);
    let others = std::mem::replace(&mut world.session, WATCHER);
    world.query(dir.shard(), Query::Watch(dir)).unwrap();
    world.session = others;
    world
}

/// The watcher says to each recall that it is at work.
fn follow_for(world: &mut World, span: Duration) {
    for _ in 0..span.as_millis() / RESEND_PERIOD.as_millis() {
        for (shard, session, _) in std::mem::take(&mut world.recalls) {
            world.release(shard, session, Releases::Pending);
        }
        world.pass(RESEND_PERIOD);
    }
}

#[test]
fn a_move_waits_for_a_watcher_at_work_until_it_answers_or_falls_silent() {
    for (is_home_apart, falls_silent) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut world = world_with_watcher(is_home_apart);
        let call = world.begin(rename(ROOT, "old", ROOT, "new"));
        follow_for(&mut world, 8 * LEASE);
        assert!(world.poll(&call).is_none(), "{is_home_apart}");
        if falls_silent {
            world.pass(LEASE_WITH_DRIFT);
        } else {
            world.pass(RESEND_PERIOD);
            world.answer_recalls();
            world.pass(LEASE / 10);
        }
        assert_eq!(world.poll(&call).unwrap().result, Ok(Answer::Done));
        world.assert_sound();
    }
}

#[test]
fn a_move_does_not_wait_for_ever_for_a_watcher_that_never_finishes() {
    for is_home_apart in [false, true] {
        let mut world = world_with_watcher(is_home_apart);
        let call = world.begin(rename(ROOT, "old", ROOT, "new"));
        follow_for(&mut world, WATCHER_LIMIT + LEASE);
        assert_eq!(world.poll(&call).unwrap().result, Ok(Answer::Done));
    }
}

#[test]
fn a_look_from_before_a_second_move_does_not_answer_for_it() {
    let mut world = world_with_watcher(false);
    let first = world.begin(rename(ROOT, "old", ROOT, "new"));
    world.pass(LEASE / 10);
    let before = std::mem::take(&mut world.recalls);
    let second = world.begin(rename(ROOT, "new", ROOT, "newer"));
    world.pass(LEASE / 10);
    let after = std::mem::replace(&mut world.recalls, before);
    world.answer_recalls();
    world.pass(LEASE / 10);
    assert!(world.poll(&second).is_none());
    world.recalls = after;
    world.answer_recalls();
    world.pass(LEASE / 10);
    assert!([first, second].iter().all(|call| world.poll(call).is_some()));
}

/// A watcher asks the new leader only once it has seen its lease end, and may need another relay for that.
#[test]
fn a_move_just_after_a_failover_waits_for_the_last_leaders_watchers_to_come_back() {
    for is_home_apart in [false, true] {
        let mut world = world_with_watcher(is_home_apart);
        let dir = world.view(ROOT.shard()).entry(ROOT, &name("old")).unwrap().file;
        world.make(ROOT, "file", Kind::File);
        world.pass(2 * LEASE);
        world.fail_over_after_short_leases(dir.shard());
        let of_file = world.begin(rename(ROOT, "file", ROOT, "renamed"));
        world.pass(LEASE / 10);
        assert!(world.poll(&of_file).is_some(), "{is_home_apart}");
        let call = world.begin(rename(ROOT, "old", ROOT, "new"));
        let alert = world.send(dir.shard(), Body::Query(Query::Alert(dir)));
        world.pass(LEASE / 2);
        assert!(world.poll(&call).is_none() && world.poll(&alert).is_none(), "{is_home_apart}");

        let others = std::mem::replace(&mut world.session, WATCHER);
        world.query(dir.shard(), Query::Watch(dir)).unwrap();
        world.session = others;
        follow_for(&mut world, 3 * LEASE);
        assert!(world.poll(&call).is_none() && world.poll(&alert).is_none(), "{is_home_apart}");
        assert_eq!(world.finish(&call).0, Ok(Answer::Done));
        assert_eq!(world.finish(&alert).0, Ok(Answer::Done));
        world.assert_sound();
    }
}

#[test]
fn a_mover_learns_whether_another_session_watches_its_directory() {
    let mut world = world_with_watcher(true);
    let dir = world.view(ROOT.shard()).entry(ROOT, &name("old")).unwrap().file;
    for (asker, watched) in [(world.session, vec![dir]), (WATCHER, vec![])] {
        world.session = asker;
        assert_eq!(world.query(dir.shard(), Query::Watched(vec![dir])), Ok(Answer::Files(watched)));
    }
}

#[test]
fn movers_get_their_turns_in_order_and_a_silent_one_loses_its_place_after_a_lease() {
    let mut world = World::new(1, 1);
    let ahead = |world: &mut World, place| match world.query(ROOT.shard(), Query::MoveTurn(place)) {
        Ok(Answer::Ahead(ahead)) => ahead,
        other => panic!("{other:?}"),
    };
    assert_eq!([1, 2, 3, 1].map(|place| ahead(&mut world, place)), [0, 1, 2, 0]);
    world.release(ROOT.shard(), WATCHER, Releases::MoveTurn(2));
    world.release(ROOT.shard(), world.session, Releases::MoveTurn(1));
    assert_eq!([3, 2].map(|place| ahead(&mut world, place)), [1, 0]);
    for due in [1, 0] {
        world.pass(LEASE * 2 / 3);
        assert_eq!(ahead(&mut world, 3), due);
    }
}

#[test]
fn locks_that_go_the_way_of_a_removal_are_not_recalled_for_it() {
    for is_sent_on in [false, true] {
        let mut world = World::new(2, 1);
        let mut made =
            ["a", "b", "c", "d", "e", "f"].map(|text| (text, world.mkdir(ROOT, text))).into_iter();
        let (text, dir) = made.find(|it| it.1.shard() != ROOT.shard()).unwrap();
        world.pass(2 * LEASE);
        let stat = Query::Inode { file: dir, intent: Intent::Stat, silent: Vec::new() };
        let stat = world.send(dir.shard(), Body::Query(stat));
        let grant = world.finish(&stat).1.unwrap();
        let locks = grant.locks.iter().map(|&key| lock::Release { key, stamp: grant.stamp });
        if is_sent_on {
            world.release(
                ROOT.shard(),
                world.session,
                Releases::Onward(dir.shard(), locks.collect()),
            );
        }
        world.begin(Change::RemoveDir { dir: ROOT, name: name(text), only: None });
        world.pass(LEASE / 10);
        assert_eq!(world.recalls.is_empty(), is_sent_on);
    }
}
