//! A store in memory.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Read, Store, Visitor};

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

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        self.snapshot()
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        Box::new(self.clone())
    }
}
