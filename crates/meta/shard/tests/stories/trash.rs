//! Kept files give way to writes.

use std::time::Duration;

use shoal_proto::meta::{Change, Query, Refusal};
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::timeouts::{TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::{Errno, Kind, ShardId};

use crate::world::*;

#[test]
fn a_refused_writer_waits_until_a_file_that_was_just_deleted_is_gone() {
    let (mut world, shard) = (World::new(1, 1), ShardId(0));
    let (retention, project) = (Some(Duration::from_secs(3600)), Account::Project(0));
    let keep = SetLimit { retention, ..SetLimit::hard(project, None, None) };
    world.change(Change::SetLimit(keep)).unwrap();
    world.pass(TRASH_PERIOD);
    let file = world.make(ROOT, "file", Kind::File).attr.file;
    world.change(Change::Unlink { dir: ROOT, name: name("file") }).unwrap();

    let refusal = (0..TRASH_PATIENCE.div_duration_f64(TRASH_PERIOD) as u32).find_map(|_| {
        world.pass(TRASH_PERIOD);
        world.query(shard, Query::RoomInTrash { is_refused: true }).err()
    });
    assert_eq!(refusal, Some(Refusal::Errno(Errno::NoSpace)));
    assert!(world.view(shard).attr(file).is_none(), "the writer gave up too soon");
}
