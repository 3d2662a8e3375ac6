//! Makes any fragment from others, in one pass over them.
//!
//! The code is linear over GF(2^16): each symbol of a fragment is a fixed weighted sum of the same
//! symbol of any `needed` others. The library's own decoder finds those weights once, from unit vectors.
//! It would otherwise spend a millisecond on each call, and transform twice as many fragments as exist.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables, utils};
use shoal_proto::data::Placement;

/// 32 symbols: their low bytes, then their high bytes.
type Chunk = [u8; 64];
/// So many chunks of the sum stay in the processor's first cache while all inputs are added.
const STRIPE_CHUNKS: usize = 128;

/// The count of all fragments, the indexes of the inputs as a mask, and the index of the output.
type Case = (u8, u16, u8);
/// The logarithm of each input's weight.
static WEIGHTS: Mutex<BTreeMap<Case, Arc<[GfElement]>>> = Mutex::new(BTreeMap::new());

/// Fragment `index`, from just as many `inputs` as the code needs. They are in order, of one length that is
/// a multiple of 64, and do not include it.
pub fn weighted_sum(code: Placement, index: u8, inputs: &[(u8, &Bytes)]) -> Bytes {
    let case = (code.fragments(), inputs.iter().map(|(index, _)| 1 << index).sum(), index);
    let weights = WEIGHTS.lock().entry(case).or_insert_with(|| learn(code, index, inputs)).clone();
    // By Horner's rule the sum itself is scaled before each addition, so that no input is copied.
    let next_weights = weights[1..].iter().chain(&[0]);
    let factors =
        Vec::from_iter(weights.iter().zip(next_weights).map(|(&it, &next)| divide(it, next)));
    let inputs = Vec::from_iter(inputs.iter().map(|(_, bytes)| bytes.as_chunks::<64>().0));
    let (engine, len) = (DefaultEngine::new(), inputs[0].len());
    let mut sum: Vec<Chunk> = Vec::with_capacity(len);
    for start in (0..len).step_by(STRIPE_CHUNKS) {
        let stripe = start..len.min(start + STRIPE_CHUNKS);
        sum.resize(stripe.end, [0; 64]);
        for (input, &factor) in inputs.iter().zip(&factors) {
            utils::xor(&mut sum[start..], &input[stripe.clone()]);
            engine.mul(&mut sum[start..], factor);
        }
    }
    sum.into_flattened().into()
}

/// Input `n` is probed with a one in symbol `n`, so that symbol `n` of the output shows its weight.
fn learn(code: Placement, index: u8, inputs: &[(u8, &Bytes)]) -> Arc<[GfElement]> {
    let (needed, count) = (usize::from(code.needed), usize::from(code.fragments()));
    let probe = |nth| Vec::from_iter((0..64).map(|at| u8::from(at == nth)));
    let mut pieces: BTreeMap<usize, Vec<u8>> =
        inputs.iter().enumerate().map(|(nth, &(index, _))| (index.into(), probe(nth))).collect();
    let data = pieces.range(..needed).map(|(&index, piece)| (index, piece));
    let parity = pieces.range(needed..).map(|(&index, piece)| (index - needed, piece));
    let restored = reed_solomon_simd::decode(needed, count - needed, data, parity);
    pieces.extend(restored.expect("enough pieces of one length decode"));
    let data = Vec::from_iter(pieces.into_values().take(needed).map(Bytes::from));
    let output = &[data.clone(), crate::parity(&data, count - needed, |_, _| ())].concat()
        [usize::from(index)];
    let log = &tables::get_exp_log().log;
    let weight = |nth: usize| {
        let symbol = u16::from_le_bytes([output[nth], output[32 + nth]]);
        assert_ne!(symbol, 0, "a Reed-Solomon fragment depends on every input");
        divide(log[usize::from(symbol)], log[1])
    };
    (0..needed).map(weight).collect()
}

/// Takes and gives logarithms.
fn divide(dividend: GfElement, divisor: GfElement) -> GfElement {
    (i32::from(dividend) - i32::from(divisor)).rem_euclid(GF_MODULUS.into()) as GfElement
}
