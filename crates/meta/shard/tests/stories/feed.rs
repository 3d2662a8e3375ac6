//! What the change feed tells, and what it costs.

use std::time::Duration;

use shoal_proto::data::{Extent, Source};
use shoal_proto::feed::{self, Event, Mark, Order, Place, Reader};
use shoal_proto::meta::*;
use shoal_proto::*;

use crate::world::*;

fn reader(text: &str, project: Option<u32>, most_bytes: u64) -> Reader {
    Reader { name: name(text), project, most_bytes, registered: Timestamp::default() }
}

fn order(world: &mut World, shard: ShardId, order: Order) -> Result<Answer, Refusal> {
    let call = world.send_change(shard, Change::Feed(order.into()));
    world.finish(&call).0
}

fn register(world: &mut World, reader: Reader) {
    for shard in world.shards() {
        order(world, shard, Order::Enlist { reader: reader.clone(), is_late: false }).unwrap();
    }
}

fn with_tape(shards: u16) -> World {
    let mut world = World::new(shards, 1);
    register(&mut world, reader("tape", None, u64::MAX));
    world
}

fn page(world: &mut World, shard: ShardId, reader: &str) -> Result<feed::Page, Refusal> {
    let query = Query::Feed { reader: name(reader), from: Mark::default(), enough: u32::MAX };
    world.query(shard, query).map(|answer| match answer {
        Answer::Feed(page) => *page,
        other => panic!("{other:?}"),
    })
}

fn clear(world: &mut World, shard: ShardId, page: &feed::Page) {
    let mark = Mark { position: page.next, ..page.start };
    order(world, shard, Order::Clear(page.standing.reader.name.clone(), mark)).unwrap();
}

/// Reads and clears all, shard by shard.
fn take(world: &mut World, reader: &str) -> Vec<(FileId, Event)> {
    let mut told = Vec::new();
    for shard in world.shards() {
        let page = page(world, shard, reader).unwrap();
        assert!(page.is_last && !page.standing.has_gap, "{page:?}");
        clear(world, shard, &page);
        let records = page.rows.into_iter().flat_map(|row| row.records);
        told.extend(records.map(|it| (it.entry.file, it.event)));
    }
    told
}

fn at(dir: FileId, text: &str) -> Place {
    Place { dir, name: name(text) }
}

fn write(node: &Node) -> Change {
    let commit = Commit {
        extents: vec![Extent { offset: 0, source: Source::Inline(vec![7; 9].into()) }],
        ..Commit::default()
    };
    creators(node.opened.as_ref().unwrap().capability, commit)
}

fn set(file: FileId, set: SetAttr) -> Change {
    Change::SetAttr { file, set, capability: None }
}

#[test]
fn a_files_records_come_in_order_wherever_its_names_are_and_whatever_is_lost() {
    for seed in 0..20 {
        let mut world = World::new(4, seed);
        let dir = world.split_dir(ROOT, "dir");
        register(&mut world, reader("tape", None, u64::MAX));
        let node = world.make(dir, "0", Kind::File);
        let (file, mut expected) = (node.attr.file, vec![Event::Made(at(dir, "0"))]);
        world.unreliability = 0.3;
        for turn in 0..12 {
            let [from, to] = [turn, turn + 1].map(|it| it.to_string());
            let call = world.begin(rename(dir, &from, dir, &to));
            if turn % 4 == 0 {
                world.tick();
                world.fail_over(ShardId(turn / 4));
            }
            world.finish(&call).0.unwrap();
            world.change(write(&node)).unwrap();
            expected
                .extend([Event::Moved { from: at(dir, &from), to: at(dir, &to) }, Event::Written]);
        }
        world.change(Change::Link { dir: ROOT, name: name("link"), file }).unwrap();
        world.change(set(file, SetAttr { size: Some(1), ..SetAttr::default() })).unwrap();
        world.change(Change::Unlink { dir, name: name("12") }).unwrap();
        expected.extend([
            Event::Linked(at(ROOT, "link")),
            Event::Truncated,
            Event::Removed(at(dir, "12")),
        ]);
        let expected = Vec::from_iter(expected.into_iter().map(|event| (file, event)));
        assert_eq!(take(&mut world, "tape"), expected, "seed {seed}");
        world.assert_sound();
    }
}

