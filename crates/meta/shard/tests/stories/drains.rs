//! Stripes that unlink their own names, and the reaping that follows.

use std::time::Duration;

use shoal_proto::level::Level;
use shoal_proto::meta::*;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::*;

use crate::world::*;

fn drain(dir: FileId, after: Option<Name>) -> Change {
    Change::Drain { dir, after }
}

fn fill(world: &mut World, dir: FileId, count: usize) -> Vec<FileId> {
    (0..count).map(|rank| world.make(dir, &format!("r{rank:04}"), Kind::File).attr.file).collect()
}

#[test]
fn a_drain_takes_a_page_at_a_time_and_a_late_copy_takes_no_new_name() {
    let mut world = World::new(1, 1);
    let dir = world.mkdir(ROOT, "run");
    let files = fill(&mut world, dir, PAGE_ITEMS + 5);
    world.mkdir(dir, "inner");
    world.change(Change::Link { dir: ROOT, name: name("kept"), file: files[3] }).unwrap();

    let (first, last) = (world.begin(drain(dir, None)), name(&format!("r{}", PAGE_ITEMS - 2)));
    assert_eq!(world.finish(&first).0, Ok(Answer::More(last.clone())));
    assert_eq!(world.list(dir).len(), 7);
    world.make(dir, "new", Kind::File);
    world.fail_over(dir.shard());
    world.resend(&first);
    assert_eq!(world.finish(&first).0, Ok(Answer::More(last.clone())));
    assert_eq!(world.change(drain(dir, Some(last))), Ok(Answer::Done));
    assert_eq!(world.list(dir), ["inner", "new"]);

    let left =
        |world: &World| files.iter().filter_map(|it| world.view(it.shard()).attr(*it)).count();
    assert_eq!(left(&world), files.len(), "somebody may have them open");
    world.pass(2 * READER_GRACE);
    assert_eq!(left(&world), 1);
    world.assert_sound();
}

#[test]
fn a_drain_takes_nothing_unless_its_caller_may_list_and_unlink_all_of_the_page() {
    let mut world = World::new(4, 1);
    let (dir, root, user) = (world.mkdir(ROOT, "run"), Caller::root(), Caller::new(1000, 1000));
    let set = |file, set| Change::SetAttr { file, set, capability: None };
    let mode = |mode| set(dir, SetAttr { mode: Some(mode), ..SetAttr::default() });
    fill(&mut world, dir, 3);
    let mut others = (0..).map(|it| world.mkdir(ROOT, &format!("d{it}")));
    let other = others.find(|it| it.shard() != dir.shard()).unwrap();
    let foreign = world.make(other, "far", Kind::File).attr.file;
    world.change(rename(other, "far", dir, "far")).unwrap();
    let lock = |is_so| set(foreign, SetAttr { is_immutable: Some(is_so), ..SetAttr::default() });

    let obstacles = [
        (mode(0o755), Errno::Denied),
        (mode(0o733), Errno::Denied),
        (mode(0o766), Errno::Denied),
        (mode(0o1777), Errno::NotPermitted),
        (lock(true), Errno::NotPermitted),
    ];
    for (obstacle, errno) in obstacles {
        [mode(0o777), obstacle].into_iter().for_each(|it| drop(world.change(it).unwrap()));
        world.caller = user.clone();
        assert_eq!(world.change(drain(dir, None)), Err(errno.into()));
        world.caller = root.clone();
        assert_eq!(world.list(dir).len(), 4);
    }
    world.change(lock(false)).unwrap();
    assert_eq!(world.change(drain(foreign, None)), Err(Errno::NotDirectory.into()));
    world.caller = user;
    assert_eq!(world.change(drain(dir, None)), Ok(Answer::Done));
    world.caller = root;
    assert_eq!(world.list(dir), [""; 0]);
    world.assert_sound();
}

#[test]
fn no_drain_is_logged_before_level_6() {
    let mut world = World::at_level(Level::FIVE, 1, 1);
    fill(&mut world, ROOT, 1);
    assert_eq!(world.change(drain(ROOT, None)), Err(Errno::Unsupported.into()));
    assert_eq!(world.list(ROOT).len(), 1);
}

#[test]
fn files_that_were_unlinked_one_by_one_are_reaped_in_a_few_entries() {
    let mut world = World::new(1, 1);
    let files = fill(&mut world, ROOT, 100);
    for text in world.list(ROOT) {
        world.change(Change::Unlink { dir: ROOT, name: name(&text) }).unwrap();
        world.pass(Duration::from_millis(30));
    }
    let costs = world.measure(|world| world.pass(READER_GRACE + Duration::from_secs(2)));
    assert!(costs.iter().filter(|turn| turn.logged_bytes > 0).count() <= 6);
    assert!(files.iter().all(|it| world.view(it.shard()).attr(*it).is_none()));
}

#[test]
fn reaping_follows_a_surge_unless_that_lasts_or_the_disk_is_full() {
    for (surge_seconds, is_full, reaped_after) in [(3, false, 3), (60, false, 8), (60, true, 0)] {
        let mut world = World::new(1, 1);
        let file = fill(&mut world, ROOT, 1)[0];
        world.change(drain(ROOT, None)).unwrap();
        (world.is_in_surge, world.is_short_of_space) = (true, is_full);
        world.pass(READER_GRACE - Duration::from_millis(500));
        let is_reaped_in = |second: &u32| {
            world.is_in_surge = *second < surge_seconds;
            world.pass(Duration::from_secs(1));
            world.view(file.shard()).attr(file).is_none()
        };
        assert_eq!((0..20).find(is_reaped_in), Some(reaped_after));
    }
}

#[test]
fn creates_that_share_an_entry_write_two_rows_each_from_level_6_on() {
    let rows_at = |level| {
        let mut world = World::at_level(level, 1, 1);
        fill(&mut world, ROOT, 1);
        world.is_slow = true;
        let creates = (0..200).map(|rank| world.begin(create(ROOT, &rank.to_string(), Kind::File)));
        let calls = Vec::from_iter(creates);
        world.pass(Duration::from_millis(100));
        world.is_slow = false;
        let costs =
            world.measure(|world| calls.iter().for_each(|it| drop(world.finish(it).0.unwrap())));
        assert_eq!(world.view(ROOT.shard()).attr(ROOT).unwrap().size, 201);
        costs.iter().map(|turn| turn.writes).sum::<usize>() / 200
    };
    assert_eq!([Level::FIVE, Level::SIX].map(rows_at), [4, 2]);
}
