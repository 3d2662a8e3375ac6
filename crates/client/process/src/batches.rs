//! Tells which write of an `io_submit` has sent a request.
//!
//! Invariant: the true write is never ruled out, not even if a bad address has cut its request short. So what
//! all the others that are left agree on is true.

use std::ops::Range;

use shoal_vfs::RequestLimits;

/// One write of a batch.
pub struct BatchWrite {
    pub descriptor: u32,
    /// From the offset that it names, which an append does not go by.
    pub bytes: Range<u64>,
    pub buffers: u64,
    /// As for `pwritev2`.
    pub own_flags: u64,
}

/// A request that has come through a descriptor with `flags`.
pub struct Sent {
    pub bytes: Range<u64>,
    pub flags: i32,
}

/// A descriptor's `flags` under those that a call such as `pwritev2` has of its own.
pub fn apply(own_flags: u64, flags: i32) -> i32 {
    match own_flags as i32 {
        own if own & libc::RWF_APPEND != 0 => flags | libc::O_APPEND,
        own if own & libc::RWF_NOAPPEND != 0 => flags & !libc::O_APPEND,
        _ => flags,
    }
}

impl Sent {
    /// The length and flags of the write that begins here, if all that may have sent this agree. `may_be_ours` is
    /// costly, and tells whether a descriptor may be of the request's file.
    pub fn write_among(
        &self,
        batch: &[BatchWrite],
        mut may_be_ours: impl FnMut(u32) -> bool,
    ) -> Option<(u64, i32)> {
        let agreed = |writes: &[&BatchWrite]| {
            [true, false].into_iter().find_map(|ends_early| {
                let mut readings = writes.iter().map(|it| self.as_first_of(it, ends_early));
                readings.next()?.filter(|first| readings.all(|it| it == Some(*first)))
            })
        };
        let mut writes = Vec::from_iter(batch.iter().filter(|it| self.may_come_from(it)));
        agreed(&writes).or_else(|| {
            writes.retain(|it| may_be_ours(it.descriptor));
            agreed(&writes)
        })
    }

    /// Whether this may come from a write whose own flags have changed the descriptor's.
    pub fn may_have_other_flags(
        &self,
        batch: &[BatchWrite],
        mut may_be_ours: impl FnMut(u32) -> bool,
    ) -> bool {
        let mut others = batch.iter().filter(|it| apply(it.own_flags, self.flags) != self.flags);
        others.any(|it| self.may_come_from(it) && may_be_ours(it.descriptor))
    }

    fn may_come_from(&self, write: &BatchWrite) -> bool {
        if self.is_appended_by(write) {
            return len(&self.bytes) <= len(&write.bytes);
        }
        let before = self.bytes.start.checked_sub(write.bytes.start);
        self.bytes.end <= write.bytes.end && before.is_some_and(|it| it == 0 || write.may_cut(it))
    }

    /// The length and flags of `write`, or `None` if it has begun further up. If it `ends_early`, one that cannot go
    /// on after this is only as long as this.
    fn as_first_of(&self, write: &BatchWrite, ends_early: bool) -> Option<(u64, i32)> {
        let is_last = ends_early && !write.may_cut(len(&self.bytes));
        let bytes = if is_last { &self.bytes } else { &write.bytes };
        (self.is_appended_by(write) || write.bytes.start == self.bytes.start)
            .then(|| (len(bytes), apply(write.own_flags, self.flags)))
    }

    fn is_appended_by(&self, write: &BatchWrite) -> bool {
        apply(write.own_flags, self.flags) & libc::O_APPEND != 0
    }
}

impl BatchWrite {
    fn may_cut(&self, len: u64) -> bool {
        RequestLimits::of_this_machine().may_cut_buffers(self.buffers as usize, len as usize)
    }
}

fn len(bytes: &Range<u64>) -> u64 {
    bytes.end - bytes.start
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(descriptor: u32, bytes: Range<u64>, own_flags: i32) -> BatchWrite {
        BatchWrite { descriptor, bytes, buffers: 1, own_flags: own_flags as u64 }
    }

    #[test]
    fn a_batch_over_many_files_has_its_descriptors_looked_at_only_to_settle_a_doubt() {
        let sent = Sent { bytes: 0..100, flags: 0 };
        let mut batch = Vec::from_iter((0..127).map(|it| write(it, 0..100 + u64::from(it), 0)));
        assert_eq!(sent.write_among(&batch, |_| unreachable!()), Some((100, 0)));

        batch[1..].iter_mut().for_each(|it| it.bytes = 100..200);
        batch.push(write(127, 0..100, libc::RWF_APPEND));
        let mut asked = Vec::new();
        let found = sent.write_among(&batch, |it| {
            asked.push(it);
            it == 127
        });
        assert_eq!((found, asked), (Some((100, libc::O_APPEND)), vec![0, 127]));
    }

    #[test]
    fn a_request_that_a_bad_address_has_cut_short_is_not_taken_for_an_append() {
        let batch = [write(0, 0..8 << 20, 0), write(0, 0..100, libc::RWF_APPEND)];
        for start in [0, 1 << 20] {
            let sent = Sent { bytes: start..start + 100, flags: 0 };
            assert_eq!(sent.write_among(&batch, |_| true), None);
        }
    }
}