#[test]
fn a_split_gives_no_record_a_chmod_of_its_stripes_one_and_a_drain_one_for_each_name() {
    let mut world = with_tape(4);
    let dir = world.mkdir(ROOT, "dir");
    let names = Vec::from_iter((0..40).map(|it| it.to_string()));
    let files = Vec::from_iter(names.iter().map(|it| world.make(dir, it, Kind::File).attr.file));
    assert_eq!(take(&mut world, "tape").len(), 41);

    world.change(Change::Split { dir, stripes: 0 }).unwrap();
    world.change(set(dir, SetAttr { mode: Some(0o700), ..SetAttr::default() })).unwrap();
    assert_eq!(take(&mut world, "tape"), [(dir, Event::AttrsSet)]);

    for shard in world.shards() {
        let call = world.send_change(shard, Change::Drain { dir, after: None });
        assert_eq!(world.finish(&call).0, Ok(Answer::Done));
    }
    let mut told = take(&mut world, "tape");
    told.sort_by_key(|(file, _)| *file);
    let removals = names.iter().map(|it| Event::Removed(at(dir, it)));
    assert_eq!(told, Vec::from_iter(files.into_iter().zip(removals)));
}

#[test]
fn a_change_that_was_planned_before_a_reader_came_and_applies_after_is_told() {
    let mut world = World::new(1, 1);
    world.mkdir(ROOT, "earlier");
    world.is_slow = true;
    let calls = [
        world.begin(Change::Feed(Order::Register(reader("tape", None, u64::MAX)).into())),
        world.begin(create(ROOT, "late", Kind::File)),
    ];
    world.is_slow = false;
    calls.iter().for_each(|call| drop(world.finish(call).0.unwrap()));
    let file = world.lookup(ROOT, "late").unwrap();
    assert_eq!(take(&mut world, "tape"), [(file, Event::Made(at(ROOT, "late")))]);
}

#[test]
fn a_slow_reader_gets_a_gap_and_one_that_has_lost_nothing_of_its_project_gets_none() {
    let (mut world, shard) = (with_tape(1), ShardId(0));
    register(&mut world, reader("slow", None, 1000));
    register(&mut world, reader("quiet", Some(7), 1000));
    world.make(ROOT, "first", Kind::File);
    let early = page(&mut world, shard, "slow").unwrap();
    (0..200).for_each(|it| drop(world.make(ROOT, &it.to_string(), Kind::File)));
    world.pass(Duration::from_secs(1));

    clear(&mut world, shard, &early);
    let late = page(&mut world, shard, "slow").unwrap();
    assert!(late.standing.has_gap && (500..=1000).contains(&late.standing.backlog_bytes));
    clear(&mut world, shard, &late);
    assert_eq!([take(&mut world, "slow"), take(&mut world, "quiet")], [[], []]);
    assert_eq!(take(&mut world, "tape").len(), 201);
    world.pass(Duration::from_secs(1));
    assert_eq!(stored_rows(&world), 0);
}

fn stored_rows(world: &World) -> usize {
    let mut rows = 0;
    world.view(ShardId(0)).0.scan(b"c", b"d", &mut |_, _| {
        rows += 1;
        std::ops::ControlFlow::Continue(())
    });
    rows
}

