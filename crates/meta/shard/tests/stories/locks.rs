//! Locks, their leases and their recalls.

use std::time::Duration;

use shoal_proto::meta::*;
use shoal_proto::timeouts::LEASE;
use shoal_proto::*;
use shoal_shard::Thresholds;

use crate::world::*;

const HOLDER: SessionId = SessionId(7);

/// One shard, whose name "cached" `HOLDER` has just looked up.
fn world_with_holder() -> World {
    let mut world = World::new(1, 1);
    world.make(ROOT, "cached", Kind::File);
    world.pass(2 * LEASE);
    let others = std::mem::replace(&mut world.session, HOLDER);
    world.lookup(ROOT, "cached").unwrap();
    world.session = others;
    world
}

fn unlink() -> Change {
    Change::Unlink { dir: ROOT, name: name("cached") }
}

#[test]
fn a_silent_holder_delays_only_what_conflicts_and_only_for_its_lease() {
    let mut world = world_with_holder();
    let (conflicting, unrelated) =
        (world.begin(unlink()), world.begin(create(ROOT, "other", Kind::File)));
    world.pass(LEASE);
    assert!(world.poll(&unrelated).is_some());
    assert!(world.poll(&conflicting).is_none());
    assert!(world.recalls.iter().all(|(_, session, _)| *session == HOLDER));

    // A reader neither waits behind the change, nor gets a lock that would delay it further.
    let reader = world.begin_lookup(ROOT, "cached");
    assert_eq!(
        world.poll(&reader).unwrap().grant.unwrap().locks[..],
        [lock::LockKey::Access(ROOT)]
    );
    world.pass(Duration::from_millis(150));
    assert_eq!(world.poll(&conflicting).unwrap().result, Ok(Answer::Done));
}

#[test]
fn a_new_leader_waits_out_the_leases_that_it_knows_nothing_of() {
    let mut world = world_with_holder();
    world.fail_over(ShardId(0));
    let call = world.begin(unlink());
    world.pass(LEASE);
    assert!(world.poll(&call).is_none());
    assert_eq!(world.finish(&call).0, Ok(Answer::Done));
}

#[test]
fn after_a_handover_only_what_conflicts_waits_for_the_old_leases_even_after_a_second() {
    for handovers in 1..=2 {
        let mut world = world_with_holder();
        (0..handovers).for_each(|_| world.hand_over(ShardId(0), 1));
        let (conflicting, unrelated) =
            (world.begin(unlink()), world.begin(create(ROOT, "other", Kind::File)));
        world.pass(LEASE / 10);
        assert!(world.poll(&unrelated).is_some());
        world.pass(LEASE * 9 / 10);
        assert!(world.poll(&conflicting).is_none());
        world.pass(LEASE / 5);
        assert_eq!(world.poll(&conflicting).unwrap().result, Ok(Answer::Done));
    }
}

#[test]
fn a_handover_of_too_many_locks_to_list_still_lets_creates_go_on_where_they_were_under_way() {
    let mut world = World::new(1, 1);
    world.fail_over_with(ShardId(0), Thresholds { lock_room: 400, ..Thresholds::SHIPPED });
    world.pass(2 * LEASE);
    let [read, busy] = ["read", "busy"].map(|text| world.mkdir(ROOT, text));
    world.mkdir(busy, "first");
    let others = std::mem::replace(&mut world.session, HOLDER);
    (0..100).for_each(|number| assert_eq!(world.lookup(read, &number.to_string()), None));
    assert_eq!(world.lookup(busy, "absent"), None);
    world.session = others;
    world.hand_over(ShardId(0), 1);
    let [free, listed, unlisted] = [(busy, "second"), (busy, "absent"), (read, "7")]
        .map(|(dir, text)| world.begin(create(dir, text, Kind::File)));
    world.pass(LEASE / 10);
    assert!(world.poll(&free).is_some());
    world.pass(LEASE * 9 / 10);
    assert!(world.poll(&listed).is_none() && world.poll(&unlisted).is_none());
    world.pass(LEASE / 5);
    assert!(world.poll(&listed).is_some() && world.poll(&unlisted).is_some());
}

