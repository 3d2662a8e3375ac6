//! A machine's ordered keys and values.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;

/// The first byte of the keys whose values are bulk, such as file data.
pub const BULK: u8 = b's';

/// Is shown keys and their values, until it breaks off.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Reads cannot fail: a host whose disk does must stop, and come back as an empty replica.
pub trait Read {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>>;

    /// Visits the keys from `from` up to but not including `until`, in order.
    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>);
}

/// Writes are read back at once. After a crash the host holds all of an entry's writes or none,
/// and applies again the entries that it lost.
pub trait Store: Read {
    fn put(&mut self, key: &[u8], value: &[u8]);

    fn delete(&mut self, key: &[u8]);

    /// A view that later writes do not change. It is not for reading [`BULK`], which it would
    /// otherwise keep in memory for as long as it lives.
    fn snapshot(&mut self) -> Box<dyn Read + Send>;
}

/// A store for tests and simulations. Cloning is cheap until the next write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore(Arc<BTreeMap<Vec<u8>, Bytes>>);

impl Read for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        self.0.get(key).map(|value| Cow::Borrowed(&value[..]))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        if from < until {
            let mut rows = self.0.range::<[u8], _>((Bound::Included(from), Bound::Excluded(until)));
            let _ = rows.try_for_each(|(key, value)| visit(key, value));
        }
    }
}

impl Store for MemoryStore {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        Arc::make_mut(&mut self.0).insert(key.to_vec(), Bytes::copy_from_slice(value));
    }

    fn delete(&mut self, key: &[u8]) {
        Arc::make_mut(&mut self.0).remove(key);
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        Box::new(self.clone())
    }
}
