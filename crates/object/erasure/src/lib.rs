//! The erasure code and the checksums, shared by writers, readers, repair and scrub.
//!
//! An object that takes `k` fragments to read is cut into `k` *consecutive* pieces, so a small
//! read touches one server. The fragments after those are Reed-Solomon parity, or with `k = 1`
//! plain copies. The code works column by column: any run of blocks of one fragment can be rebuilt
//! from the same run of any `k` others.
//!
//! Behind its piece or parity each fragment of a pack has the pack's manifest, outside the code. So
//! whoever holds any one of them can tell which shards to ask about it.
//!
//! Every function here takes an object that [is well formed](Object::is_well_formed).

mod restore;
mod servers;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use reed_solomon_simd::ReedSolomonEncoder;
pub use servers::{Failure, Read, Server, Servers};
use shoal_proto::FileId;
use shoal_proto::data::{Fragment, Member, Object};
use twox_hash::XxHash3_64;

/// How much of each fragment is encoded at a time.
const STRIPE_BYTES: usize = 64 << 10;

/// Bytes that are not what the writer wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a fragment does not match its checksums")]
pub struct Corrupt;

/// All the fragments of `object`, whose content is `bytes`, in order of index.
pub fn encode(object: &Object, bytes: &Bytes, members: &[Member]) -> Vec<Fragment> {
    assert_eq!(bytes.len(), object.len as usize, "{object:?} has another length");
    assert_eq!(members.len(), object.members.into(), "{object:?} has other members");
    let needed = usize::from(object.placement.needed);
    let len = object.piece_bytes() as usize;
    let mut pieces: Vec<_> = (0..needed).map(|index| padded(bytes, index * len, len)).collect();
    let (count, block_len) =
        (usize::from(object.placement.fragments()), object.block_len() as usize);
    assert!(STRIPE_BYTES.is_multiple_of(block_len), "no block straddles two stripes");
    // A short block at a piece's end may go on in the manifest.
    let mut first_sums = vec![Vec::with_capacity(object.blocks() as usize); count];
    let sum_whole_blocks = |index: usize, stripe: &[u8]| {
        let (known, whole) = (&mut first_sums[index], stripe.len() / block_len * block_len);
        known.extend(sums(object, index as u8, known.len() as u32, &stripe[..whole]));
    };
    pieces.extend(parity(&pieces, count - needed, sum_whole_blocks));
    let mut manifest = Vec::new();
    for member in members {
        manifest.put_u64_le(member.file.0);
        manifest.put_u32_le(member.len);
    }
    manifest.resize(object.fragment_bytes() as usize - len, 0);
    let fragment = |(index, (piece, mut known)): (u8, (Bytes, Vec<u64>))| {
        let bytes = joined(piece, &manifest);
        known.extend(sums(object, index, known.len() as u32, &bytes[known.len() * block_len..]));
        Fragment { sums: known, bytes }
    };
    (0..).zip(pieces.into_iter().zip(first_sums)).map(fragment).collect()
}

/// The blocks of each of a pack's fragments that have its manifest.
pub fn manifest_blocks(pack: &Object) -> Range<u32> {
    pack.piece_bytes() / pack.block_len()..pack.blocks()
}

/// Reads the [`manifest_blocks`] of any fragment, once they have passed [`verify`].
pub fn members(pack: &Object, blocks: &Fragment) -> Vec<Member> {
    let mut manifest = &blocks.bytes[(pack.piece_bytes() % pack.block_len()) as usize..];
    let member = |_| Member { file: FileId(manifest.get_u64_le()), len: manifest.get_u32_le() };
    (0..pack.members).map(member).collect()
}

/// Checks that `fragment` is exactly these `blocks` of fragment `index` of `object`.
pub fn verify(
    object: &Object,
    index: u8,
    blocks: &Range<u32>,
    fragment: &Fragment,
) -> Result<(), Corrupt> {
    let intact = fragment.bytes.len() == object.block_bytes(blocks).len()
        && sums(object, index, blocks.start, &fragment.bytes).eq(fragment.sums.iter().copied());
    intact.then_some(()).ok_or(Corrupt)
}