#[test]
fn a_handover_spares_no_wait_if_another_leader_may_have_granted_locks_before_or_after() {
    let stories: [fn(&mut World); 2] = [
        |world| world.hand_over(ShardId(0), 2),
        |world| {
            world.fail_over(ShardId(0));
            world.hand_over(ShardId(0), 1);
        },
    ];
    for story in stories {
        let mut world = world_with_holder();
        story(&mut world);
        let call = world.begin(create(ROOT, "other", Kind::File));
        world.pass(LEASE);
        assert!(world.poll(&call).is_none());
    }
}

#[test]
fn a_split_does_not_go_ahead_of_locks_that_were_handed_over() {
    let mut world = World::new(4, 1);
    let dir = world.mkdir(ROOT, "dir");
    world.pass(2 * LEASE);
    let others = std::mem::replace(&mut world.session, HOLDER);
    assert_eq!(world.lookup(dir, "absent"), None);
    world.session = others;
    world.hand_over(dir.shard(), 1);
    let split = world.begin(Change::Split { dir, stripes: 0 });
    world.pass(LEASE);
    assert!(world.poll(&split).is_none());
    assert!(world.finish(&split).0.is_ok());
}

#[test]
fn a_split_that_waited_for_handed_over_locks_is_not_planned_over_and_over() {
    const NAMES: usize = 1000;
    let mut world = World::new(4, 1);
    let dir = world.mkdir(ROOT, "dir");
    for number in 0..NAMES {
        world.mkdir(dir, &number.to_string());
    }
    world.hand_over(dir.shard(), 1);
    let split = world.begin(Change::Split { dir, stripes: 0 });
    let costs = world.measure(|world| assert!(world.finish(&split).0.is_ok()));
    let rows = costs.iter().map(|cost| cost.rows).max().unwrap();
    assert!(rows < 10 * NAMES, "one turn touched {rows} rows");
}

#[test]
fn one_lock_covers_a_directorys_subdirectories_and_only_their_removal_recalls_it() {
    let mut world = World::new(1, 1);
    let dirs = ["a", "b"].map(|text| (name(text), world.mkdir(ROOT, text)));
    world.pass(2 * LEASE);
    let others = std::mem::replace(&mut world.session, HOLDER);
    let call = world.begin_lookup(ROOT, "a");
    let Ok(Answer::Found(found)) = world.finish(&call).0 else { panic!() };
    assert_eq!(found.siblings, dirs);

    world.session = others;
    let addition = world.begin(create(ROOT, "c", Kind::Directory));
    let removal = world.begin(Change::RemoveDir { dir: ROOT, name: name("b"), only: None });
    world.pass(LEASE / 2);
    assert!(world.poll(&addition).is_some() && world.poll(&removal).is_none());
    assert_eq!(world.recalls[0].2[0].key, lock::LockKey::Subdirs(ROOT));

    world.pass(2 * LEASE);
    let call = world.begin_lookup(ROOT, "a");
    let Ok(Answer::Found(found)) = world.finish(&call).0 else { panic!() };
    assert_eq!(Vec::from_iter(found.siblings.into_iter().map(|it| it.0)), ["a", "c"].map(name));
}

/// A directory, and names in it whose absence `HOLDER` has cached.
fn holding_absent_names() -> (World, FileId, Vec<String>) {
    let mut world = World::new(4, 1);
    let dir = world.mkdir(ROOT, "run");
    let others = std::mem::replace(&mut world.session, HOLDER);
    let absent: Vec<_> = (0..8).map(|n| format!("absent{n}")).collect();
    absent.iter().for_each(|text| assert_eq!(world.lookup(dir, text), None));
    world.session = others;
    (world, dir, absent)
}

#[test]
fn a_split_goes_ahead_of_a_silent_holder_whose_names_alone_then_wait() {
    let (mut world, dir, absent) = holding_absent_names();

    let split = world.begin(Change::Split { dir, stripes: 0 });
    world.pass(LEASE / 10);
    assert!(world.poll(&split).is_some());
    let conflicting: Vec<_> =
        absent.iter().map(|text| world.begin(create(dir, text, Kind::File))).collect();
    let unrelated: Vec<_> =
        (0..8).map(|n| world.begin(create(dir, &n.to_string(), Kind::File))).collect();
    assert!(conflicting.iter().any(|call| call.shard != dir.shard()));
    world.pass(LEASE * 9 / 10);
    assert!(unrelated.iter().all(|call| world.poll(call).is_some()));
    assert!(conflicting.iter().all(|call| world.poll(call).is_none()));
    world.pass(LEASE / 2);
    assert!(conflicting.iter().all(|call| world.poll(call).is_some()));
}

