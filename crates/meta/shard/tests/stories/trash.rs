//! Kept files give way to writes.

use std::time::Duration;

use shoal_proto::data::{Extent, Source};
use shoal_proto::meta::{Change, Commit, Node, Query, Refusal, SetAttr};
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::timeouts::{READER_GRACE, TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::{Caller, Errno, FileId, Kind, ShardId};

use crate::world::*;

/// Far less than a grace period.
const PROMPTLY: Duration = Duration::from_secs(4);
const JUST_REFUSED: Query = Query::RoomInTrash { refused_for: Some(Duration::ZERO) };

fn keeping_world(shards: u16) -> World {
    let mut world = World::new(shards, 1);
    let (retention, project) = (Some(Duration::from_secs(3600)), Account::Project(0));
    let keep = SetLimit { retention, ..SetLimit::hard(project, None, None) };
    world.change(Change::SetLimit(keep)).unwrap();
    let set = SetAttr { mode: Some(0o777), ..SetAttr::default() };
    world.change(Change::SetAttr { file: ROOT, set, capability: None }).unwrap();
    world.pass(TRASH_PERIOD);
    world
}

/// Writes 8 KiB, so many GiB into the file.
fn write(world: &mut World, file: &Node, gib: u64) {
    let extents =
        vec![Extent { offset: gib << 30, source: Source::Inline(vec![1; 1 << 13].into()) }];
    let capability = file.opened.as_ref().unwrap().capability;
    world.change(creators(capability, Commit { extents, ..Commit::default() })).unwrap();
}

/// Makes, writes and unlinks files.
fn discard(world: &mut World, dir: FileId, count: usize) -> Vec<Node> {
    let discard = |number: usize| {
        let file = world.make(dir, &number.to_string(), Kind::File);
        write(world, &file, 0);
        world.change(Change::Unlink { dir, name: name(&number.to_string()) }).unwrap();
        file
    };
    (0..count).map(discard).collect()
}

/// A writer keeps telling one shard that it was refused.
fn be_full_for(world: &mut World, span: Duration) {
    let end = world.now + span;
    while world.now < end {
        world.query(ShardId(0), JUST_REFUSED).ok();
        world.pass(TRASH_PERIOD / 4);
        world.answer_recalls();
    }
}

fn count_left(world: &World, files: &[Node]) -> usize {
    files
        .iter()
        .map(|it| it.attr.file)
        .filter(|file| world.view(file.shard()).attr(*file).is_some())
        .count()
}

#[test]
fn the_user_who_keeps_most_on_all_shards_together_gives_way_first_and_at_once() {
    let mut world = keeping_world(8);
    world.caller = Caller::new(1000, 1000);
    // These lie on one shard, where nobody keeps more.
    let modest = discard(&mut world, ROOT, 32);
    world.caller = Caller::new(1001, 1001);
    let dir = world.split_dir(ROOT, "churn");
    for _ in 0..5 {
        world.pass(PROMPTLY / 2);
        let lavish = discard(&mut world, dir, 100);
        let kept =
            |world: &World| world.shards().map(|it| world.view(it).kept_bytes(1001)).sum::<u64>();
        let before = kept(&world);
        be_full_for(&mut world, PROMPTLY);
        assert!((before / 3..=before / 2).contains(&kept(&world)));
        assert!(count_left(&world, &lavish) < lavish.len(), "none was reaped");
        assert_eq!(count_left(&world, &modest), modest.len());
    }
}

#[test]
fn bytes_that_were_written_after_the_unlink_count_too() {
    let mut world = keeping_world(1);
    let modest = discard(&mut world, ROOT, 1);
    world.caller = Caller::new(1001, 1001);
    let lavish = discard(&mut world, ROOT, 1);
    (1..100).for_each(|gib| write(&mut world, &lavish[0], gib));
    world.pass(READER_GRACE + PROMPTLY);
    be_full_for(&mut world, PROMPTLY);
    assert_eq!([count_left(&world, &modest), count_left(&world, &lavish)], [1, 0]);
}

#[test]
fn all_kept_files_give_way_within_a_writers_patience_though_messages_are_lost_and_leaders_change() {
    let (mut world, mut files) = (keeping_world(4), Vec::new());
    for (uid, count) in [(1000, 1), (1001, 20), (1002, 400)] {
        world.caller = Caller::new(uid, uid);
        let dir = world.split_dir(ROOT, &uid.to_string());
        files.extend(discard(&mut world, dir, count));
    }
    world.unreliability = 0.1;
    for shard in world.shards() {
        world.fail_over(shard);
        world.input(shard, shoal_shard::Input::FullDisks(true));
        be_full_for(&mut world, TRASH_PATIENCE / 4);
    }
    assert_eq!(count_left(&world, &files), 0);
    assert!(world.shards().all(|it| world.view(it).keepers().is_empty()));
}

#[test]
fn a_refused_writer_waits_until_a_file_that_was_just_deleted_is_gone() {
    let (mut world, shard) = (keeping_world(1), ShardId(0));
    let file = world.make(ROOT, "file", Kind::File).attr.file;
    world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();

    let refusal = (0..TRASH_PATIENCE.div_duration_f64(TRASH_PERIOD) as u32).find_map(|_| {
        world.pass(TRASH_PERIOD);
        world.query(shard, JUST_REFUSED).err()
    });
    assert_eq!(refusal, Some(Refusal::Errno(Errno::NoSpace)));
    assert!(world.view(shard).attr(file).is_none(), "the writer gave up too soon");
}

#[test]
fn neither_a_silent_client_nor_an_absent_quota_master_keeps_files_until_a_write_fails() {
    for is_master_absent in [false, true] {
        let mut world = keeping_world(3);
        let dir = world.split_dir(ROOT, "old");
        let mut files = discard(&mut world, dir, 300);
        world.pass(READER_GRACE + PROMPTLY);
        world.caller = Caller::new(1001, 1001);
        let dir = world.split_dir(ROOT, "fresh");
        files.extend(discard(&mut world, dir, 600));
        // The master's own shard cannot give way while it is absent.
        files.retain(|it| it.attr.file.shard() != ShardId(0));
        match is_master_absent {
            true => world.deaf = Some(ShardId(0)),
            false => world.silent = Some(world.session),
        }
        let began = world.now;
        let mut second_deletion = (!is_master_absent).then_some(READER_GRACE - PROMPTLY);
        while world.now - began < TRASH_PATIENCE - 4 * PROMPTLY {
            let refused_for = world.now - began;
            if second_deletion.take_if(|at| refused_for >= *at).is_some() {
                discard(&mut world, dir, 600);
            }
            world.query(ShardId(1), Query::RoomInTrash { refused_for: Some(refused_for) }).unwrap();
            world.pass(TRASH_PERIOD);
            world.answer_recalls();
        }
        assert_eq!(count_left(&world, &files), 0, "absent: {is_master_absent}");
    }
}

#[test]
fn on_a_full_metadata_disk_a_create_waits_for_another_shards_kept_files() {
    let mut world = keeping_world(2);
    let dir = world.split_dir(ROOT, "dir");
    let kept = discard(&mut world, dir, 1);
    let is_elsewhere = |it: &String| world.locate(dir, &name(it)) != kept[0].attr.file.shard();
    let elsewhere = (1..100).map(|it| it.to_string()).find(is_elsewhere).unwrap();
    world.is_short_of_space = true;
    assert_eq!(world.change(create(dir, &elsewhere, Kind::File)), Err(Errno::NoSpace.into()));
    assert_eq!(count_left(&world, &kept), 0);
}
