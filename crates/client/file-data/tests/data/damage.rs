//! Objects with bad blocks in more fragments than they have parity, and segments that are hard to replace.

use std::collections::BTreeSet;

use shoal_proto::object::Part;

use crate::*;

#[tokio::test(start_paused = true)]
async fn an_object_is_read_while_no_row_has_more_bad_blocks_than_parity() {
    let (servers, shard, bytes) = (Servers::start(7), Shard::new(1), noise(1, MIB));
    Handle::open(&servers, &shard).save(0, &bytes).await;
    let [object] = shard.objects()[..] else { panic!("it is one object") };
    let rot = |index: u8, row: u32| {
        let mut disk = servers.disk(servers.owner(object, index));
        let fragment = disk.fragments.get_mut(&Part { object, index }).unwrap();
        let mut bytes = fragment.bytes.to_vec();
        bytes[object.block_bytes(&(row..row + 1)).start] ^= 1;
        fragment.bytes = bytes.into();
    };
    (0..object.placement.fragments()).for_each(|index| rot(index, u32::from(index / 2) * 5));
    assert!(Handle::open(&servers, &shard).read(0, MIB).await.unwrap() == bytes);

    rot(0, 5);
    assert_eq!(Handle::open(&servers, &shard).read(0, MIB).await, Err(Errno::Io));
}

#[tokio::test(start_paused = true)]
async fn a_segment_with_more_extents_than_a_commit_may_have_is_replaced_in_parts() {
    let (servers, shard, mut bytes) = (Servers::start(6), Shard::new(1), noise(1, 2 * MIB));
    Handle::open(&servers, &shard).save(0, &bytes).await;
    let whole = shard.file().extents.pop_first().unwrap().1;
    let values = (0..whole.end()).step_by(16).filter_map(|at| whole.clip(at, at + 8));
    shard.file().extents.extend(values.map(|value| (value.offset, value)));
    bytes.chunks_mut(16).for_each(|pair| pair[8..].fill(0));
    assert_eq!(shard.file().extents.len(), 131_072);

    let old = BTreeSet::from_iter(whole.object_id());
    servers.client(Settings::default()).replace(&shard, &old, Default::default()).await.unwrap();
    assert!(shard.objects().iter().all(|object| !old.contains(&object.id)));
    Handle::open(&servers, &shard).assert_holds(&bytes).await;
}
