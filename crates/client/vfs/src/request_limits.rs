//! How the kernel cuts a read or a write into requests.
//!
//! A request holds as many of its caller's pages as make [`IO_BYTES`], however little of each page it uses.
//! The self-test refuses a kernel that grants fewer.

use rustix::param::page_size;

use crate::types::IO_BYTES;

#[derive(Clone, Copy)]
pub struct RequestLimits {
    page_bytes: usize,
}

impl RequestLimits {
    /// Linux cuts a longer call short.
    pub const MOST_CALL_BYTES: u64 = 0x7fff_f000;

    pub fn of_this_machine() -> Self {
        Self { page_bytes: page_size() }
    }

    /// Whether more can follow a request of `len` bytes, in a call with one buffer.
    pub fn may_cut_buffer(self, len: usize) -> bool {
        len > IO_BYTES as usize - self.page_bytes
    }

    /// The same in a call with any vector, whose pieces may be of one byte each.
    pub fn may_cut_vector(self, len: usize) -> bool {
        len >= self.most_pages()
    }

    /// The same in a call with so many `buffers`, each of which may use two pages in part.
    pub fn may_cut_buffers(self, buffers: usize, len: usize) -> bool {
        self.may_cut_vector(len)
            && buffers.saturating_mul(2).saturating_add(len / self.page_bytes) >= self.most_pages()
    }

    /// The same if no piece of the vector is shorter than a page. At worst such a piece touches three.
    pub fn may_cut_vector_of_pages(self, len: usize) -> bool {
        len >= self.most_pages() / 3 * self.page_bytes
    }

    pub fn most_pages(self) -> usize {
        IO_BYTES as usize / self.page_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes in the first request for an endless vector, whose pieces each begin `skew` bytes into a page.
    fn first_request(page_bytes: usize, skew: usize, piece_bytes: usize) -> usize {
        let end = skew + piece_bytes;
        let used = |page: usize| end.min(page + page_bytes) - skew.max(page);
        (0..end).step_by(page_bytes).map(used).cycle().take(IO_BYTES as usize / page_bytes).sum()
    }

    #[test]
    fn no_request_that_the_kernel_has_cut_is_taken_for_its_calls_last_at_any_page_size() {
        for page_bytes in [4 << 10, 16 << 10, 64 << 10] {
            let limits = RequestLimits { page_bytes };
            for skew in [0, 1, page_bytes / 2, page_bytes - 1] {
                let first = |piece_bytes| first_request(page_bytes, skew, piece_bytes);
                assert!(limits.may_cut_buffer(first(2 * IO_BYTES as usize)));
                assert!(limits.may_cut_vector(first(1)) && !limits.may_cut_vector(first(1) - 1));
                for piece in [1, 2, page_bytes + 2, 2 * IO_BYTES as usize] {
                    assert!(limits.may_cut_buffers(first(piece).div_ceil(piece), first(piece)));
                }
                let mut lengths = page_bytes..3 * page_bytes;
                assert!(lengths.all(|it| limits.may_cut_vector_of_pages(first(it))));
            }
            assert!(!limits.may_cut_buffer(IO_BYTES as usize - page_bytes));
        }
    }
}
