//! A machine's ordered keys and values.

use std::borrow::Cow;
use std::ops::ControlFlow;

/// The first byte of the keys whose values are bulk, such as file data.
pub const BULK: u8 = b's';
/// A scan is cheapest if its keys all begin with the same so many bytes: a tag and an id, say.
pub const PREFIX_BYTES: usize = 9;

/// Is shown keys and their values, until it breaks off.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Reads cannot fail: a host whose disk does must stop, and come back as an empty replica.
pub trait Read {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>>;

    /// Visits the keys from `from` up to but not including `until`, in order.
    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>);

    /// How much memory a snapshot keeps. What it shares with others, it counts its share of.
    fn kept_bytes(&self) -> usize {
        0
    }
}

/// Writes are read back at once. After a crash the host holds all of an entry's writes or none,
/// and applies again the entries that it lost.
pub trait Store: Read {
    fn put(&mut self, key: &[u8], value: &[u8]);

    /// As [`Store::put`], where `value` has the bytes of `quote` from `at` on. If `quote` is a slice of the entry that
    /// is being applied, a large [`BULK`] row may refer to them in the log. It is only a hint.
    fn put_quoting(&mut self, key: &[u8], value: &[u8], _at: usize, _quote: &[u8]) {
        self.put(key, value);
    }

    fn delete(&mut self, key: &[u8]);

    /// A view that later writes do not change. It is not for reading [`BULK`], which it would
    /// otherwise keep in memory for as long as it lives.
    fn snapshot(&mut self) -> Box<dyn Read + Send>;

    /// As [`Store::snapshot`], but of every row. It is for reading each once, so caches none.
    fn whole_snapshot(&mut self) -> Box<dyn Read + Send>;

    /// Whether `get` would find the answer in memory. If not, the row is read in the background.
    fn prefetch(&self, _key: &[u8], _waiter: Option<Waiter>) -> bool {
        true
    }

    /// The waiters whose reads have all ended. The machine gets a turn whenever there are any.
    fn take_served(&mut self) -> Vec<Waiter> {
        Vec::new()
    }
}

/// A machine's name for something that waits for rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Waiter(pub u64);

impl Waiter {
    /// It only asks whether a row is in memory. Nothing is read from the disk for it, and it is never served.
    pub const IMPATIENT: Self = Self(u64::MAX);
}

/// What a machine reads before its first entry.
pub struct Empty;

impl Read for Empty {
    fn get(&self, _key: &[u8]) -> Option<Cow<'_, [u8]>> {
        None
    }

    fn scan(&self, _from: &[u8], _until: &[u8], _visit: &mut Visitor<'_>) {}
}
