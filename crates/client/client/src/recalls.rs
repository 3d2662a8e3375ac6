//! Who answers each of a session's recalls.

use std::sync::Arc;

use shoal_proto::Time;
use shoal_proto::lock::{Recall, Releases, Renewed, UseMode};
use shoal_session::{Notice, Notices};

use crate::Client;
use crate::session_state::SessionState;

impl Client {
    /// Answers in the background, and keeps neither the session nor the client alive.
    pub(crate) fn listen(&self, state: &Arc<SessionState>, mut notices: Notices) {
        let (client, state) = (Arc::downgrade(&self.0), Arc::downgrade(state));
        self.0.runtime.spawn(async move {
            while let Some(notice) = notices.next().await
                && let Some(state) = state.upgrade()
            {
                heed(&state, || client.upgrade().map(Client), notice);
            }
        });
    }
}

fn heed(state: &SessionState, owner: impl Fn() -> Option<Client>, notice: Notice) {
    match notice {
        Notice::Recall(shard, Recall::Census(census)) => {
            if let Some(client) = owner() {
                state.runtime.spawn(client.answer_census(shard, census));
            }
        }
        Notice::Recall(shard, Recall::Challenge(challenge)) => {
            state.runtime.spawn(state.connection.clone().meet_challenge(shard, challenge));
        }
        Notice::Recall(shard, Recall::CacheLocks(mut locks)) => {
            state
                .with_cache(|cache, _| locks.iter().for_each(|it| cache.handle_recall(shard, *it)));
            let recalled = locks.len();
            locks.retain(|recall| !state.watchers.take(*recall));
            if locks.len() < recalled && !state.is_stalled() {
                state.session.release(shard, Releases::Pending);
            }
            if !locks.is_empty() {
                state.session.release(shard, Releases::CacheLocks(locks));
            }
        }
        Notice::Recall(shard, Recall::WriteLocks(locks)) => state.files.answer(shard, locks),
        Notice::Recall(_, Recall::Delegation { file, generation, is_wanted }) => {
            state.files.answer_delegation_recall(file, generation, is_wanted)
        }
        Notice::Recall(_, Recall::Pages(file)) => {
            let _unless_busy = state.announced.send(file);
            owner().inspect(|client| client.disown_if_unused((file, UseMode::Map)));
        }
        Notice::Recall(_, Recall::Program(file, stamp)) => {
            owner().inspect(|client| client.answer_program_recall(file, stamp));
        }
        Notice::Recall(shard, Recall::Mapping(file, stamp)) => {
            let can_store =
                state.files.is_written(file) || owner().is_some_and(|it| it.has_open_hold(file));
            state.session.release(shard, Releases::Mapping { file, stamp, can_store });
            owner().inspect(|client| client.disown_if_closed(file));
        }
        Notice::Renewed(renewed) => state.with_cache(|cache, _| {
            for Renewed { renewal, shard, grant } in renewed {
                cache.renew(shard, &grant, Time(renewal.sent));
            }
        }),
    }
}