#[test]
fn records_give_way_on_a_full_disk() {
    let (mut world, shard) = (with_tape(1), ShardId(0));
    for round in 0..25 {
        let long = |it| create(ROOT, &format!("{round:0200}.{it}"), Kind::File);
        let calls = Vec::from_iter((0..200).map(|it| world.begin(long(it))));
        calls.iter().for_each(|call| drop(world.finish(call).0.unwrap()));
    }
    assert!(!page(&mut world, shard, "tape").unwrap().standing.has_gap);
    world.is_short_of_space = true;
    world.pass(Duration::from_secs(1));
    let standing = page(&mut world, shard, "tape").unwrap().standing;
    assert!(standing.has_gap && standing.backlog_bytes <= 1 << 20, "{standing:?}");
}

#[test]
fn a_vouch_gives_a_gap_which_no_cursor_of_the_lost_future_clears() {
    let (mut world, shard) = (with_tape(1), ShardId(0));
    let disk = world.copy_disk(shard);
    for _ in 0..2 {
        world.make(ROOT, "lost", Kind::File);
        let lost = page(&mut world, shard, "tape").unwrap();
        world.go_back(shard, disk.clone());
        let file = world.make(ROOT, "kept", Kind::File).attr.file;
        clear(&mut world, shard, &lost);
        let after = page(&mut world, shard, "tape").unwrap();
        assert!(after.standing.has_gap && after.rows[0].records[0].entry.file == file);
        clear(&mut world, shard, &after);
        assert_eq!(take(&mut world, "tape"), []);
    }
}

#[test]
fn a_shard_that_is_added_learns_of_the_readers_with_its_first_inode() {
    let mut world = with_tape(1);
    let added = world.add_shard();
    world.tell_of_shards(ShardId(0), 2);
    let dirs = Vec::from_iter((0..8).map(|it| world.mkdir(ROOT, &it.to_string())));
    let dir = *dirs.iter().find(|it| it.shard() == added).unwrap();
    world.make(dir, "file", Kind::File);
    assert_eq!(take(&mut world, "tape").len(), 9);

    let late = Order::Enlist { reader: reader("late", None, u64::MAX), is_late: true };
    order(&mut world, added, late).unwrap();
    assert!(page(&mut world, added, "late").unwrap().standing.has_gap);
}

#[test]
fn a_reader_costs_two_writes_for_each_entry_and_one_of_another_project_none() {
    let writes = |project: Option<Option<u32>>| {
        let mut world = World::new(1, 1);
        project.into_iter().for_each(|it| register(&mut world, reader("tape", it, u64::MAX)));
        world.make(ROOT, "first", Kind::File);
        let costs = world.measure(|world| {
            let make = |it: u32| create(ROOT, &it.to_string(), Kind::File);
            let calls = Vec::from_iter((0..200).map(|it| world.begin(make(it))));
            calls.iter().for_each(|call| drop(world.finish(call).0.unwrap()));
        });
        let entries = costs.iter().filter(|it| it.logged_bytes > 0).count();
        (costs.iter().map(|it| it.writes).sum::<usize>(), entries)
    };
    let (plain, entries) = writes(None);
    assert!(entries < 10);
    assert_eq!([writes(Some(Some(7))).0, writes(Some(None)).0], [plain, plain + 2 * entries]);
}

#[test]
fn only_root_may_and_only_at_level_6() {
    let (mut world, shard) = (with_tape(1), ShardId(0));
    let forged = Order::Clear(name("tape"), Mark { era: 0, position: 5 });
    assert_eq!(order(&mut world, shard, forged), Err(Errno::Invalid.into()));
    world.caller = Caller::new(1000, 1000);
    let refusal = Some(Errno::NotPermitted.into());
    assert_eq!(page(&mut world, shard, "tape").err(), refusal);
    assert_eq!(world.query(shard, Query::FeedReaders).err(), refusal);
    assert_eq!(order(&mut world, shard, Order::Deregister(name("tape"))).err(), refusal);

    let mut old = World::at_level(level::Level::FIVE, 1, 1);
    let register = Order::Register(reader("tape", None, 1));
    assert_eq!(order(&mut old, shard, register), Err(Errno::Unsupported.into()));
}
