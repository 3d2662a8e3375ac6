//! The bytes of a cell follow from its stamp, which the first eight of them spell.

/// Names what has filled one cell.
pub type Stamp = u64;

/// What a cell of zeros is taken to name.
pub const HOLE: Stamp = 0;
/// What a cell is taken to name that no one write has filled.
pub const TORN: Stamp = 1;

/// The bytes of `len` cells with consecutive stamps.
pub fn fill(stamp: Stamp, len: u64, cell_bytes: u64) -> Vec<u8> {
    let mut bytes = vec![0; (len * cell_bytes) as usize];
    for (cell, number) in bytes.chunks_mut(cell_bytes as usize).zip(0..) {
        let stamp = stamp + number;
        let (head, rest) = cell.split_at_mut(size_of::<Stamp>());
        head.copy_from_slice(&stamp.to_le_bytes());
        fastrand::Rng::with_seed(stamp).fill(rest);
    }
    bytes
}

pub fn identify(bytes: &[u8], cell_bytes: u64) -> Vec<Stamp> {
    let name = |cell: &[u8]| match cell.first_chunk().copied().map(Stamp::from_le_bytes) {
        _ if cell.len() as u64 != cell_bytes => TORN,
        Some(HOLE) if cell.iter().all(|byte| *byte == 0) => HOLE,
        Some(stamp) if stamp != HOLE && fill(stamp, 1, cell_bytes) == cell => stamp,
        _ => TORN,
    };
    bytes.chunks(cell_bytes as usize).map(name).collect()
}
