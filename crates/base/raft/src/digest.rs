//! Hashes of a table, which are equal on all sound replicas at one position of the log.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_state_machine::{Read, Store, Visitor, Waiter};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::END_OF_KEYS;

/// A sum of hashes, so the order of one entry's writes does not matter. It is proof against
/// accidents, not against a server that lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// A `value` of `None` is a deletion.
    fn add(&mut self, seed: u64, key: &[u8], value: Option<&[u8]>) {
        let of_key = xxh3_64_with_seed(key, seed);
        let of_row = value.map_or(of_key, |value| xxh3_64_with_seed(value, of_key));
        self.0 = self.0.wrapping_add(of_row);
    }
}

/// A store that adds what the entry at `index` writes to a digest.
pub struct DigestingStore<'a> {
    pub store: &'a mut dyn Store,
    pub index: u64,
    pub digest: &'a mut Digest,
}

impl Read for DigestingStore<'_> {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        self.store.get(key)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        self.store.scan(from, until, visit);
    }
}

impl Store for DigestingStore<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.digest.add(self.index, key, Some(value));
        self.store.put(key, value);
    }

    fn put_quoting(&mut self, key: &[u8], value: &[u8], at: usize, quote: &[u8]) {
        self.digest.add(self.index, key, Some(value));
        self.store.put_quoting(key, value, at, quote);
    }

    fn delete(&mut self, key: &[u8]) {
        self.digest.add(self.index, key, None);
        self.store.delete(key);
    }

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        self.store.whole_snapshot()
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        self.store.snapshot()
    }

    fn prefetch(&self, key: &[u8], waiter: Option<Waiter>) -> bool {
        self.store.prefetch(key, waiter)
    }
}

/// The rows from a key on, until they fill so many bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    pub from: Bytes,
    pub bytes: usize,
}

impl Slice {
    /// Adds its rows to `digest`. Returns where the next slice begins: after the last, at the first.
    pub fn add_to(&self, digest: &mut Digest, rows: &dyn Read) -> Bytes {
        let (mut bytes, mut next) = (0, Bytes::new());
        rows.scan(&self.from, END_OF_KEYS, &mut |key, value| {
            if bytes >= self.bytes {
                next = Bytes::copy_from_slice(key);
                return ControlFlow::Break(());
            }
            bytes += key.len() + value.len();
            digest.add(0, key, Some(value));
            ControlFlow::Continue(())
        });
        next
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<Slice>("log: consistency check");
}
