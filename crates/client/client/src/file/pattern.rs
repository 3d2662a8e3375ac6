//! Guesses a handle's next writes, so that they can be locked ahead.
//!
//! A wrong guess costs another writer one recall, and nobody a commit.

use std::ops::Range;

use shoal_proto::lock::Ahead;

/// Ranks that share a file write straight on through a part each, or take turns record by record.
#[derive(Default)]
pub struct Pattern {
    last: Range<u64>,
    ahead: Ahead,
}

impl Pattern {
    /// Expects a pattern to last for as long again as it has so far.
    pub fn note(&mut self, bytes: Range<u64>) -> Ahead {
        let is_sequential = bytes.start == self.last.end && !self.last.is_empty();
        let stride = match is_sequential {
            true => bytes.end - bytes.start,
            false => bytes.start.saturating_sub(self.last.start),
        };
        let holds = is_sequential || (stride > 0 && stride == self.ahead.stride);
        let count = if holds { self.ahead.count.saturating_add(1) } else { 0 };
        *self = Self { last: bytes, ahead: Ahead { stride, count } };
        self.ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these writes are not among the records that an earlier one has locked ahead.
    fn requests(writes: impl Iterator<Item = Range<u64>>) -> usize {
        let (mut pattern, mut locked) = (Pattern::default(), rangemap::RangeSet::new());
        let asks = |bytes: &Range<u64>| {
            let ahead = pattern.note(bytes.clone());
            let is_locked = locked.gaps(bytes).next().is_none();
            locked.extend(ahead.records(bytes).filter(|_| !is_locked));
            !is_locked
        };
        writes.filter(asks).count()
    }

    #[test]
    fn a_thousand_records_in_a_row_or_at_a_stride_take_a_dozen_requests() {
        for stride in [47, 32 * 47] {
            assert!(requests((1..=1000).map(|nth| nth * stride..nth * stride + 47)) <= 12);
        }
    }

    #[test]
    fn nothing_is_locked_ahead_of_scattered_writes() {
        let mut pattern = Pattern::default();
        for start in [900, 100, 100, 100, 500, 2000, 0] {
            assert_eq!(pattern.note(start..start + 10).count, 0);
        }
    }
}
