//! Kept files give way to writes.

use std::time::Duration;

use shoal_proto::meta::{Change, Query, Refusal};
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::timeouts::{TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::{Errno, FileId, Kind, ShardId};

use crate::world::*;

fn keeping_world(shards: u16) -> World {
    let mut world = World::new(shards, 1);
    let (retention, project) = (Some(Duration::from_secs(3600)), Account::Project(0));
    let keep = SetLimit { retention, ..SetLimit::hard(project, None, None) };
    world.change(Change::SetLimit(keep)).unwrap();
    world.pass(TRASH_PERIOD);
    world
}

fn discard(world: &mut World, dir: FileId, text: &str) -> FileId {
    let file = world.make(dir, text, Kind::File).attr.file;
    world.change(Change::Unlink { dir, name: name(text) }).unwrap();
    file
}

fn is_there(world: &World, file: FileId) -> bool {
    world.view(file.shard()).attr(file).is_some()
}

#[test]
fn a_refused_writer_waits_until_a_file_that_was_just_deleted_is_gone() {
    let (mut world, shard) = (keeping_world(1), ShardId(0));
    let file = discard(&mut world, ROOT, "file");

    let refusal = (0..TRASH_PATIENCE.div_duration_f64(TRASH_PERIOD) as u32).find_map(|_| {
        world.pass(TRASH_PERIOD);
        world.query(shard, Query::RoomInTrash { is_refused: true }).err()
    });
    assert_eq!(refusal, Some(Refusal::Errno(Errno::NoSpace)));
    assert!(!is_there(&world, file), "the writer gave up too soon");
}

#[test]
fn on_a_full_metadata_disk_a_create_waits_for_another_shards_kept_files() {
    let mut world = keeping_world(2);
    let dir = world.split_dir(ROOT, "dir");
    let kept = discard(&mut world, dir, "kept");
    let is_elsewhere = |it: &String| world.locate(dir, &name(it)) != kept.shard();
    let elsewhere = (1..100).map(|it| it.to_string()).find(is_elsewhere).unwrap();
    world.is_short_of_space = true;
    let call = world.begin(create(dir, &elsewhere, Kind::File));
    while is_there(&world, kept) {
        assert!(world.poll(&call).is_none(), "the create was refused while a file was kept");
        world.pass(TRASH_PERIOD);
        world.answer_recalls();
    }
    assert_eq!(world.finish(&call).0, Err(Errno::NoSpace.into()));
}