/// A whole fragment, of the blocks that are `left` of it. Each lost block is zeros with its checksum inverted,
/// so it fails [`verify`] but can be told from a torn write.
pub fn remnant(object: &Object, index: u8, left: &BTreeMap<u32, Bytes>) -> Fragment {
    let mut bytes = vec![0; object.fragment_bytes() as usize];
    for (&block, good) in left {
        bytes[object.block_bytes(&(block..block + 1))].copy_from_slice(good);
    }
    let sums = (0..).zip(sums(object, index, 0, &bytes));
    let sums = sums.map(|(block, sum)| if left.contains_key(&block) { sum } else { !sum });
    Fragment { sums: sums.collect(), bytes: bytes.into() }
}

/// As [`verify`] of all blocks, but a [`remnant`] passes too.
pub fn verify_remnant(object: &Object, index: u8, fragment: &Fragment) -> Result<(), Corrupt> {
    let mut sums = sums(object, index, 0, &fragment.bytes).zip(&fragment.sums);
    let intact = fragment.bytes.len() == object.fragment_bytes() as usize
        && fragment.sums.len() == object.blocks() as usize
        && sums.all(|(sum, &given)| given == sum || given == !sum);
    intact.then_some(()).ok_or(Corrupt)
}

/// The checksum of each block of a whole fragment, if the block matches it.
pub fn good_sums(object: &Object, index: u8, fragment: &Fragment) -> Vec<Option<u64>> {
    let sums = sums(object, index, 0, &fragment.bytes).zip(&fragment.sums);
    sums.map(|(sum, &given)| (sum == given).then_some(sum)).collect()
}

/// Makes these `blocks` of fragment `index` from the same blocks of other fragments.
///
/// # Panics
/// Unless `others` holds as many as the object needs, by index, and each has passed [`verify`].
pub fn rebuild(
    object: &Object,
    index: u8,
    blocks: &Range<u32>,
    others: &BTreeMap<u8, Bytes>,
) -> Fragment {
    let other = others.values().next().expect("an object needs a fragment");
    let coded = (object.piece_bytes() as usize).saturating_sub(object.block_bytes(blocks).start);
    let (mut piece, manifest) = (restore(object, index, others), other.get(coded..));
    piece.truncate(coded);
    let bytes = joined(piece, manifest.unwrap_or_default());
    Fragment { sums: sums(object, index, blocks.start, &bytes).collect(), bytes }
}

/// The same blocks of fragment `index`, perhaps with noise in place of a manifest. `known` is as for [`rebuild`].
pub fn restore(object: &Object, index: u8, known: &BTreeMap<u8, Bytes>) -> Bytes {
    let needed = object.placement.needed.into();
    assert!(known.len() >= needed, "too few fragments of {object:?}");
    let inputs = Vec::from_iter(known.iter().take(needed).map(|(&index, bytes)| (index, bytes)));
    match (known.get(&index), &inputs[..]) {
        (Some(piece), _) | (None, &[(_, piece)]) => piece.clone(),
        _ => restore::weighted_sum(object.placement, index, &inputs),
    }
}

/// The library copies all that it encodes. A stripe at a time, those copies never leave the processor's cache.
/// Each stripe that is encoded, or results, is shown to `visit` while it is there, with its fragment's index.
fn parity(data: &[Bytes], count: usize, mut visit: impl FnMut(usize, &[u8])) -> Vec<Bytes> {
    if data.len() == 1 || count == 0 {
        return vec![data[0].clone(); count];
    }
    let len = data[0].len();
    let mut parity = Vec::from_iter((0..count).map(|_| Vec::with_capacity(len)));
    let mut code = || -> Result<_, reed_solomon_simd::Error> {
        let mut encoder = ReedSolomonEncoder::new(data.len(), count, len.min(STRIPE_BYTES))?;
        for start in (0..len).step_by(STRIPE_BYTES) {
            let stripe = start..len.min(start + STRIPE_BYTES);
            encoder.reset(data.len(), count, stripe.len())?;
            for (index, piece) in data.iter().enumerate() {
                encoder.add_original_shard(&piece[stripe.clone()])?;
                visit(index, &piece[stripe.clone()]);
            }
            for (nth, coded) in encoder.encode()?.recovery_iter().enumerate() {
                parity[nth].extend_from_slice(coded);
                visit(data.len() + nth, coded);
            }
        }
        Ok(())
    };
    code().expect("pieces of one even length encode");
    parity.into_iter().map(Bytes::from).collect()
}

