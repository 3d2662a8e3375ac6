//! Several clients work on the same bytes of files that they keep open, with no lock between them.
//!
//! Every few seconds new threads start on a new file. So a dead writer, for whose eviction all others
//! on its file must wait, does not bring the run to a halt.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::future::join_all;
use shoal_client::Client;
use shoal_proto::map::Role;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::EVICTION_TIMEOUT;
use shoal_proto::{Caller, Errno, FileId, SessionId};
use shoal_session::Session;
use shoal_shared_file::{
    Answer, Call, Habit, LibraryDescriptor, NEVER, Nanos, Op, Silence, Tally, judge,
};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::faults::{Blow, Fault};
use crate::workload::Workload;
use crate::world::{Host, Millis, World};
use crate::{Failure, STALL_LIMIT, job};

const BETWEEN_FILES: Millis = 3000;
/// So many clients have no file open for writing.
const READERS: usize = 2;
/// How long after a fault a writer may still be finding its way back to the shard.
const RECONNECTION: Millis = 3000;
const MILLISECOND: Nanos = 1_000_000;

/// What the clients of the shared files have in common.
#[derive(Clone)]
pub struct SharedFiles {
    /// Those that only read come first.
    pub hosts: Rc<[Host]>,
    seed: u64,
    longest_pause: Millis,
    syncs_by_unlocking: bool,
    record: Rc<RefCell<Record>>,
    workload: Workload,
}

#[derive(Default)]
struct Record {
    /// By the number of the file.
    calls: BTreeMap<u64, Vec<Call>>,
    /// Each thread holds a clone until it ends, or is killed.
    threads: Rc<()>,
    descriptors: u64,
    last_time: Nanos,
    failure: Option<String>,
    failed_syncs: Vec<FailedSync>,
    /// Those in which each descriptor's calls have begun or ended.
    sessions: BTreeMap<u64, BTreeSet<SessionId>>,
    /// Those of them that both a file's shard and the root's have ended, by the file's number. The audit asks only if
    /// a sync has failed.
    evicted: BTreeMap<u64, BTreeMap<SessionId, Eviction>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Eviction {
    Everywhere,
    /// The file's shard was ahead of the managers, as it may be only after a full silence.
    FirstByTheShard,
}

/// It has given `EIO` on a client that has kept its session, which only another writer's eviction allows.
#[derive(Debug)]
struct FailedSync {
    file: u64,
    descriptor: u64,
    host: Host,
    at: Millis,
}

/// One thread's descriptor, whose calls are recorded.
struct Descriptor<'a> {
    files: &'a SharedFiles,
    host: Host,
    client: &'a Client,
    file: u64,
    number: u64,
    opened_in: Session,
    inner: LibraryDescriptor<'a>,
}

impl SharedFiles {
    /// Adds the clients' hosts to the world, and starts nothing.
    pub fn new(world: &mut World, workload: Workload, syncs_by_unlocking: bool) -> Self {
        let rng = &mut world.rng.fork();
        let hosts = (0..READERS + rng.usize(4..=5)).map(|it| world.add_host(format!("sharer{it}")));
        Self {
            hosts: hosts.collect(),
            seed: rng.u64(..1 << 48),
            longest_pause: [20, 100, 600][rng.usize(..3)],
            syncs_by_unlocking,
            record: Rc::default(),
            workload,
        }
    }

    /// One client's part.
    pub async fn run(self, host: Host, client: Client, mut rng: Rng) {
        let may_write = self.hosts[READERS..].contains(&host);
        loop {
            let file = self.workload.now() / BETWEEN_FILES;
            let takes_part = self.workload.is_busy() && (may_write || self.habit(file).has_readers);
            for _ in (0..rng.u8(1..=3)).filter(|_| takes_part) {
                let (this, client, rng) = (self.clone(), client.clone(), rng.fork());
                let at_work = self.record.borrow().threads.clone();
                spawn_local(async move {
                    this.work(host, &client, file, may_write, rng).await;
                    drop(at_work);
                });
            }
            let rest = BETWEEN_FILES - self.workload.now() % BETWEEN_FILES;
            sleep(Duration::from_millis(rest + rest / 10)).await;
        }
    }

