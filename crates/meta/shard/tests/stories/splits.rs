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
fn a_split_goes_on_as_soon_as_its_silent_shard_has_a_new_leader() {
    let (mut world, dead) = (World::new(4, 1), ShardId(2));
    world.mkdir(ROOT, "first");
    world.deaf = Some(dead);
    let split = world.begin(Change::Split { dir: ROOT, stripes: 0 });
    world.pass(timeouts::RESEND_PERIOD / 4);
    world.deaf = None;
    world.fail_over_after_short_leases(dead);
    world.pass(timeouts::RESEND_PERIOD / 4);
    assert!(!stripes(&world, ROOT).is_split());

    tell_all(&mut world, || Input::NewLeader(dead));
    world.pass(timeouts::RESEND_PERIOD / 4);
    assert_eq!(stripes(&world, ROOT).count(), 4);
    assert!(world.finish(&split).0.is_ok());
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

/// Has so many sessions look a directory up, and returns how many are told of its stripes.
fn visit(world: &mut World, text: &str, sessions: u64) -> usize {
    let (name, intent, silent) = (Name::new(text).unwrap(), Intent::Walk, Vec::new());
    let lookup = Query::Lookup { dir: ROOT, name, intent, with_siblings: false, silent };
    let is_told = |session: &u64| {
        world.session = SessionId(*session);
        let Ok(Answer::Found(found)) = world.query(ROOT.shard(), lookup.clone()) else {
            panic!("{text} is not found")
        };
        assert_eq!(
            found.node.map(|it| it.attr.stripes),
            found.subdir_stripes,
            "its mode comes along"
        );
        found.subdir_stripes.is_some()
    };
    (1..=sessions).filter(is_told).count()
}

#[test]
fn the_directory_after_a_checkpoints_splits_when_a_crowd_finds_it_and_no_other() {
    let mut world = World::new(4, 1);
    let mut make_and_fill = |text, files, sessions| {
        let dir = world.mkdir(ROOT, text);
        world.pass(timeouts::RESEND_PERIOD);
        assert_eq!(visit(&mut world, text, 7), 0);
        assert!(!stripes(&world, dir).is_split(), "its owner may yet choose a count");
        let told = visit(&mut world, text, 100);
        let has_split_early = stripes(&world, dir).is_split();
        assert_eq!(told, if has_split_early { 100 - 7 } else { 0 });
        fill(&mut world, dir, 0..files, sessions);
        has_split_early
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
    world.pass(timeouts::RESEND_PERIOD);
    visit(&mut world, "step600", 100);
    assert!(!stripes(&world, dir).is_split(), "all ranks make these, and then stat them");
    world.assert_sound();
}

#[test]
fn a_checkpoints_directory_is_made_and_found_though_a_shard_is_silent() {
    for silent in 1..4 {
        let mut world = World::new(4, 1);
        let first = world.mkdir(ROOT, "step1");
        fill(&mut world, first, 0..1000, 200);
        world.deaf = Some(ShardId(silent));
        world.mkdir(ROOT, "step2");
        let began = world.now;
        assert_eq!(visit(&mut world, "step2", 100), 0);
        assert!(world.now - began < timeouts::LEASE);
        world.deaf = None;
        world.pass(4 * timeouts::VOTE_TIMEOUT);
        world.assert_sound();
    }
}

/// A directory with so many names on four shards, of a cluster that then grows to eight.
fn outgrown(seed: u64, names: u64) -> (World, FileId) {
    let mut world = World::new(4, seed);
    let dir = world.split_dir(ROOT, "old");
    fill(&mut world, dir, 0..names, 1);
    (4..8).for_each(|_| _ = world.add_shard());
    world.shards().for_each(|shard| world.tell_of_shards(shard, 8));
    world.pass(2 * timeouts::LEASE);
    (world, dir)
}

#[test]
fn a_directory_widens_in_steps_as_it_grows_and_a_crowds_in_one() {
    let mut world = World::new(128, 1);
    let (slow, crowded) = (world.mkdir(ROOT, "slow"), world.mkdir(ROOT, "crowded"));
    let mut widths = Vec::new();
    for first in (0..24_000).step_by(1000) {
        fill(&mut world, slow, first..first + 1000, 1);
        widths.push(stripes(&world, slow).count());
    }
    assert_eq!(widths[2], 16, "{widths:?}");
    widths.dedup();
    assert_eq!(widths, [1, 16, 64, 128]);
    assert_eq!(world.list(slow).len(), 24_000);

    fill(&mut world, crowded, 0..2000, 100);
    assert_eq!(stripes(&world, crowded).count(), 128);
}

#[test]
fn a_count_that_a_user_chose_stays() {
    let (mut world, _) = outgrown(1, 0);
    let chosen = world.mkdir(ROOT, "chosen");
    world.change(Change::Split { dir: chosen, stripes: 2 }).unwrap();
    fill(&mut world, chosen, 0..2000, 50);
    assert_eq!(stripes(&world, chosen).count(), 2);
}

#[test]
fn a_widening_that_a_silent_shard_stops_is_refused_for_now_and_not_for_good() {
    let (mut world, dir) = outgrown(1, 10);
    world.deaf = Some(ShardId(7));
    assert_eq!(world.change(Change::Split { dir, stripes: 0 }), Err(Errno::WouldBlock.into()));
    world.deaf = None;
    world.pass(4 * timeouts::VOTE_TIMEOUT);
    world.change(Change::Split { dir, stripes: 0 }).unwrap();
    assert_eq!(stripes(&world, dir).count(), 8);
}

#[test]
fn an_old_directory_widens_onto_new_shards_amid_a_crowds_creates() {
    for seed in 0..5 {
        let (mut world, dir) = outgrown(seed, 1500);
        world.unreliability = 0.02 * seed as f64;
        fill(&mut world, dir, 1500..3000, 50);
        world.assert_sound();
        assert!(seed > 0 || stripes(&world, dir).count() == 8);
        assert_eq!(world.list(dir).len(), 3000);
    }
}

#[test]
fn a_widening_is_all_or_nothing_whenever_any_shard_fails_over() {
    let mut widths = HashSet::default();
    for seed in 0..96 {
        let (mut world, dir) = outgrown(seed, 40);
        let call = world.begin(Change::Split { dir, stripes: 0 });
        for _ in 0..seed / 8 {
            world.answer_recalls();
            world.tick();
        }
        world.fail_over(ShardId(seed as u16 % 8));
        let is_done = world.finish(&call).0.is_ok();
        world.pass(3 * timeouts::LEASE);
        assert_eq!(stripes(&world, dir).count(), if is_done { 8 } else { 4 }, "seed {seed}");
        assert_eq!(world.list(dir).len(), 40, "seed {seed}");
        world.pass(3 * timeouts::LEASE);
        widths.insert(stripes(&world, dir).count());
    }
    assert!(widths.contains(&8));
}

#[test]
fn a_widening_that_meets_a_silent_shard_holds_creates_up_only_once() {
    let (mut world, dir) = outgrown(1, 1500);
    (world.deaf, world.session) = (Some(ShardId(7)), SessionId(1));
    let began = world.now;
    (1500..1600).for_each(|number| fill(&mut world, dir, number..number + 1, 1));
    assert!(world.now - began < 2 * timeouts::VOTE_TIMEOUT, "{:?}", world.now - began);
    assert_eq!(stripes(&world, dir).count(), 4);
}

#[test]
fn a_create_that_was_redirected_never_applies_though_a_widening_brings_its_name_there() {
    let (mut world, dir) = outgrown(1, 0);
    let (narrow, wide) = (stripes(&world, dir), Stripes::new(8, 8));
    let moves = (0..).map(|at: u32| at.to_string()).find_map(|text| {
        let [from, to] = [narrow, wide].map(|it| it.locate(dir, NAME_KEY.hash(&name(&text))));
        (from != to && to != dir.shard() && to.0 < 4).then_some((text, to))
    });
    let (text, to) = moves.unwrap();
    let early = world.send(to, Body::Change(Slot(9999), create(dir, &text, Kind::File)));
    assert_eq!(world.finish(&early).0, Err(Refusal::Moved(narrow)));

    world.change(Change::Split { dir, stripes: 0 }).unwrap();
    world.pass(timeouts::LEASE);
    world.resend(&early);
    assert_eq!(world.finish(&early).0, Err(Refusal::Moved(narrow)));
    assert_eq!(world.lookup(dir, &text), None);
}

#[test]
fn names_that_a_stripe_takes_after_it_was_asked_survive_the_widening() {
    let (mut world, dir) = outgrown(1, 40);
    let shards = Vec::from_iter(stripes(&world, dir).shards(dir));
    let (forgetful, slow) = (shards[1], shards[2]);
    world.deaf = Some(slow);
    let widening = world.begin(Change::Split { dir, stripes: 0 });
    (0..4).for_each(|_| world.tick());
    // Its next leader knows of no pause.
    world.fail_over(forgetful);
    let texts = (0..100).map(|at| format!("late{at}"));
    let texts = Vec::from_iter(texts.filter(|it| world.locate(dir, &name(it)) == forgetful));
    let calls = Vec::from_iter(texts.iter().map(|it| world.begin(create(dir, it, Kind::File))));
    calls.iter().for_each(|call| _ = world.finish(call).0.unwrap());
    world.deaf = None;

    world.finish(&widening).0.unwrap();
    world.assert_sound();
    assert_eq!((stripes(&world, dir).count(), world.list(dir).len()), (8, 40 + texts.len()));
}
