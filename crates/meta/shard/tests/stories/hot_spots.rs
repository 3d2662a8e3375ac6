//! What a whole job asks of one name, one inode or one directory.

use shoal_proto::meta::*;
use shoal_proto::*;

use crate::world::*;

/// Begins all the changes at once. Returns their results, and how many ticks the last one took.
fn at_a_barrier(
    world: &mut World,
    changes: impl IntoIterator<Item = Change>,
) -> (Vec<Result<Answer, Refusal>>, usize) {
    let calls = Vec::from_iter(changes.into_iter().map(|change| world.begin(change)));
    let mut ticks = 0;
    while calls.iter().filter_map(|call| world.poll(call)).count() < calls.len() {
        world.answer_recalls();
        world.tick();
        ticks += 1;
    }
    (calls.iter().map(|call| world.finish(call).0).collect(), ticks)
}

fn link(dir: FileId, number: u32, file: FileId) -> Change {
    Change::Link { dir, name: name(&number.to_string()), file }
}

fn unlink(dir: FileId, number: u32) -> Change {
    Change::Unlink { dir, name: name(&number.to_string()) }
}

#[test]
fn hundreds_of_links_to_one_file_come_and_go_in_the_time_of_a_few() {
    let mut world = World::new(8, 1);
    let file = world.make(ROOT, "input", Kind::File).attr.file;
    let dir = world.split_dir(ROOT, "members");
    world.pass(2 * timeouts::LEASE);

    let (linked, linking) = at_a_barrier(&mut world, (0..500).map(|at| link(dir, at, file)));
    world.assert_sound();
    let (unlinked, unlinking) = at_a_barrier(&mut world, (0..500).map(|at| unlink(dir, at)));
    world.assert_sound();
    assert!(linked.iter().chain(&unlinked).all(Result::is_ok));
    assert!(linking < 20 && unlinking < 20, "{linking} and {unlinking} ticks");
}

#[test]
fn a_link_asks_the_inodes_shard_nothing_first_and_is_right_whatever_is_there() {
    let mut world = World::new(4, 1);
    let mut dirs = (0..).map(|at| world.mkdir(ROOT, &format!("d{at}")));
    let dir = dirs.find(|dir| dir.shard() != ROOT.shard()).unwrap();
    let [file, fifo, gone] = [("file", Kind::File), ("fifo", Kind::Fifo), ("9", Kind::File)]
        .map(|(text, kind)| world.make(ROOT, text, kind).attr.file);
    world.change(unlink(ROOT, 9)).unwrap();
    world.assert_sound();

    world.peer_messages = 0;
    world.change(link(dir, 0, file)).unwrap();
    world.assert_sound();
    assert_eq!(world.peer_messages, 4, "prepare, vote, commit and acknowledgement");
    world.change(link(dir, 1, fifo)).unwrap();
    assert_eq!(world.view(dir.shard()).entry(dir, &name("1")).unwrap().kind, Kind::Fifo);
    assert_eq!(world.change(link(dir, 2, gone)), Err(Errno::NotFound.into()));
    assert_eq!(world.change(link(dir, 3, ROOT)), Err(Errno::NotPermitted.into()));
    world.assert_sound();
}

#[test]
fn a_crowd_of_links_stops_exactly_at_the_limit_though_the_leader_changes() {
    let mut world = World::new(4, 1);
    let file = world.make(ROOT, "input", Kind::File).attr.file;
    let dir = world.split_dir(ROOT, "members");
    for first in (0..64_900).step_by(4_000) {
        at_a_barrier(&mut world, (first..64_900.min(first + 4_000)).map(|at| link(dir, at, file)));
    }
    let calls = Vec::from_iter((70_000..70_400).map(|at| world.begin(link(dir, at, file))));
    (0..3).for_each(|_| world.tick());
    world.fail_over(file.shard());

    let results = Vec::from_iter(calls.iter().map(|call| world.finish(call).0));
    let refused = results.iter().filter(|it| **it == Err(Errno::TooManyLinks.into())).count();
    world.pass(timeouts::LEASE);
    assert_eq!((refused, world.view(file.shard()).attr(file).unwrap().links), (301, 65_000));
}