    /// Silences a writer until it has been evicted, and lets it find that out amid the others' work.
    fn evict_a_writer(&self, cluster: &mut Cluster) -> Blow {
        self.workload.set_lull(false);
        let world = &mut cluster.world;
        let (lead_in, is_paused) =
            (BETWEEN_FILES + world.rng.u64(..BETWEEN_FILES), world.rng.bool());
        world.run_for(lead_in);
        let victim = self.hosts[world.rng.usize(READERS..self.hosts.len())];
        let during = world.now()..world.now() + EVICTION_TIMEOUT.as_millis() as Millis * 3 / 2;
        self.workload.long_outage.set(Some((during.start, during.end)));
        let silence = |world: &mut World, is_silent| match is_paused {
            true => world.set_paused(victim, is_silent),
            false => {
                world.hosts().for_each(|other| world.network.set_cut(victim, other, is_silent))
            }
        };
        silence(world, true);
        self.workload.set_lull(true);
        world.run_for(during.end - during.start);
        silence(world, false);
        self.workload.set_lull(false);
        world.run_for(BETWEEN_FILES);
        Blow {
            fault: if is_paused { Fault::Pause } else { Fault::OneWayIsolation },
            victim,
            during,
        }
    }

    /// Lets the threads end, has a new client read every file, and judges all that.
    pub fn conclude(&self, cluster: &mut Cluster, blows: &mut Vec<Blow>) -> Result<Tally, Failure> {
        if self.workload.long_outage.get().is_none() && cluster.world.rng.bool() {
            blows.push(self.evict_a_writer(cluster));
        }
        self.workload.stop();
        let is_idle = cluster.world.run_until(STALL_LIMIT, || self.threads() == 0);
        let has_audited = is_idle && self.audit(cluster);
        let silences = Vec::from_iter(blows.iter().flat_map(|blow| self.silences(cluster, blow)));

        let Record { calls, failure, failed_syncs, .. } = &*self.record.borrow();
        let mut total = Tally::default();
        for (file, calls) in calls {
            let tally =
                judge(calls, self.habit(*file).cell_bytes, &silences).map_err(|breach| {
                    let calls = Vec::from_iter(breach.calls.iter().map(|index| &calls[*index]));
                    Failure::SharedFile(format!("file {file}: {}: {calls:?}", breach.why))
                })?;
            total.reads_of_unsynced += tally.reads_of_unsynced;
            total.unconfirmed += tally.unconfirmed;
        }
        if let Some(sync) =
            failed_syncs.iter().find(|it| !self.is_excused(it, &calls[&it.file], blows))
        {
            return Err(Failure::SharedFile(format!("no writer was lost before {sync:?}")));
        }
        match failure {
            Some(why) => Err(Failure::SharedFile(why.clone())),
            None if has_audited => Ok(total),
            None => Err(Failure::Stalled("a call on a shared file".into())),
        }
    }

    /// Each failed sync of a descriptor takes an evicted session of its own, of another client that has made or
    /// written the file, and has then been killed or met the long outage.
    fn is_excused(&self, sync: &FailedSync, calls: &[Call], blows: &[Blow]) -> bool {
        let made_by = calls.iter().map(|it| it.end).min();
        let takes_lock = |it: &Call| match it.op {
            Op::Write { .. } | Op::Append { .. } | Op::Punch { .. } | Op::Truncate { .. } => true,
            Op::Open { writes } => writes && Some(it.start) <= made_by,
            Op::Close | Op::Sync | Op::Size | Op::Read { .. } => false,
        };
        let is_rival = |it: &&Call| takes_lock(it) && it.client != sync.host.0 as u32;
        let struck = calls.iter().filter(is_rival).filter_map(|write| {
            let written = (write.start / MILLISECOND) as Millis;
            let kills = |it: &&Blow| {
                matches!(it.fault, Fault::Kill | Fault::PowerLoss)
                    && it.victim.0 as u32 == write.client
                    && (written..sync.at).contains(&it.during.start)
            };
            let outage = self.workload.long_outage.get();
            let outage = outage.filter(|&(from, until)| written <= until && from < sync.at);
            let starts = blows.iter().filter(kills).map(|it| it.during.start);
            Some((write, starts.chain(outage.map(|it| it.0)).min()?))
        });
        let Record { failed_syncs, sessions, evicted, .. } = &*self.record.borrow();
        let Some(evicted) = evicted.get(&sync.file) else { return false };
        let sessions = struck.flat_map(|(write, since)| {
            let was_due = since + EVICTION_TIMEOUT.as_millis() as Millis <= sync.at + RECONNECTION;
            let is_right = move |it: &Eviction| *it == Eviction::Everywhere || was_due;
            let sessions = sessions[&write.descriptor].iter();
            sessions.filter(move |it| evicted.get(it).is_some_and(is_right))
        });
        let so_far =
            failed_syncs.iter().filter(|it| it.descriptor == sync.descriptor && it.at <= sync.at);
        so_far.count() <= BTreeSet::from_iter(sessions).len()
    }

