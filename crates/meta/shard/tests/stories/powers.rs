//! A shard checks the capabilities of a user namespace's root, whatever its mount has checked.

use shoal_proto::meta::*;
use shoal_proto::*;

use crate::world::*;

#[test]
fn giving_ones_file_to_a_foreign_group_takes_cap_chown_and_no_other_capability() {
    const CHOWN: u64 = 1;
    let mut world = World::new(1, 1);
    let file = world.make(ROOT, "own", Kind::File).attr.file;
    let give = |gid| {
        let set = SetAttr { uid: Some(1000), gid: Some(gid), ..SetAttr::default() };
        Change::SetAttr { file, set, capability: None }
    };
    world.change(give(1000)).unwrap();
    for (held, outcome) in
        [(Caller::POWERS & !CHOWN, Err(Errno::NotPermitted.into())), (CHOWN, Ok(()))]
    {
        world.caller = Caller::new(1000, 1000);
        world.caller.empower(held, vec![(1000, 10)], vec![(1000, 10)]);
        assert_eq!(world.change(give(1009)).map(drop), outcome);
    }
}
