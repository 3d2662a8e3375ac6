//! When a directory splits, and over which shards.

use shoal_proto::meta::*;
use shoal_proto::*;
use shoal_shard::Input;

use crate::world::*;

fn stripes(world: &World, dir: FileId) -> Stripes {
    world.view(dir.shard()).attr(dir).unwrap().stripes
}

fn tell_all(world: &mut World, input: impl Fn() -> Input) {
    world.shards().for_each(|shard| world.input(shard, input()));
}

/// Makes the files of these numbers at once, from so many sessions. Each follows its redirects.
fn fill(world: &mut World, dir: FileId, numbers: std::ops::Range<u64>, sessions: u64) {
    let begin = |world: &mut World, number: u64| {
        world.session = SessionId(1 + number % sessions);
        (number, world.begin(create(dir, &number.to_string(), Kind::File)))
    };
    let mut calls = Vec::from_iter(numbers.map(|number| begin(world, number)));
    while !calls.is_empty() {
        for (number, call) in std::mem::take(&mut calls) {
            match world.finish(&call).0 {
                Err(Refusal::Moved(_)) => calls.push(begin(world, number)),
                result => assert!(result.is_ok(), "{number}: {result:?}"),
            }
        }
    }
}

#[test]
fn a_split_and_new_directories_go_around_a_shard_once_it_is_known_to_have_no_quorum() {
    let (mut world, dead) = (World::new(8, 1), ShardId(5));
    world.deaf = Some(dead);
    let waiting = Vec::from_iter((0..1100).map(|at| create(ROOT, &format!("f{at}"), Kind::File)));
    let waiting = Vec::from_iter(waiting.into_iter().map(|change| world.begin(change)));
    waiting.iter().for_each(|call| _ = world.finish(call));
    let last = world.begin(create(ROOT, "last", Kind::File));
    world.pass(timeouts::LEASE);
    assert!(world.poll(&last).is_none(), "it waits for a split over all shards");

    tell_all(&mut world, || Input::Unavailable(vec![dead, ShardId(6)]));
    world.finish(&last).0.ok();
    assert_eq!(stripes(&world, ROOT).count(), 5);
    fill(&mut world, ROOT, 0..100, 1);
    let homes = HashSet::from_iter((0..60).map(|at| world.mkdir(ROOT, &format!("d{at}")).shard()));
    assert_eq!(homes, HashSet::from_iter([0, 1, 2, 3, 4, 7].map(ShardId)));
    world.deaf = None;
    world.assert_sound();
}

#[test]
fn a_directory_that_has_nowhere_to_split_to_goes_on_whole() {
    let mut world = World::new(2, 1);
    world.deaf = Some(ShardId(1));
    tell_all(&mut world, || Input::Unavailable(vec![ShardId(1)]));
    fill(&mut world, ROOT, 0..10_000, 40);
    assert!(!stripes(&world, ROOT).is_split());

    world.deaf = None;
    tell_all(&mut world, || Input::Unavailable(Vec::new()));
    fill(&mut world, ROOT, 10_000..10_010, 1);
    assert!(stripes(&world, ROOT).is_split());
    world.assert_sound();
}

#[test]
fn the_directory_after_a_checkpoints_is_made_split_and_no_other() {
    let mut world = World::new(4, 1);
    let mut make_and_fill = |text, files, sessions| {
        let dir = world.mkdir(ROOT, text);
        let was_made_split = stripes(&world, dir).is_split();
        fill(&mut world, dir, 0..files, sessions);
        was_made_split
    };
    assert!(!make_and_fill("step100", 1000, 200));
    assert!(!make_and_fill("logs", 10, 1));
    assert!(make_and_fill("step200", 1000, 200));
    assert!(make_and_fill("step300", 10, 10), "that forecast was wrong");
    assert!(!make_and_fill("step400", 2000, 2));
    assert!(!make_and_fill("step500", 1000, 200), "the last was large, but not a crowd's");

    let again = world.change(create(ROOT, "step500", Kind::Directory));
    assert_eq!(again, Err(Errno::Exists.into()));
    let dir = world.mkdir(ROOT, "step600");
    assert!(!stripes(&world, dir).is_split(), "all ranks make these, and then stat them");
    world.assert_sound();
}

#[test]
fn a_directory_that_was_to_be_made_split_is_made_whole_if_a_shard_is_silent() {
    let mut made = Vec::new();
    for silent in 1..4 {
        let mut world = World::new(4, 1);
        let first = world.mkdir(ROOT, "step1");
        fill(&mut world, first, 0..1000, 200);
        world.deaf = Some(ShardId(silent));
        let call = world.begin(create(ROOT, "step2", Kind::Directory));
        world.pass(2 * timeouts::VOTE_TIMEOUT);
        made.push(world.poll(&call).is_some());
        world.deaf = None;
        world.finish(&call).0.unwrap();
        world.assert_sound();
    }
    assert!(made.iter().filter(|it| !**it).count() <= 1, "only its home is needed: {made:?}");
}