    /// A write that a hiccup holds up until a cut comes does not arrive either, and nor is it read if
    /// its server is paused by then. If it was between a writer and a metadata server, that writer's
    /// silence began with it.
    fn silences(&self, cluster: &Cluster, blow: &Blow) -> Vec<Silence> {
        let Some(plain) = silence(cluster, blow) else { return Vec::new() };
        let metas = cluster.hosts_of(Some(Role::Meta));
        let held_up = |ends @ [writer, _]: [Host; 2]| {
            let is_server_paused = matches!(blow.fault, Fault::Pause) && blow.victim != writer;
            let hiccups = cluster.world.network.held_up_at(ends, blow.during.start).into_iter();
            let unheard = hiccups.filter(|it| {
                let met_pause = it.from == writer && blow.during.contains(&it.during.end);
                it.met_cut || (is_server_paused && met_pause)
            });
            let since = unheard.map(|it| it.during.start).min()?;
            let during = since as Nanos * MILLISECOND..plain.during.end;
            Some(Silence { client: Some(writer.0 as u32), during })
        };
        let hops = self.hosts.iter().flat_map(|writer| metas.iter().map(|meta| [*writer, *meta]));
        let hops = hops.filter(|ends| ends.contains(&blow.victim));
        // The shards miss a relay that stops altogether, and wait for its writers.
        let is_missed = metas.contains(&blow.victim)
            && matches!(blow.fault, Fault::Kill | Fault::PowerLoss | Fault::Pause);
        hops.filter_map(held_up).chain((!is_missed).then(|| plain.clone())).collect()
    }

    fn threads(&self) -> usize {
        Rc::strong_count(&self.record.borrow().threads) - 1
    }

    /// False if it has stalled.
    fn audit(&self, cluster: &mut Cluster) -> bool {
        let (host, is_done) = (cluster.world.add_host("sharer".into()), Rc::new(Cell::new(false)));
        let (this, done) = (self.clone(), is_done.clone());
        cluster.start_client(host, async move |client| {
            let files = Vec::from_iter(this.record.borrow().calls.keys().copied());
            for file in files {
                let (path, habit) = (path(file), this.habit(file));
                let mut descriptor = this.descriptor(host, &client, file, &path);
                for op in [Op::Open { writes: true }, Op::Size, habit.audit(), Op::Close] {
                    descriptor.call(op).await;
                }
            }
            let failed =
                BTreeSet::from_iter(this.record.borrow().failed_syncs.iter().map(|it| it.file));
            join_all(failed.into_iter().map(|file| this.find_evicted(&client, file))).await;
            client.close().await;
            done.set(true);
        });
        cluster.world.run_until(STALL_LIMIT, || is_done.get())
    }

    async fn find_evicted(&self, client: &Client, file: u64) {
        let Ok(attr) = client.paths(&Caller::root()).stat(path(file)).await else { return };
        let sessions =
            BTreeSet::from_iter(self.record.borrow().sessions.values().flatten().copied());
        let ends = async |session, at: FileId, within| {
            let query = Query::AwaitEnd(session);
            let ended = client.session().query(at.shard(), Caller::root(), Vec::new(), query);
            timeout(within, ended).await.is_ok_and(|it| it.result.is_ok())
        };
        let if_ended = async |session| {
            let soon = |at| ends(session, at, Duration::from_millis(RECONNECTION));
            match tokio::join!(soon(attr.file), soon(FileId::ROOT)) {
                (false, _) => None,
                (true, true) => Some((session, Eviction::Everywhere)),
                (true, false) => (ends(session, FileId::ROOT, EVICTION_TIMEOUT).await)
                    .then_some((session, Eviction::FirstByTheShard)),
            }
        };
        let evicted = join_all(sessions.into_iter().map(if_ended)).await;
        self.record.borrow_mut().evicted.insert(file, evicted.into_iter().flatten().collect());
    }

    fn habit(&self, file: u64) -> Habit {
        Habit::new(self.seed + file)
    }

