//! The times that a commit leaves on its file.

use std::time::Duration;

use shoal_proto::meta::*;
use shoal_proto::*;

use crate::data::{SHARD, world_with_file};
use crate::world::*;

const AGE: Duration = Duration::from_secs(3);

/// Returns the call, and the time of its arrival.
fn begin(world: &mut World, file: Capability, last_write: Option<LastWrite>) -> (Call, Timestamp) {
    world.pass(2 * AGE);
    let commit = Commit { min_size: 1, linger_ms: 100, last_write, ..Commit::default() };
    (world.begin(creators(file, commit)), Timestamp::default() + world.now.0)
}

fn finish(world: &mut World, call: &Call) -> Attr {
    match world.finish(call).0 {
        Ok(Answer::Committed(committed)) => committed.attr,
        other => panic!("{other:?}"),
    }
}

#[test]
fn neither_a_commits_wait_at_its_shard_nor_its_repeat_moves_the_time() {
    let (mut world, file) = world_with_file();
    let (call, arrived) = begin(&mut world, file, Some(LastWrite::Ago(AGE)));
    let attr = finish(&mut world, &call);
    assert_eq!(attr.modified, arrived - AGE);
    assert!(attr.changed > arrived, "a purge and a backup go by the time of the commit");

    world.fail_over(SHARD);
    world.resend(&call);
    assert_eq!(finish(&mut world, &call), attr);
}

#[test]
fn a_writer_can_neither_name_the_time_nor_turn_it_back() {
    let (mut world, file) = world_with_file();
    let (call, arrived) = begin(&mut world, file, Some(LastWrite::At(Timestamp::default())));
    let before = finish(&mut world, &call).modified;
    assert!(before >= arrived);

    let (call, _) = begin(&mut world, file, Some(LastWrite::Ago(Duration::MAX)));
    assert!(finish(&mut world, &call).modified > before);
}

#[test]
fn a_commit_without_an_age_has_the_time_of_its_entry() {
    let mut world = World::new(1, 1);
    let file = world.make(ROOT, "file", Kind::File).opened.unwrap().capability;
    let (call, arrived) = begin(&mut world, file, None);
    let attr = finish(&mut world, &call);
    assert!(attr.modified == attr.changed && attr.modified > arrived);
}
