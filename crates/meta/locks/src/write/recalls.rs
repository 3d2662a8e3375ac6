//! The recalls of write locks that are unanswered, and whose holders count as silent.
//!
//! Silence is counted in repeats, not in time. A leader that was itself paused sends one repeat when
//! it wakes, and so blames nobody for the pause.
//!
//! Each deadline that a holder lets pass is a *strike*. Strikes are logged, so that they add up over
//! any number of leaders, until the holder says anything at all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, RESEND_PERIOD, WRITER_DEADLINE};
use shoal_proto::{FileId, SessionId, Time};

/// A holder is silent once it has said nothing in so many periods.
const SILENT_AFTER: u32 = (WRITER_DEADLINE.as_millis() / RESEND_PERIOD.as_millis()) as u32;
/// With so many strikes it has been silent for long enough to be evicted.
const MOST_STRIKES: u32 = EVICTION_TIMEOUT.as_millis().div_ceil(WRITER_DEADLINE.as_millis()) as u32;
/// Nobody is probed while there are so many debtors, since each repeat goes to every relay.
const MOST_PROBED: usize = 256;

#[derive(Default)]
pub struct Recalls {
    strikes: BTreeMap<SessionId, u32>,
    /// The counts of strikes that have changed, in order.
    pub unlogged: Vec<(SessionId, u32)>,
    debtors: BTreeMap<SessionId, Debtor>,
    /// In order of time. An entry is out of date unless its debtor is due just then.
    schedule: VecDeque<(Time, SessionId)>,
}

struct Debtor {
    files: BTreeSet<FileId>,
    /// It is asked again until it speaks, even for no file.
    is_probed: bool,
    due: Time,
    /// How many whole periods it has been quiet for. `None` if it has spoken in this one.
    quiet: Option<u32>,
    /// After how many of those it is silent.
    patience: u32,
}

impl Debtor {
    fn is_silent(&self) -> bool {
        self.quiet >= Some(self.patience)
    }
}

impl Recalls {
    pub fn inheriting(strikes: Vec<(SessionId, u32)>) -> Self {
        Self { strikes: strikes.into_iter().collect(), ..Self::default() }
    }

    /// Silence counts from a recall of any lock, with or without a `file`. Or a call that has waited
    /// out a holder's lease would go on to wait a whole deadline.
    pub fn add(&mut self, now: Time, session: SessionId, file: Option<FileId>) {
        let debtor = self.debtors.entry(session).or_insert_with(|| {
            let due = now + RESEND_PERIOD;
            self.schedule.push_back((due, session));
            Debtor {
                files: BTreeSet::new(),
                is_probed: false,
                due,
                quiet: Some(0),
                patience: SILENT_AFTER,
            }
        });
        debtor.files.extend(file);
    }

    /// Returns whether it is to be asked now.
    pub fn probe(&mut self, now: Time, session: SessionId) -> bool {
        let debtor = self.debtors.get(&session);
        if debtor.is_none() && self.debtors.len() >= MOST_PROBED {
            return false;
        }
        let is_due = debtor.is_none_or(|it| it.files.is_empty() && !it.is_probed);
        self.add(now, session, None);
        self.debtors.entry(session).and_modify(|debtor| debtor.is_probed = true);
        is_due
    }

    /// Returns whether it was owed.
    pub fn remove(&mut self, session: SessionId, file: FileId) -> bool {
        let Some(debtor) = self.debtors.get_mut(&session) else { return false };
        let was_owed = debtor.files.remove(&file);
        if was_owed && debtor.files.is_empty() && !debtor.is_probed {
            self.debtors.remove(&session);
        }
        was_owed
    }

    pub fn hear(&mut self, session: SessionId) {
        if let Some(debtor) = self.debtors.get_mut(&session) {
            (debtor.quiet, debtor.patience) = (None, SILENT_AFTER);
            // Or its next deadline would begin only with the next period.
            if std::mem::take(&mut debtor.is_probed) && debtor.files.is_empty() {
                self.debtors.remove(&session);
            }
        }
        self.unlogged.extend(self.strikes.remove(&session).map(|_| (session, 0)));
    }

    /// It does not become silent in the next period. Its strikes still count, or a dead holder might never be evicted.
    pub fn excuse(&mut self, session: SessionId) {
        if let Some(debtor) = self.debtors.get_mut(&session).filter(|it| !it.is_silent()) {
            debtor.patience = debtor.patience.max(debtor.quiet.unwrap_or(0) + 2);
        }
    }

    pub fn forget(&mut self, has_ended: impl Fn(SessionId) -> bool) {
        let ended = self.strikes.extract_if(.., |session, _| has_ended(*session));
        self.unlogged.extend(ended.map(|(session, _)| (session, 0)));
        self.debtors.retain(|session, _| !has_ended(*session));
    }

    /// Those with all their strikes, of which this leader has seen at least the last.
    pub fn overdue(&self) -> impl Iterator<Item = SessionId> {
        let struck_out = self.strikes.iter().filter(|(_, strikes)| **strikes >= MOST_STRIKES);
        let is_quiet = |it: &Debtor| it.quiet >= Some(SILENT_AFTER);
        struck_out
            .map(|(session, _)| *session)
            .filter(move |it| self.debtors.get(it).is_some_and(is_quiet))
    }

    pub fn is_silent(&self, session: SessionId) -> bool {
        self.debtors.get(&session).is_some_and(Debtor::is_silent)
    }

    /// A session to ask again, and for which files.
    pub fn next_due(&mut self, now: Time) -> Option<(SessionId, Vec<FileId>)> {
        loop {
            let (due, session) = self.schedule.pop_front_if(|(due, _)| *due <= now)?;
            let Some(debtor) = self.debtors.get_mut(&session).filter(|it| it.due == due) else {
                continue;
            };
            let quiet = *debtor.quiet.insert(debtor.quiet.map_or(0, |quiet| quiet + 1));
            let is_asked = debtor.is_probed || !debtor.files.is_empty();
            // A cache lock is recalled only while its lease lasts, so nobody is silent by that alone.
            if !is_asked && !(1..SILENT_AFTER).contains(&quiet) {
                self.debtors.remove(&session);
                continue;
            }
            if quiet > 0 && quiet.is_multiple_of(SILENT_AFTER) {
                let strikes = self.strikes.entry(session).or_default();
                *strikes += 1;
                self.unlogged.push((session, *strikes));
            }
            debtor.due = now + RESEND_PERIOD;
            self.schedule.push_back((debtor.due, session));
            if is_asked {
                return Some((session, self.files(session).take(PAGE_ITEMS).collect()));
            }
        }
    }

    pub fn files(&self, session: SessionId) -> impl Iterator<Item = FileId> {
        self.debtors[&session].files.iter().copied()
    }

    pub fn all(&self) -> impl Iterator<Item = (FileId, SessionId)> {
        self.debtors
            .keys()
            .flat_map(|&session| self.files(session).map(move |file| (file, session)))
    }
}
