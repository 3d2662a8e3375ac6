//! Has the memory for a surge mapped before the surge comes.
//!
//! The first touch of a page can cost more than all else that is done with it, above all in a
//! virtual machine. A metadata server's allocator keeps what is freed, so touching it once is enough.

use std::hint::black_box;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::Instant;

use super::layer::CHUNK_BYTES;
use super::surge::Surge;

/// A larger surge is saved as it comes, and uses its memory again.
const MOST_BYTES: usize = 896 << 20;
/// Less is not worth it, and a server with few clients should stay small.
const STEP_BYTES: usize = 32 << 20;

pub struct Headroom(SyncSender<usize>);

impl Headroom {
    pub fn new(surge: Arc<Surge>) -> Self {
        let (wishes, wished) = mpsc::sync_channel(1);
        super::spawn("headroom".into(), move || {
            let mut touched = 0;
            for bytes in wished {
                if bytes > touched {
                    touch(bytes, &surge);
                    touched = bytes;
                }
            }
        });
        Self(wishes)
    }

    /// May be ignored while an earlier wish is being met, so it should be repeated.
    pub fn wish(&self, bytes: usize) {
        let _ = self.0.try_send((bytes - bytes % STEP_BYTES).min(MOST_BYTES));
    }
}

/// Gives up if the surge comes first: that needs the chunks held here, and touches the rest itself.
fn touch(bytes: usize, surge: &Surge) {
    let chunks = (0..bytes / CHUNK_BYTES).take_while(|_| !surge.is_on(Instant::now()));
    black_box(Vec::from_iter(chunks.map(|_| vec![1u8; CHUNK_BYTES])));
}