/// `len` bytes from `start` on, with zeros past the end.
fn padded(bytes: &Bytes, start: usize, len: usize) -> Bytes {
    if start + len <= bytes.len() {
        return bytes.slice(start..start + len);
    }
    let mut piece = bytes.get(start..).unwrap_or_default().to_vec();
    piece.resize(len, 0);
    piece.into()
}

fn joined(piece: Bytes, manifest: &[u8]) -> Bytes {
    if manifest.is_empty() { piece } else { [&piece, manifest].concat().into() }
}

/// Each checksum is seeded with its block's whole address, so that sound bytes from the wrong
/// block, fragment or object fail it too.
fn sums(object: &Object, index: u8, first_block: u32, bytes: &[u8]) -> impl Iterator<Item = u64> {
    let address = [object.id.file.0, object.id.session.0, object.id.serial, index.into()];
    let seed = XxHash3_64::oneshot(address.map(u64::to_le_bytes).as_flattened());
    (u64::from(first_block)..)
        .zip(bytes.chunks(object.block_len() as usize))
        .map(move |(block, bytes)| XxHash3_64::oneshot_with_seed(seed.wrapping_add(block), bytes))
}

#[cfg(test)]
mod tests {
    use shoal_proto::SessionId;
    use shoal_proto::data::{BLOCK_BYTES, ObjectId, Placement, PlacementGroupId};

    use super::*;

    fn sample(len: u32, needed: u8, fragments: u8) -> (Object, Bytes) {
        let id = ObjectId { file: FileId(7), session: SessionId(3), serial: 1 };
        let placement =
            Placement { group: PlacementGroupId(0), positions: (1 << fragments) - 1, needed };
        let bytes = (0..len).map(|at| XxHash3_64::oneshot(&at.to_le_bytes()) as u8).collect();
        (Object { id, len, placement, members: 0 }, bytes)
    }

    #[test]
    fn the_data_fragments_are_the_object_in_order() {
        for (len, needed) in [(1, 1), (1, 8), (65, 2), (300_001, 8), (1 << 20, 4)] {
            let (object, bytes) = sample(len, needed, needed + 2);
            let fragments = encode(&object, &bytes, &[]);
            let joined = fragments.iter().flat_map(|fragment| fragment.bytes.clone());
            assert!(joined.take(len as usize).eq(bytes));
        }
    }

    #[test]
    fn the_parity_is_what_the_library_makes_of_whole_pieces_as_stored_objects_have_it() {
        for (needed, count) in [(2, 3), (2, 4), (3, 5), (5, 7), (8, 10), (8, 12), (10, 12)] {
            let (object, bytes) = sample(900_001, needed, count);
            let all = Vec::from_iter(encode(&object, &bytes, &[]).into_iter().map(|it| it.bytes));
            let (data, parity) = all.split_at(needed.into());
            assert_eq!(reed_solomon_simd::encode(data.len(), parity.len(), data).unwrap(), parity);
        }
    }

    #[test]
    fn the_sums_that_are_taken_with_the_parity_are_those_that_a_reader_checks() {
        let stripe = STRIPE_BYTES as u32;
        for piece in [64, BLOCK_BYTES, stripe - 64, stripe, stripe + 64, 3 * stripe + BLOCK_BYTES] {
            for (needed, count, members) in
                [(1, 3, 0), (4, 4, 0), (8, 10, 0), (3, 5, 21), (1, 2, 2)]
            {
                let (object, bytes) = sample(piece * u32::from(needed), needed, count);
                let object = Object { members, ..object };
                let listed = vec![Member { file: FileId(9), len: 1 }; members.into()];
                for (index, fragment) in (0..).zip(encode(&object, &bytes, &listed)) {
                    assert_eq!(verify(&object, index, &(0..object.blocks()), &fragment), Ok(()));
                }
            }
        }
    }

