//! Lends a file's bytes to other processes of this machine.
//!
//! Invariant: a loan's proof holds only while a read through the handle would give the mirror's bytes. It rests on the
//! inode's cache lock, which ends before any commit and before any other client writes. Our own next write withdraws it.

use std::ops::Range;
use std::sync::Arc;

use shoal_file_data::{Caching, Mirror, Ticket, Withdrawal};
use shoal_proto::Rights;
use shoal_proto::board::Proof;
use shoal_proto::meta::Intent;

use super::handle::File;
use crate::Client;

pub struct Loan {
    pub ticket: Ticket,
    /// The file's.
    pub size: u64,
    pub proof: Proof,
    pub withdraw: Withdrawal,
}

impl File {
    /// Mirrors the `wanted` bytes. `None` if the handle may not read them from the cache, or the file is changing.
    pub async fn lend(&self, wanted: Range<u64>) -> Option<Loan> {
        let may_read =
            self.flags.rights.contains(Rights::READ) && self.flags.caching == Caching::Cached;
        let binding = self.binding().await.ok().filter(|_| may_read)?;
        self.learn(&binding, Intent::Walk).await.ok()?;
        let (connection, data) = (binding.inode.connection(), &binding.inode.data);
        let (attr, proof, withdraw) =
            connection.with_cache(|cache, now| cache.prove_file(now, self.id()))?;
        data.lend_until_written(attr.version, withdraw.clone()).then_some(())?;
        let ticket = data.mirror(&binding.link(), attr.version, wanted).await?.ticket();
        (!binding.has_ended() && !self.is_lost()).then_some(Loan {
            ticket,
            size: attr.size,
            proof,
            withdraw,
        })
    }
}

impl Client {
    /// That of a recent [`Loan`].
    pub fn mirror(&self, ticket: Ticket) -> Option<Arc<Mirror>> {
        self.current().data.mirror(ticket)
    }
}
