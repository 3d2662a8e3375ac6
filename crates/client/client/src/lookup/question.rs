//! The questions that several callers may be waiting for.

use std::sync::Arc;

use shoal_proto::meta::Intent;
use shoal_proto::{Attr, FileId, Name, ShardId};

pub type StripeAttrs = Arc<[(ShardId, Attr)]>;

/// What callers may share a request for.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Question {
    Name(FileId, Name, Intent),
    Inode(ShardId, FileId, Intent),
}