#[test]
fn a_stripes_next_leader_waits_for_the_locks_that_a_split_left_to_it_though_for_no_others() {
    let (mut world, dir, absent) = holding_absent_names();
    let split = world.begin(Change::Split { dir, stripes: 0 });
    world.pass(LEASE / 10);
    assert!(world.poll(&split).is_some());

    let stripes = Vec::from_iter(world.shards().filter(|shard| *shard != dir.shard()));
    stripes.iter().for_each(|stripe| world.fail_over_after_short_leases(*stripe));
    let mut begin = |text: &String| world.begin(create(dir, text, Kind::File));
    let conflicting = Vec::from_iter(absent.iter().map(&mut begin));
    let unrelated = Vec::from_iter((0..8).map(|number| begin(&number.to_string())));
    world.pass(LEASE * 9 / 10);
    assert!(unrelated.iter().all(|call| world.poll(call).is_some()));
    assert!(conflicting.iter().all(|call| world.poll(call).is_none()));
}

#[test]
fn a_holder_that_a_split_has_passed_does_not_wait_for_its_own_lock() {
    let (mut world, dir, absent) = holding_absent_names();
    world.begin(Change::Split { dir, stripes: 0 });
    world.pass(LEASE / 10);

    world.session = HOLDER;
    let mut own: Vec<_> =
        absent.iter().map(|text| world.begin(create(dir, text, Kind::File))).collect();
    own.retain(|call| call.shard != dir.shard());
    world.pass(LEASE / 10);
    assert!(!own.is_empty() && own.iter().all(|call| world.poll(call).is_some()));
}

fn watch(world: &mut World, dir: FileId) {
    let others = std::mem::replace(&mut world.session, HOLDER);
    let call = world.send(dir.shard(), Body::Query(Query::Watch(dir)));
    world.session = others;
    assert_eq!(world.poll(&call).unwrap().grant.unwrap().locks[..], [lock::LockKey::Watch(dir)]);
}

/// The mover sends nothing but its change, so it may as well be of an old release, or die.
#[test]
fn a_move_or_removal_of_a_directory_is_answered_once_its_watchers_have_seen_it() {
    for (shards, way) in [1, 4].into_iter().flat_map(|it| (0..16).map(move |way| (it, way))) {
        let mut world = World::new(shards, way);
        let [old, other] = ["old", "other"].map(|it| format!("{it}{way}"));
        let dir = world.mkdir(ROOT, &old);
        let elsewhere = world.mkdir(ROOT, &other);
        world.pass(2 * LEASE);
        watch(&mut world, dir);
        let call = world.begin(match way % 4 {
            0 => rename(ROOT, &old, ROOT, "new"),
            1 => rename(ROOT, &old, elsewhere, "new"),
            2 => rename(ROOT, &other, ROOT, &old),
            _ => Change::RemoveDir { dir: ROOT, name: name(&old), only: None },
        });
        world.pass(LEASE * 3 / 4);
        assert!(!world.recalls.is_empty() && world.poll(&call).is_none(), "{shards} {way}");
        assert_ne!(world.view(ROOT.shard()).entry(ROOT, &name(&old)).map(|it| it.file), Some(dir));
        world.answer_recalls();
        world.pass(LEASE / 10);
        assert_eq!(world.poll(&call).unwrap().result, Ok(Answer::Done));
        world.assert_sound();
    }
}

#[test]
fn a_move_waits_for_its_watchers_through_a_handover() {
    let mut world = World::new(4, 1);
    for text in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        let dir = world.mkdir(ROOT, text);
        world.pass(2 * LEASE);
        watch(&mut world, dir);
        let call = world.begin(rename(ROOT, text, ROOT, &format!("{text} moved")));
        world.pass(LEASE / 10);
        world.hand_over(dir.shard(), 1);
        for _ in 0..7 {
            assert!(world.poll(&call).is_none(), "{text}");
            world.pass(LEASE / 10);
        }
        assert_eq!(world.finish(&call).0, Ok(Answer::Done));
    }
}

