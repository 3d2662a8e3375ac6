//! The sessions that open and end in one record.

use std::collections::BTreeMap;

use shoal_proto::manager::{Application, Nonce, Refusal};
use shoal_proto::{SessionId, Time};

use crate::state::{Record, State};
use crate::watch::Watch;

/// Writes into a record that follows directly on `state`.
pub struct Roll<'a> {
    now: Time,
    state: &'a State,
    pub watch: &'a mut Watch,
    record: &'a mut Record,
    /// Those who have been given a session in this record.
    applicants: BTreeMap<Nonce, SessionId>,
}

impl<'a> Roll<'a> {
    pub fn new(now: Time, state: &'a State, watch: &'a mut Watch, record: &'a mut Record) -> Self {
        Self { now, state, watch, record, applicants: BTreeMap::new() }
    }

    /// The answer to a repeat of which all is logged. It must wait for no other entry, since a slow
    /// log outlasts every call of a proxy.
    pub fn find(
        state: &State,
        watch: &Watch,
        opening: &[Application],
        closing: &[SessionId],
    ) -> Option<Vec<SessionId>> {
        closing.iter().all(|&session| state.ledger.fences.has_ended(session)).then_some(())?;
        let session = |it: &Application| state.applicants.get(&it.nonce).copied();
        opening.iter().map(|it| session(it).filter(|&session| watch.watches(session))).collect()
    }

    /// A repeat gets the same session, for as long as that is open.
    pub fn open(&mut self, application: Application) -> SessionId {
        let Self { state, record, .. } = self;
        let nonce = application.nonce;
        let session = *state.applicants.get(&nonce).unwrap_or_else(|| {
            self.applicants.entry(nonce).or_insert_with(|| {
                record.opened.push(application);
                SessionId(state.ledger.last_opened.0 + record.opened.len() as u64)
            })
        });
        self.watch.hear_session(self.now, session);
        session
    }

    pub fn end(&mut self, session: SessionId) -> Result<(), Refusal> {
        if !self.state.ledger.fences.has_ended(session) {
            self.state.sessions.get(&session).ok_or(Refusal::NoSuchSession)?;
            self.record.ended.push(session);
        }
        Ok(())
    }
}