    /// One thread's part.
    async fn work(&self, host: Host, client: &Client, file: u64, may_write: bool, mut rng: Rng) {
        let (path, habit) = (path(file), self.habit(file));
        let directory = path.rsplit_once('/').expect("it is in a directory").0;
        let made = client.paths(&Caller::root()).mkdir(directory, 0o755).await;
        let until = self.workload.now() + rng.u64(BETWEEN_FILES / 2..2 * BETWEEN_FILES);
        let goes_on = || self.workload.now() < until && matches!(made, Ok(_) | Err(Errno::Exists));
        let pause = async |rng: &mut Rng| {
            let longest = if rng.u8(..30) == 0 { BETWEEN_FILES } else { self.longest_pause };
            sleep(Duration::from_millis(rng.u64(..longest) * rng.u64(..2))).await;
        };
        while goes_on() {
            pause(&mut rng).await;
            let mut descriptor = self.descriptor(host, client, file, &path);
            let writes = may_write && (!habit.has_readers || rng.u8(..5) > 0);
            if descriptor.call(Op::Open { writes }).await.is_none() {
                continue;
            }
            let (mut size, calls) = (0, [3, 30, usize::MAX][rng.usize(..3)]);
            for _ in (0..calls).take_while(|_| goes_on()) {
                let op = habit.draw(&mut rng, writes, size);
                // A caller may give up on these, and lose nothing by it.
                let is_cancelled =
                    !matches!(op, Op::Sync | Op::Truncate { .. }) && rng.u8(..30) == 0;
                let limit =
                    Duration::from_millis(if is_cancelled { rng.u64(..20) } else { 1 << 30 });
                let answer = timeout(limit, descriptor.call(op)).await.ok().flatten();
                size = answer.and_then(|answer| answer.bytes).unwrap_or(size);
                pause(&mut rng).await;
            }
            descriptor.call(Op::Close).await;
        }
    }

    fn descriptor<'a>(
        &'a self,
        host: Host,
        client: &'a Client,
        file: u64,
        path: &'a str,
    ) -> Descriptor<'a> {
        let record = &mut *self.record.borrow_mut();
        record.descriptors += 1;
        let mut inner = LibraryDescriptor::new(client, path, self.habit(file).cell_bytes);
        inner.locker = self.syncs_by_unlocking.then_some(record.descriptors);
        let (number, opened_in) = (record.descriptors, client.session());
        Descriptor { files: self, host, client, file, number, opened_in, inner }
    }

    /// No two are the same, so the calls of one millisecond keep their order.
    fn now(&self) -> Nanos {
        let last = &mut self.record.borrow_mut().last_time;
        *last = (*last + 1).max(self.workload.now() as Nanos * MILLISECOND);
        *last
    }
}

impl Descriptor<'_> {
    fn note_session(&self) {
        let sessions = &mut self.files.record.borrow_mut().sessions;
        sessions.entry(self.number).or_default().insert(self.client.session().id());
    }

    async fn call(&mut self, op: Op) -> Option<Answer> {
        let Self { files, host, file, number: descriptor, .. } = *self;
        let (client, start, began) = (host.0 as u32, files.now(), files.workload.now());
        let index = {
            let mut record = files.record.borrow_mut();
            let calls = record.calls.entry(file).or_default();
            calls.push(Call { client, descriptor, op, start, end: NEVER, answer: None });
            calls.len() - 1
        };
        self.note_session();
        let result = self.inner.call(op).await;
        self.note_session();
        tracing::debug!(file, descriptor, began, ?op, ?result, "a call on a shared file");
        let (end, record) = (files.now(), &mut *files.record.borrow_mut());
        let call = &mut record.calls.get_mut(&file).expect("it has this call")[index];
        match result {
            Ok(answer) => (call.end, call.answer) = (end, Some(answer)),
            Err(Errno::NotFound) if op == (Op::Open { writes: false }) => {}
            Err(errno) if files.workload.excuses(errno, &self.opened_in, began) => {}
            Err(Errno::Io) if op == Op::Sync => record.failed_syncs.push(FailedSync {
                file,
                descriptor,
                host,
                at: files.workload.now(),
            }),
            Err(errno) => {
                record.failure.get_or_insert(format!("file {file}: {errno:?} at {end}: {call:?}"));
            }
        }
        call.answer.clone()
    }
}

/// Each has a directory of its own, which puts it on some shard. They are no part of the model of names.
fn path(file: u64) -> String {
    format!("/{}shared-{file}/file", job::PREFIX)
}

/// Whom a fault may have kept from answering a shard. Any metadata server may be a writer's relay.
fn silence(cluster: &Cluster, Blow { fault, victim, during }: &Blow) -> Option<Silence> {
    let client = match (fault, cluster.servers.get(victim).map(|server| server.role)) {
        (Fault::Partition | Fault::Island | Fault::PowerLossOfAllServers, _) => None,
        (Fault::SlowDisk | Fault::WallClockJump | Fault::FlippedBit, _) => return None,
        (Fault::AllManagersDown | Fault::Growth | Fault::Drain, _) => return None,
        (_, Some(Role::Meta)) => None,
        (_, Some(_)) => return None,
        (_, None) => Some(victim.0 as u32),
    };
    let (start, end) = (during.start as Nanos, (during.end + RECONNECTION) as Nanos);
    Some(Silence { client, during: start * MILLISECOND..end * MILLISECOND })
}