/// Nobody would wait for such a watcher, so it must not look before the move.
#[test]
fn a_directory_whose_move_is_in_doubt_gets_no_first_watcher() {
    let mut world = World::new(2, 1);
    let made = ["a", "b", "c", "d", "e", "f"].map(|text| (text, world.mkdir(ROOT, text)));
    let (text, dir) = *made.iter().find(|it| it.1.shard() != ROOT.shard()).unwrap();
    world.pass(2 * LEASE);
    world.deaf = Some(ROOT.shard());
    let call = world.begin(rename(ROOT, text, ROOT, "new"));
    world.pass(LEASE / 10);
    let watch = world.send(dir.shard(), Body::Query(Query::Watch(dir)));
    world.pass(LEASE / 10);
    assert!(world.poll(&call).is_none() && world.poll(&watch).is_none());
    world.deaf = None;
    assert_eq!([&call, &watch].map(|it| world.finish(it).0), [Ok(Answer::Done), Ok(Answer::Done)]);
}

#[test]
fn a_mover_does_not_wait_for_its_own_watch() {
    let mut world = World::new(4, 1);
    for text in ["a", "b", "c", "d"] {
        let dir = world.mkdir(ROOT, text);
        world.pass(2 * LEASE);
        watch(&mut world, dir);
        let others = std::mem::replace(&mut world.session, HOLDER);
        let call = world.begin(Change::RemoveDir { dir: ROOT, name: name(text), only: None });
        world.session = others;
        world.pass(LEASE / 2);
        assert_eq!(world.poll(&call).unwrap().result, Ok(Answer::Done));
    }
}

#[test]
fn an_alert_waits_for_a_watcher_or_its_lease_and_lets_it_watch_again_at_once() {
    let mut world = world_with_holder();
    for is_silent in [false, true] {
        watch(&mut world, ROOT);
        let alert = world.send(ROOT.shard(), Body::Query(Query::Alert(ROOT)));
        world.pass(LEASE / 2);
        assert!(world.poll(&alert).is_none());
        match is_silent {
            true => world.pass(LEASE),
            false => world.answer_recalls(),
        }
        assert_eq!(world.poll(&alert).unwrap().result, Ok(Answer::Done));
    }
}

/// The simulator has no watchers. A rename that applied twice would give `ENOENT`.
#[test]
fn moves_of_a_watched_directory_end_and_apply_once_whatever_fails_meanwhile() {
    for seed in 0..100 {
        let mut world = World::new(4, seed);
        let parents = [ROOT, world.split_dir(ROOT, "split"), world.mkdir(ROOT, "plain")];
        let dirs = ["0", "1", "2", "3"].map(|text| world.mkdir(ROOT, text));
        let mut place = (ROOT, "0");
        world.unreliability = 0.1;
        for text in ["a", "b", "1", "c", "2", "3"] {
            let mover = std::mem::replace(&mut world.session, HOLDER);
            for dir in dirs {
                world.send(dir.shard(), Body::Query(Query::Watch(dir)));
            }
            world.session = mover;
            let parent = if text < "a" { ROOT } else { parents[world.random.usize(..3)] };
            let mut change = rename(place.0, place.1, parent, text);
            let Change::Rename { to_stripes, .. } = &mut change else { unreachable!() };
            *to_stripes = world.view(parent.shard()).attr(parent).unwrap().stripes;
            let call = world.begin(change);
            for _ in 0..world.random.usize(..30) {
                world.tick();
                let shard = ShardId(world.random.u16(..4));
                match world.random.u8(..12) {
                    0 => world.fail_over(shard),
                    1 if world.has_applied_all(shard) => world.hand_over(shard, 1),
                    2 => world.answer_recalls(),
                    _ => {}
                }
            }
            assert_eq!(world.finish(&call).0, Ok(Answer::Done), "seed {seed}");
            assert_eq!(world.lookup(parent, text), Some(dirs[0]), "seed {seed}");
            place = (parent, text);
        }
        world.pass(4 * LEASE);
        world.assert_sound();
    }
}