#[test]
fn links_that_race_with_the_removal_of_the_last_names_never_revive_the_file() {
    let mut endings = HashSet::default();
    for seed in 0..60 {
        let mut world = World::new(4, seed);
        let dir = world.split_dir(ROOT, "members");
        let file = world.make(dir, "0", Kind::File).attr.file;
        (1..3).for_each(|at| _ = world.change(link(dir, at, file)).unwrap());
        world.unreliability = 0.1;
        let mut calls = Vec::from_iter((0..3).map(|at| world.begin(unlink(dir, at))));
        let mut was_nameless = false;
        for tick in 0..600 {
            if (3..9).contains(&tick) && tick >= seed as u32 % 8 {
                calls.push(world.begin(link(dir, tick, file)));
            }
            world.answer_recalls();
            world.tick();
            let is_nameless = world.view(file.shard()).attr(file).unwrap().links == 0;
            assert!(is_nameless || !was_nameless, "seed {seed}");
            was_nameless = is_nameless;
        }
        calls.iter().for_each(|call| drop(world.finish(call)));
        world.assert_sound();
        endings.insert(was_nameless);
    }
    assert_eq!(endings.len(), 2, "the race was never close");
}

/// As when each rank removes its own file, and then tries whether it was the last.
#[test]
fn a_crowd_is_told_all_at_once_that_a_directory_is_not_empty() {
    let mut world = World::new(8, 1);
    let dir = world.split_dir(ROOT, "scratch");
    (0..100).for_each(|at| drop(world.make(dir, &at.to_string(), Kind::File)));
    world.assert_sound();

    world.peer_messages = 0;
    let rmdir = Change::RemoveDir { dir: ROOT, name: name("scratch"), only: None };
    let (results, ticks) = at_a_barrier(&mut world, vec![rmdir.clone(); 300]);
    assert!(results.iter().all(|result| *result == Err(Errno::NotEmpty.into())));
    let each = world.peer_messages / results.len();
    assert!(ticks < 20 && each <= 6, "{ticks} ticks, and {each} messages for each");

    let both = (0..100).flat_map(|at| [unlink(dir, at), rmdir.clone()]);
    let (results, _) = at_a_barrier(&mut world, both);
    let removals = results.iter().filter(|result| result.is_ok()).count() - 100;
    assert_eq!(removals + usize::from(world.change(rmdir).is_ok()), 1);
    world.assert_sound();
}

/// The files are gone from all stripes but one, so it takes them all to tell.
#[test]
fn a_crowd_that_removes_one_split_directory_costs_a_few_transactions() {
    let mut world = World::new(8, 1);
    let dir = world.split_dir(ROOT, "scratch");
    let is_away = |at: &u32| world.locate(dir, &name(&at.to_string())) != dir.shard();
    let last = (0..).find(is_away).unwrap();
    world.make(dir, &last.to_string(), Kind::File);
    let rmdir = Change::RemoveDir { dir: ROOT, name: name("scratch"), only: None };

    world.peer_messages = 0;
    let (results, _) = at_a_barrier(&mut world, vec![rmdir.clone(); 300]);
    assert!(results.iter().all(|result| *result == Err(Errno::NotEmpty.into())));
    world.change(unlink(dir, last)).unwrap();
    let (results, ticks) = at_a_barrier(&mut world, vec![rmdir; 300]);
    let too_late = results.iter().filter(|result| **result == Err(Errno::NotFound.into()));
    assert_eq!((results.iter().flatten().count(), too_late.count()), (1, 299));
    assert!(ticks < 20 && world.peer_messages < 200, "{ticks}, {}", world.peer_messages);
    world.assert_sound();
}

#[test]
fn equal_changes_of_a_split_directorys_mode_share_a_transaction_and_others_do_not() {
    let mut world = World::new(8, 1);
    let dir = world.split_dir(ROOT, "output");
    let chmod = |mode| {
        let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
        Change::SetAttr { file: dir, set, capability: None }
    };
    let modes = Vec::from_iter([0o750, 0o770].into_iter().cycle().take(300));

    world.peer_messages = 0;
    let (results, ticks) = at_a_barrier(&mut world, modes.iter().copied().map(chmod));
    for (result, mode) in results.into_iter().zip(modes) {
        assert!(matches!(result, Ok(Answer::Node(node)) if node.attr.access.mode == mode));
    }
    assert!(ticks < 30 && world.peer_messages < 200, "{ticks}, {}", world.peer_messages);
    world.assert_sound();
}
