//! One shard's part of the tree.
//!
//! A change takes two moves. The leader [`plan`]s it: it looks at facts, applies POSIX's rules and
//! comes out with [`Step`]s. Then every replica applies the [`Record`] that holds those steps,
//! which checks that the facts still hold, and writes. So the rules are written once, and do not
//! care whether the facts came from one shard or five.

mod apply;
mod content;
mod delegations;
mod export;
mod fact;
mod feed;
mod fences;
mod file_locks;
mod forfeits;
mod ledger;
mod modified;
pub mod plan;
mod policies;
mod prefetch;
mod record;
mod replies;
mod retention;
mod segment;
mod step;
mod stray_names;
mod tables;
mod trash;
mod uses;
mod view;
mod writers;

pub use apply::Namespace;
pub use delegations::{Delegate, Delegations};
pub use export::{tree_prefixes, tree_row};
pub use fact::{Fact, Probe, Summary};
pub use feed::{Feed, Note};
pub use ledger::{Charge, Count, Ledger, Round, Shortfall};
pub use prefetch::Prefetch;
pub use record::{
    Applied, Atime, Batch, Change, Decision, Discards, Handover, Outcome, Prepared, Record,
    RequestId, Ticket, TxnId,
};
pub use retention::{BackupStep, Backups};
pub use step::{Author, Inode, Repair, Step, Update};
pub use trash::{Dated, Keep};
pub use uses::{FileUse, UseRequests, Uses};
pub use view::{Leftovers, View};
pub use writers::{Registration, WriterChange, Writers};
