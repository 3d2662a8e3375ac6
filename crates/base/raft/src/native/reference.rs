//! What the table stores in place of a large value: where a run of its bytes lies, and the few around that run.

use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use xxhash_rust::xxh3::xxh3_64;

/// One with a needless second digit, which postcard writes for no number. So no bulk row of a level before 6 begins so.
const MARKER: [u8; 2] = [0x81, 0x00];

/// Drawn at random, so that two tables can be [merged](super::restore).
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueFile(pub u64);

/// Bytes in a [value file](super::values).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Run {
    pub file: ValueFile,
    pub offset: u64,
    pub len: usize,
}

/// It is stored after [`MARKER`], and before the bytes of the value that are not in the run.
#[derive(Serialize, Deserialize)]
struct Header {
    run: Run,
    /// Where in the value the run belongs.
    at: usize,
    /// Of the whole value.
    checksum: u32,
}

pub struct Reference<'a> {
    pub run: Run,
    checksum: u32,
    before: &'a [u8],
    after: &'a [u8],
}

impl<'a> Reference<'a> {
    /// What to store for `value`, whose bytes from `at` on are those of `run`.
    pub fn encode(value: &[u8], at: usize, run: Run) -> Vec<u8> {
        let mut stored = codec::encode(&(MARKER, Header { run, at, checksum: checksum(value) }));
        stored.extend_from_slice(&value[..at]);
        stored.extend_from_slice(&value[at + run.len..]);
        stored
    }

    /// What to store for a value that would be taken for a reference: one whose run is empty.
    pub fn escape(value: &[u8]) -> Option<Vec<u8>> {
        value.starts_with(&MARKER).then(|| Self::encode(value, 0, Run::default()))
    }

    /// `None` for a value that is stored as it is.
    pub fn decode(stored: &'a [u8]) -> Option<Self> {
        let (Header { run, at, checksum }, rest) =
            codec::decode_prefix(stored.strip_prefix(&MARKER)?).ok()?;
        let (before, after) = rest.split_at_checked(at)?;
        Some(Self { run, checksum, before, after })
    }

    /// The value, unless the run that `read` fills in is not the one that was stored.
    pub fn assemble<E>(
        &self,
        read: impl FnOnce(&mut [u8]) -> Result<(), E>,
    ) -> Result<Option<Vec<u8>>, E> {
        let mut value = Vec::with_capacity(self.before.len() + self.run.len + self.after.len());
        value.extend_from_slice(self.before);
        if self.run.len > 0 {
            value.resize(self.before.len() + self.run.len, 0);
            read(&mut value[self.before.len()..])?;
        }
        value.extend_from_slice(self.after);
        Ok((checksum(&value) == self.checksum).then_some(value))
    }
}

fn checksum(value: &[u8]) -> u32 {
    xxh3_64(value) as u32
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<Header>("disk: reference");
}
