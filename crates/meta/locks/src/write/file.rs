//! One file's write locks, and the demands that wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;
use shoal_proto::SessionId;
use shoal_proto::lock::{Ahead, WHOLE_FILE};

use super::queue::Queue;

#[derive(Default)]
pub struct FileLocks {
    writers: BTreeMap<SessionId, Writer>,
    /// Invariant: the union of the writers' `granted`.
    owners: RangeMap<u64, SessionId>,
    /// Writers among whom the last leader shared the file out, we do not know how.
    unknown: BTreeSet<SessionId>,
    pub demands: Queue,
    /// How many changes of attributes are on their way through the log.
    pub barriers: u32,
}

#[derive(Default)]
struct Writer {
    /// By the serial of the grant.
    granted: RangeMap<u64, u64>,
    /// The serial of its latest grant, or zero if this leader has made it none.
    latest: u64,
    recalled: Option<Range<u64>>,
}

impl FileLocks {
    pub fn inherited(sessions: &[SessionId]) -> Self {
        let writers = sessions.iter().map(|session| (*session, Writer::default())).collect();
        let mut locks = Self { writers, ..Self::default() };
        match *sessions {
            [lone] => locks.lock(lone, WHOLE_FILE, 0),
            [] => {}
            _ => {
                shoal_proto::mark!("a leader inherited a file with several writers");
                locks.unknown.extend(sessions);
            }
        }
        locks
    }

    pub fn is_unused(&self) -> bool {
        self.writers.is_empty() && self.demands.count() == 0 && self.barriers == 0
    }

    pub fn ranges(&self) -> usize {
        self.owners.len()
    }

    pub fn is_scattered(&self, session: SessionId) -> bool {
        self.writers[&session].granted.len() > 1
    }

    pub fn is_holder(&self, session: SessionId) -> bool {
        self.unknown.contains(&session) || !self.writers[&session].granted.is_empty()
    }

    /// Whoever may have unflushed writes in `bytes`, some perhaps many times.
    pub fn holders(&self, bytes: &Range<u64>) -> impl Iterator<Item = SessionId> {
        let owners = self.owners.overlapping(bytes.clone()).map(|(_, owner)| owner);
        self.unknown.iter().chain(owners).copied()
    }

    pub fn add_writer(&mut self, session: SessionId) {
        self.remove_writer(session);
        self.writers.insert(session, Writer::default());
    }

    pub fn remove_writer(&mut self, session: SessionId) {
        self.unknown.remove(&session);
        for (bytes, _) in self.writers.remove(&session).into_iter().flat_map(|it| it.granted) {
            self.owners.remove(bytes);
        }
    }

    pub fn grant(
        &mut self,
        session: SessionId,
        bytes: Range<u64>,
        ahead: Ahead,
        serial: u64,
    ) -> (Range<u64>, Ahead) {
        let is_free = |bytes: &Range<u64>| self.holders(bytes).all(|holder| holder == session);
        assert!(is_free(&bytes), "{bytes:?} were not cleared");
        let bytes =
            if self.demands.count() == 1 && is_free(&WHOLE_FILE) { WHOLE_FILE } else { bytes };
        let ahead =
            Ahead { count: ahead.records(&bytes).take_while(is_free).count() as u8, ..ahead };
        for record in ahead.records(&bytes).chain([bytes.clone()]) {
            self.lock(session, record, serial);
        }
        (bytes, ahead)
    }

    fn lock(&mut self, session: SessionId, bytes: Range<u64>, serial: u64) {
        let writer = self.writer(session);
        writer.granted.insert(bytes.clone(), serial);
        writer.latest = serial;
        self.owners.insert(bytes, session);
    }

    /// Grants after `serial` stay: the session had not seen them when it let go.
    pub fn release(&mut self, session: SessionId, bytes: &Range<u64>, serial: u64) {
        if *bytes == WHOLE_FILE {
            self.unknown.remove(&session);
        }
        let writer = self.writers.get_mut(&session).expect("only a writer releases");
        writer.recalled = None;
        let ended = writer.granted.overlapping(bytes).filter(|(_, granted)| **granted <= serial);
        let ended = ended.map(|(held, _)| held.start.max(bytes.start)..held.end.min(bytes.end));
        for bytes in Vec::from_iter(ended) {
            writer.granted.remove(bytes.clone());
            self.owners.remove(bytes);
        }
    }

    /// Returns whether this is a new recall.
    pub fn recall(&mut self, holder: SessionId, bytes: &Range<u64>) -> bool {
        let bytes = if self.unknown.contains(&holder) { WHOLE_FILE } else { bytes.clone() };
        let recalled = &mut self.writer(holder).recalled;
        let is_new = recalled.is_none();
        recalled.get_or_insert(bytes);
        is_new
    }

    pub fn is_recalled(&self, holder: SessionId, bytes: &Range<u64>) -> bool {
        let recalled = self.writers[&holder].recalled.as_ref();
        recalled.is_some_and(|recalled| recalled.start <= bytes.start && bytes.end <= recalled.end)
    }

    /// What `holder` has been asked for, and the serial of the latest grant that this is to end.
    pub fn recalled(&self, holder: SessionId) -> (Range<u64>, u64) {
        let writer = &self.writers[&holder];
        (writer.recalled.clone().expect("only a holder that was asked owes"), writer.latest)
    }

    fn writer(&mut self, session: SessionId) -> &mut Writer {
        self.writers.get_mut(&session).expect("only a registered writer holds locks")
    }
}
