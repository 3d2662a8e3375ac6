//! What the managers replicate, and the log records that change it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_proto::jobs::{Job, Total};
use shoal_proto::level::Level;
use shoal_proto::manager::{Application, Commits, Nonce};
use shoal_proto::map::Fences;
use shoal_proto::{SessionId, Timestamp, codec};
use shoal_state_machine::{Read, Store};

use crate::cluster::Cluster;
use crate::disks::Records;
use crate::jobs::{Changes, Rules};
use crate::past::Reach;
use crate::reasons::Reasons;
use crate::restore;
use crate::watch::Silence;

const RESTORED_KEY: &[u8] = b"b";
const CLUSTER_KEY: &[u8] = b"c";
const DISKS_KEY: &[u8] = b"d";
const COMMITS_KEY: &[u8] = b"e";
const JOB_PREFIX: u8 = b'j';
const LIMITS_KEY: &[u8] = b"k";
const LEDGER_KEY: &[u8] = b"l";
const SHOWN_KEY: &[u8] = b"p";
const SILENCES_KEY: &[u8] = b"q";
const REASONS_KEY: &[u8] = b"r";
const SESSION_PREFIX: u8 = b's';

/// One entry of the log. An enum, so that a later level can add to it.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    Record(Record),
    /// And all the reasons, which have changed.
    WithReasons(Record, Reasons),
    /// The sessions up to this that have not been opened are ended,
    /// and the fences get a version beyond this.
    Leap(SessionId, u64),
    Commits(Commits),
    /// Servers have seen the managers so far.
    Shown(Reach),
    /// The clock's new reading, and the object servers' disks.
    Tick(u64, Records),
    /// From level 4 on. The restored cluster goes on, at this time.
    Restore(Timestamp),
    /// From level 5 on. The same, and the sessions up to this are ended.
    RestoreBeyond(Timestamp, SessionId),
    /// From level 6 on. The same, with a new [generation](Cluster::generation).
    RestoreAs(Timestamp, SessionId, u32),
    /// From level 6 on.
    Jobs(Changes),
}

/// All that the leader has decided since its last entry.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub cluster: Option<Cluster>,
    /// New sessions, which take the next ids in this order.
    pub opened: Vec<Application>,
    pub ended: Vec<SessionId>,
    /// These fences are in force on every shard.
    pub logged: Option<Arc<Fences>>,
    pub silences: Option<BTreeMap<SessionId, Silence>>,
}

#[derive(Default)]
pub struct State {
    /// Absent until the first leader has formed the cluster.
    pub cluster: Option<Cluster>,
    /// From a backup, until the first leader goes on with it.
    pub restored: Option<Cluster>,
    pub ledger: Ledger,
    pub reasons: Reasons,
    /// A second behind the leader's.
    pub commits: Commits,
    /// Likewise.
    pub disks: Records,
    /// Object servers write it on their disks, so either side can tell if the other has gone back.
    pub clock: u64,
    /// So that a next leader stays stopped, though it has not heard the server that knows better.
    pub shown: Reach,
    pub sessions: BTreeMap<SessionId, OpenSession>,
    /// The same sessions, by their nonces.
    pub applicants: BTreeMap<Nonce, SessionId>,
    /// Of the sessions that have missed a heartbeat. Only a new leader reads them.
    pub silences: BTreeMap<SessionId, Silence>,
    /// Likewise.
    pub totals: BTreeMap<Job, Total>,
    pub limits: Rules,
}

#[derive(Serialize, Deserialize)]
pub struct OpenSession {
    id: SessionId,
    pub host: String,
    nonce: Nonce,
    pub level: Level,
}

/// Which sessions there have been.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    pub last_opened: SessionId,
    pub fences: Arc<Fences>,
}

impl State {
    pub fn load(store: &dyn Read) -> Self {
        let (clock, disks) = store.get(DISKS_KEY).map(|row| decode(&row)).unwrap_or_default();
        let mut state = Self {
            clock,
            disks,
            cluster: store.get(CLUSTER_KEY).map(|row| decode(&row)),
            restored: store.get(RESTORED_KEY).map(|row| decode(&row)),
            ledger: store.get(LEDGER_KEY).map(|row| decode(&row)).unwrap_or_default(),
            silences: store.get(SILENCES_KEY).map(|row| decode(&row)).unwrap_or_default(),
            reasons: store.get(REASONS_KEY).map(|row| decode(&row)).unwrap_or_default(),
            commits: store.get(COMMITS_KEY).map(|row| decode(&row)).unwrap_or_default(),
            shown: store.get(SHOWN_KEY).map(|row| decode(&row)).unwrap_or_default(),
            limits: store.get(LIMITS_KEY).map(|row| decode(&row)).unwrap_or_default(),
            ..Self::default()
        };
        store.scan(&[JOB_PREFIX], &[JOB_PREFIX + 1], &mut |key, row| {
            state.totals.insert(decode(&key[1..]), decode(row));
            ControlFlow::Continue(())
        });
        store.scan(&[SESSION_PREFIX], &[SESSION_PREFIX + 1], &mut |_, row| {
            state.admit(decode(row));
            ControlFlow::Continue(())
        });
        state
    }

