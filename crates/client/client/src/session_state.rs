//! All that lasts as long as one session, and who answers each of its recalls.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use shoal_file_data::Data;
use shoal_proto::lock::{Recall, Releases, Renewed, UseMode};
use shoal_proto::{FileId, ShardId, Time};
use shoal_rpc::Endpoint;
use shoal_session::{Notice, Notices, OpenError, Session};
use tokio::runtime::Handle;
use tokio::sync::broadcast;

use crate::connection::Connection;
use crate::file::{Losses, OpenFiles};
use crate::watch::Watchers;
use crate::{Client, Options, Shared};

/// A mapper that is so many calls behind takes one of them for its own.
const CALLS: usize = 16;

/// An eviction ends locks, capabilities and unflushed writes together, by leaving this behind.
pub struct SessionState {
    connection: Arc<Connection>,
    pub files: Arc<OpenFiles>,
    /// The files whose mappers are called.
    pub announced: broadcast::Sender<FileId>,
    pub watchers: Watchers,
    /// Who answers a census, and the recall of a use.
    pub(crate) client: OnceLock<Weak<Shared>>,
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
    pub async fn begin(
        runtime: &Handle,
        endpoint: &Endpoint,
        options: Options,
        losses: Arc<Losses>,
    ) -> Result<Arc<Self>, OpenError> {
        let (session, notices) = Session::open(endpoint, options.session).await?;
        let data =
            Data::new(session.clone(), options.data, options.pool.unwrap_or(runtime.clone()));
        let connection = Connection::new(session, runtime.clone(), data);
        let session_state = Arc::new(Self {
            files: OpenFiles::new(connection.clone(), losses),
            connection,
            announced: broadcast::Sender::new(CALLS),
            watchers: Watchers::default(),
            client: OnceLock::new(),
            unsettled: Mutex::default(),
        });
        runtime.spawn(heed_notices(Arc::downgrade(&session_state), notices));
        Ok(session_state)
    }

    fn owner(&self) -> Option<Client> {
        self.client.get()?.upgrade().map(Client)
    }

    fn heed(&self, notice: Notice) {
        match notice {
            Notice::Recall(shard, Recall::Census(census)) => {
                if let Some(client) = self.owner() {
                    self.runtime.spawn(client.answer_census(shard, census));
                }
            }
            Notice::Recall(shard, Recall::Challenge(challenge)) => {
                self.runtime.spawn(self.connection.clone().meet_challenge(shard, challenge));
            }
            Notice::Recall(shard, Recall::CacheLocks(mut locks)) => {
                self.with_cache(|cache, _| {
                    locks.iter().for_each(|it| cache.handle_recall(shard, *it))
                });
                let recalled = locks.len();
                locks.retain(|recall| !self.watchers.take(*recall));
                if locks.len() < recalled && !self.is_stalled() {
                    self.session.release(shard, Releases::Pending);
                }
                if !locks.is_empty() {
                    self.session.release(shard, Releases::CacheLocks(locks));
                }
            }
            Notice::Recall(shard, Recall::WriteLocks(locks)) => self.files.answer(shard, locks),
            Notice::Recall(_, Recall::Pages(file)) => {
                let _unless_busy = self.announced.send(file);
                self.owner().inspect(|client| client.disown_if_unused((file, UseMode::Map)));
            }
            Notice::Recall(_, Recall::Program(file, stamp)) => {
                self.owner().inspect(|client| client.answer_program_recall(file, stamp));
            }
            Notice::Recall(shard, Recall::Mapping(file, stamp)) => {
                let can_store = self.files.is_written(file);
                self.session.release(shard, Releases::Mapping { file, stamp, can_store });
            }
            Notice::Renewed(renewed) => self.with_cache(|cache, _| {
                for Renewed { renewal, shard, grant } in renewed {
                    cache.renew(shard, &grant, Time(renewal.sent));
                }
            }),
        }
    }
}

async fn heed_notices(session_state: Weak<SessionState>, mut notices: Notices) {
    while let Some(notice) = notices.next().await
        && let Some(session_state) = session_state.upgrade()
    {
        session_state.heed(notice);
    }
}
