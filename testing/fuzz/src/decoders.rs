//! The decoders by themselves.

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_config::{ClientConfig, NodeConfig, ServerKeys};
use shoal_proto::data::{Fragment, Member, Object};
use shoal_proto::map::{ClusterMap, Fences, MapUpdate};
use shoal_proto::{codec, manager, meta, object, relay};

use crate::Inventor;

/// Every type that is sent or stored, whole or inside one of these.
const TYPES: &[fn(&[u8])] = &[
    check::<meta::ToShard>,
    check::<meta::FromShard>,
    check::<relay::ToRelay>,
    check::<relay::FromRelay>,
    check::<manager::Request>,
    check::<manager::Reply>,
    check::<object::Request>,
    check::<object::Reply>,
    check::<ClusterMap>,
    check::<MapUpdate>,
    check::<Fences>,
    check::<shoal_shard::PeerMessage>,
    check::<shoal_raft::Parcel>,
    check::<shoal_raft::disk::LogHead>,
    check::<shoal_raft::disk::Applied>,
    check::<shoal_namespace::Batch>,
    check::<shoal_namespace::Inode>,
    check::<shoal_namespace::Prepared>,
    check::<shoal_namespace::Decision>,
    check::<shoal_session::Edition>,
    configuration,
];

/// No bytes make a decoder panic, and what it accepts survives another round.
pub fn decoders(input: &[u8]) {
    if let Some((choice, input)) = input.split_first() {
        TYPES[usize::from(*choice) % TYPES.len()](input);
    }
}

fn check<T: Serialize + DeserializeOwned>(input: &[u8]) {
    round_trip::<T>(input);
    // A sound encoding with a little damage gets much further than noise.
    let mut inventor = Inventor::new(input);
    let (position, damage) = (usize::from(inventor.byte()), inventor.byte());
    let Some(value) = inventor.invent::<T>() else { return };
    let mut encoded = codec::encode(&value);
    assert!(round_trip::<T>(&encoded), "a {} does not decode", type_name::<T>());
    let position = position % encoded.len();
    encoded[position] ^= damage;
    round_trip::<T>(&encoded);
    round_trip::<T>(&encoded[..position]);
}

/// Returns whether the bytes were accepted.
fn round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let Ok(value) = codec::decode::<T>(bytes) else { return false };
    let canonical = codec::encode(&value);
    let again = codec::decode::<T>(&canonical).map(|value| codec::encode(&value));
    assert_eq!(again.ok(), Some(canonical), "a {} changes on the way", type_name::<T>());
    true
}

fn configuration(input: &[u8]) {
    let _ = toml::from_slice::<NodeConfig>(input);
    let _ = toml::from_slice::<ClientConfig>(input);
    let _ = toml::from_slice::<ServerKeys>(input);
}

/// Whatever a well formed object's description, made-up bytes do not pass for its fragment, and the
/// last of its real fragments give it back.
pub fn fragments(input: &[u8]) {
    let mut inventor = Inventor::new(input);
    let Some((object, index, blocks, forged)) = inventor.invent::<(Object, u8, _, Fragment)>()
    else {
        return;
    };
    if !(object::Part { object, index }).is_well_formed() {
        return;
    }
    let is_accepted = shoal_erasure::verify(&object, index, &blocks, &forged).is_ok();
    assert!(!is_accepted || forged.bytes.is_empty(), "{forged:?} passed for part of {object:?}");

    if object.len <= 1 << 17 {
        let bytes = (0..object.len).map(|offset| (offset % 251) as u8).collect();
        let members = vec![Member { file: object.id.file, len: 1 }; object.members.into()];
        let fragments = (0..).zip(shoal_erasure::encode(&object, &bytes, &members));
        let spare = object.placement.fragments() - object.placement.needed;
        let last = fragments.skip(spare.into()).map(|(index, fragment)| (index, fragment.bytes));
        let known = last.collect();
        let restore = |index| shoal_erasure::restore(&object, index, &known);
        let mut pieces = Vec::from_iter((0..object.placement.needed).map(restore));
        assert!(pieces.iter().all(|piece| piece.len() == object.fragment_bytes() as usize));
        pieces.iter_mut().for_each(|piece| piece.truncate(object.piece_bytes() as usize));
        assert!(pieces.concat().starts_with(&bytes));
    }
}
