//! All that lasts as long as one session.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{FileId, ShardId};
use tokio::sync::broadcast;

use crate::connection::Connection;
use crate::file::{Losses, OpenFiles};
use crate::ids::Ids;
use crate::watchers::Watchers;

/// A mapper that is so many calls behind takes one of them for its own.
const CALLS: usize = 16;

/// An eviction ends locks, capabilities and unflushed writes together, by leaving this behind.
pub struct SessionState {
    pub connection: Arc<Connection>,
    pub files: Arc<OpenFiles>,
    /// The files whose mappers are called.
    pub announced: broadcast::Sender<FileId>,
    pub watchers: Watchers,
    pub ids: Ids,
    /// How many changes each shard has been sent whose callers have not seen them through.
    pub unsettled: Mutex<BTreeMap<ShardId, usize>>,
}

impl Deref for SessionState {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl SessionState {
    pub fn new(connection: Arc<Connection>, losses: Arc<Losses>) -> Arc<Self> {
        Arc::new(Self {
            files: OpenFiles::new(connection.clone(), losses),
            connection,
            announced: broadcast::Sender::new(CALLS),
            watchers: Watchers::default(),
            ids: Ids::default(),
            unsettled: Mutex::default(),
        })
    }
}