    pub fn apply(&mut self, store: &mut dyn Store, entry: &[u8]) {
        match decode(entry) {
            Entry::Record(record) => self.apply_record(store, record),
            Entry::WithReasons(record, reasons) => {
                store.put(REASONS_KEY, &codec::encode(&reasons));
                self.reasons = reasons;
                self.apply_record(store, record);
            }
            Entry::Leap(session, version) => {
                let Ledger { last_opened, fences } = &mut self.ledger;
                let fences = Arc::make_mut(fences);
                fences.version = fences.version.max(version) + 1;
                if session > *last_opened {
                    fences.ended.insert(last_opened.0 + 1..session.0 + 1);
                    *last_opened = session;
                }
                store.put(LEDGER_KEY, &codec::encode(&self.ledger));
            }
            Entry::Shown(reach) => {
                store.put(SHOWN_KEY, &codec::encode(&reach));
                self.shown = reach;
            }
            Entry::Tick(clock, disks) => {
                store.put(DISKS_KEY, &codec::encode(&(clock, &disks)));
                (self.clock, self.disks) = (clock, disks);
            }
            Entry::Restore(at) => self.go_on(store, at, restore::fixed_leap(&self.ledger)),
            Entry::RestoreBeyond(at, session) => self.go_on(store, at, session),
            Entry::RestoreAs(at, session, generation) => {
                self.restored.iter_mut().for_each(|cluster| cluster.generation = generation);
                self.go_on(store, at, session);
            }
            Entry::Jobs(changes) => self.apply_jobs(store, changes),
            Entry::Commits(commits) => {
                store.put(COMMITS_KEY, &codec::encode(&commits));
                self.commits = commits;
            }
        }
    }

    fn apply_jobs(&mut self, store: &mut dyn Store, Changes { totals, rules }: Changes) {
        for (job, total) in totals {
            let key = [&[JOB_PREFIX][..], &codec::encode(&job)].concat();
            if let Some(total) = total {
                store.put(&key, &codec::encode(&total));
                self.totals.insert(job, total);
            } else {
                store.delete(&key);
                self.totals.remove(&job);
            }
        }
        if let Some(limits) = rules {
            store.put(LIMITS_KEY, &codec::encode(&limits));
            self.limits = limits;
        }
    }

    fn go_on(&mut self, store: &mut dyn Store, at: Timestamp, last_session: SessionId) {
        let Some(mut cluster) = self.restored.take() else { return };
        self.ledger.last_opened = last_session;
        restore::go_on(&mut cluster, &mut self.ledger, &mut self.clock, at);
        store.delete(RESTORED_KEY);
        store.put(DISKS_KEY, &codec::encode(&(self.clock, &self.disks)));
        self.apply_record(store, Record { cluster: Some(cluster), ..Record::default() });
    }

    /// The rows that a restore gives to each manager, as encoded pairs of a key and a value.
    pub fn backup_rows(&self, cluster: &Cluster) -> Vec<u8> {
        let rows = [
            (RESTORED_KEY, codec::encode(cluster)),
            (DISKS_KEY, codec::encode(&(self.clock, &self.disks))),
            (LEDGER_KEY, codec::encode(&self.ledger)),
            (REASONS_KEY, codec::encode(&self.reasons)),
        ];
        rows.iter().flat_map(codec::encode).collect()
    }

    fn apply_record(&mut self, store: &mut dyn Store, record: Record) {
        let Record { cluster, opened, ended, logged, silences } = record;
        if let Some(cluster) = cluster {
            store.put(CLUSTER_KEY, &codec::encode(&cluster));
            self.cluster = Some(cluster);
        }
        if let Some(silences) = silences {
            store.put(SILENCES_KEY, &codec::encode(&silences));
            self.silences = silences;
        }
        for Application { nonce, host, level } in opened {
            self.ledger.last_opened.0 += 1;
            let id = self.ledger.last_opened;
            let session = OpenSession { id, host, nonce, level };
            store.put(&session_key(id), &codec::encode(&session));
            self.admit(session);
        }
        let ledger = &mut self.ledger;
        if !ended.is_empty() || logged.is_some() {
            let fences = Arc::make_mut(&mut ledger.fences);
            fences.version += 1;
            for session in ended {
                fences.ended.insert(session.0..session.0 + 1);
                store.delete(&session_key(session));
                if let Some(open) = self.sessions.remove(&session) {
                    self.applicants.remove(&open.nonce);
                }
            }
            if let Some(logged) = logged {
                (fences.settled, fences.settled_version) = (logged.ended.clone(), logged.version);
            }
        }
        store.put(LEDGER_KEY, &codec::encode(ledger));
    }

    fn admit(&mut self, session: OpenSession) {
        self.applicants.insert(session.nonce, session.id);
        self.sessions.insert(session.id, session);
    }
}

fn session_key(session: SessionId) -> Vec<u8> {
    [&[SESSION_PREFIX][..], &session.0.to_be_bytes()].concat()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    codec::decode(bytes).expect("the log and the store hold only what a manager encoded")
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<Entry>("log: managers");
    shoal_encodings::check::<(Cluster, Ledger, Silence, OpenSession)>("disk: managers");
    shoal_encodings::check::<Reasons>("disk: reasons");
    shoal_encodings::check::<Commits>("disk: commits");
    shoal_encodings::check::<(u64, Records)>("disk: disks");
}
