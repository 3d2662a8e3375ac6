//! Ids that a session is lent, so that it knows a new file's id before the file is made.
//!
//! A shard draws a block of its own serials, as it would for so many files. The session chooses each file's
//! shard, and keeps the lender as the id's minter. So no two files ever have the same id.

use serde::{Deserialize, Serialize};

use crate::{CapabilityKey, FileId, SessionId, ShardId};

/// A block of [`Self::SERIALS`] serials, or what is left of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdLoan {
    lender: ShardId,
    next: u64,
    left: u16,
    seal: u64,
}

/// The id that a create is to give its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LentId {
    pub file: FileId,
    seal: u64,
}

impl IdLoan {
    /// A block begins at a multiple of this.
    pub const SERIALS: u16 = 1024;

    /// The block that has `serial`.
    pub fn new(key: &CapabilityKey, session: SessionId, lender: ShardId, serial: u64) -> Self {
        let next = serial - serial % u64::from(Self::SERIALS);
        let claim = [session.0, lender.0.into(), next].map(u64::to_le_bytes);
        let hash = blake3::keyed_hash(&key.0, claim.as_flattened());
        let seal = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        Self { lender, next, left: Self::SERIALS, seal }
    }

    /// The last serial of the first block that lies wholly after `serial`.
    pub fn end_after(serial: u64) -> u64 {
        let block = u64::from(Self::SERIALS);
        (serial + 1).next_multiple_of(block) + block - 1
    }

    pub fn left(&self) -> u16 {
        self.left
    }

    /// The next id, for a file on `home`.
    pub fn take(&mut self, home: ShardId) -> Option<LentId> {
        self.left = self.left.checked_sub(1)?;
        self.next += 1;
        Some(LentId { file: FileId::minted(home, self.lender, self.next - 1), seal: self.seal })
    }
}

impl LentId {
    pub fn was_lent_to(&self, session: SessionId, key: &CapabilityKey) -> bool {
        IdLoan::new(key, session, self.file.minter(), self.file.serial()).seal == self.seal
    }
}

#[test]
fn an_id_is_good_only_within_its_block_and_session() {
    let (key, session) = (CapabilityKey([7; 32]), SessionId(3));
    let mut loan = IdLoan::new(&key, session, ShardId(2), IdLoan::end_after(1023));
    let ids = Vec::from_iter(std::iter::from_fn(|| loan.take(ShardId(5))));
    assert!(ids.iter().map(|it| it.file.serial()).eq(1024..2048));
    assert!(ids.iter().all(|it| it.was_lent_to(session, &key) && it.file.shard() == ShardId(5)));
    assert!(!ids[0].was_lent_to(SessionId(4), &key));
    for (lender, serial) in [(2, 1023), (2, 2048), (1, 1024)] {
        let file = FileId::minted(ShardId(5), ShardId(lender), serial);
        assert!(!LentId { file, ..ids[0] }.was_lent_to(session, &key));
    }
}