    #[test]
    fn any_two_lost_fragments_are_rebuilt_whole_or_in_part() {
        for (needed, count) in
            [(1, 3), (2, 4), (3, 5), (4, 6), (5, 7), (6, 8), (7, 9), (8, 10), (8, 12)]
        {
            let (object, bytes) = sample(300_001, needed, count);
            let fragments = encode(&object, &bytes, &[]);
            for (lost, also_lost) in (0..count).flat_map(|a| (0..count).map(move |b| (a, b))) {
                for blocks in [0..object.blocks(), 1..2, 2..object.blocks()] {
                    let cut = |index: u8| {
                        fragments[usize::from(index)].bytes.slice(object.block_bytes(&blocks))
                    };
                    let others = (0..count).filter(|index| ![lost, also_lost].contains(index));
                    let others = others.map(|index| (index, cut(index))).collect();
                    let rebuilt = rebuild(&object, lost, &blocks, &others);
                    assert_eq!(rebuilt.bytes, cut(lost));
                    assert_eq!(verify(&object, lost, &blocks, &rebuilt), Ok(()));
                }
            }
        }
    }

    #[test]
    fn every_fragment_is_restored_from_every_choice_of_enough_others() {
        for (needed, spare) in (2..=8).flat_map(|needed| (1..=3).map(move |it| (needed, it))) {
            let (object, bytes) = sample(5001, needed, needed + spare);
            let all = Vec::from_iter((0..).zip(encode(&object, &bytes, &[])));
            for choice in (0..1_u16 << all.len()).filter(|it| it.count_ones() == needed.into()) {
                let chosen = all.iter().filter(|(index, _)| choice >> index & 1 == 1);
                let known = chosen.map(|(index, it)| (*index, it.bytes.clone())).collect();
                for (index, fragment) in &all {
                    assert_eq!(restore(&object, *index, &known), fragment.bytes, "{choice:b}");
                }
            }
        }
    }

    #[test]
    fn every_fragment_of_a_pack_has_its_manifest_and_so_has_one_that_is_rebuilt() {
        let listed = Vec::from_iter((1..=21).map(|nth| Member { file: FileId(nth), len: 4095 }));
        for (needed, count) in [(1, 3), (3, 5), (6, 8)] {
            let (object, bytes) = sample(21 * 4095, needed, count);
            let pack = Object { members: 21, ..object }.stored();
            let (fragments, tail) = (encode(&pack, &bytes, &listed), manifest_blocks(&pack));
            for lost in 0..count {
                let others = |blocks| {
                    let all = (0..).zip(&fragments).filter(|(index, _)| *index != lost);
                    all.map(|(index, it)| (index, it.bytes.slice(pack.block_bytes(blocks))))
                        .collect()
                };
                let all = 0..pack.blocks();
                assert_eq!(rebuild(&pack, lost, &all, &others(&all)), fragments[usize::from(lost)]);
                assert_eq!(members(&pack, &rebuild(&pack, lost, &tail, &others(&tail))), listed);
            }
        }
    }

    #[test]
    fn flipped_short_and_misplaced_bytes_are_caught() {
        let (object, bytes) = sample(2 * BLOCK_BYTES, 1, 2);
        let whole = encode(&object, &bytes, &[]).remove(0);
        assert_eq!(verify(&object, 0, &(0..2), &whole), Ok(()));

        let mut flipped = whole.bytes.to_vec();
        flipped[20_000] ^= 1;
        let flipped = Fragment { bytes: flipped.into(), ..whole.clone() };
        assert_eq!(verify(&object, 0, &(0..2), &flipped), Err(Corrupt));

        let first = whole.bytes.slice(..BLOCK_BYTES as usize);
        let first = Fragment { bytes: first, sums: vec![whole.sums[0]] };
        assert_eq!(verify(&object, 0, &(0..1), &first), Ok(()));
        assert_eq!(verify(&object, 0, &(0..2), &first), Err(Corrupt));
        assert_eq!(verify(&object, 0, &(1..2), &first), Err(Corrupt));

        let other = Object { id: ObjectId { serial: 2, ..object.id }, ..object };
        assert_eq!(verify(&other, 0, &(0..2), &whole), Err(Corrupt));
    }
}
