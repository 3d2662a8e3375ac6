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
