//! What the leading manager decides.
//!
//! It has at most one record in flight. So it decides everything from applied state, knows each
//! answer before the record commits, and takes all that arrives meanwhile as one batch.

mod upkeep;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use shoal_proto::jobs;
use shoal_proto::level::{Level, Switch};
use shoal_proto::manager::{
    Answer, Application, Commits, Heartbeat, Orders, Refusal, Reply, Report, Request, Seen, Verb,
};
use shoal_proto::map::{ClusterMap, Fences, MapUpdate, Role, Updates};
use shoal_proto::pool::PoolName;
use shoal_proto::recovery::Recovery;
use shoal_proto::timeouts::{DOWN_AFTER, SESSION_LEASE_WITH_DRIFT};
use shoal_proto::{NodeId, ReplicaCount, SessionId, Term, Time, Timestamp, codec};
use shoal_raft::Witness;
use shoal_rpc::Identity;

use crate::capacity::capacity;
use crate::cluster::Cluster;
use crate::disks::stand_ins;
use crate::jobs::{Books, export};
use crate::machine::{Call, Config, Cx};
use crate::past::{FAR, Reach};
use crate::reasons::Reasons;
use crate::roll::Roll;
use crate::state::{Entry, Record, State};
use crate::survey::Survey;
use crate::watch::{Objection, Watch};
use crate::{health, past, restore, review, upgrade};

/// How often the leader looks for something to put right.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// How often it brings its metrics up to date, and the silences in the log.
const PUBLICATION_PERIOD: Duration = Duration::from_secs(1);
/// How long a status waits for a server that is taken to be up.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The most requests that may wait for the next record, and the most that may wait for a status.
const MAX_WAITING: usize = 1 << 15;
/// The most numbers of sessions that a new leader skips.
const LONGEST_LEAP: u64 = 1 << 32;

/// All that a leader knows beyond the log.
pub struct Lead<Ticket> {
    term: Term,
    watch: Watch,
    /// Until it has, it changes nothing: it could overtake what it has forgotten, and so hide that.
    has_called_roll: bool,
    /// Whether the next sessions' numbers are this leader's own. A disk may be old and nobody show
    /// it, so each skips a number of them that it draws. That ends the sessions which it skips.
    has_leapt: bool,
    commits: Commits,
    /// The last review, if it found that every session which it did not evict had been heard.
    all_heard_at: Option<Time>,
    next_review: Time,
    next_publication: Time,
    next_commits: Time,
    next_tick: Time,
    books: Books,
    next_bookkeeping: Time,
    /// The replies to send once the next entry about jobs has applied.
    awaiting_books: Vec<(Ticket, Reply)>,
    /// The last map that was planned from. Planning is costly, and gives the same for the same.
    planned_epoch: u64,
    updates: Option<Updates>,
    /// The fences that every shard is being given time to log. They are held still meanwhile, or
    /// a stream of ending sessions would keep any from settling.
    settling: Option<Arc<Fences>>,
    waiting: Vec<(Ticket, Wish)>,
    /// The replies to send once the record in flight has applied.
    in_flight: Option<Vec<(Ticket, Reply)>>,
    round: u64,
    /// Requests for a status, each with its round and its deadline.
    inquiries: Vec<(Ticket, u64, Time)>,
}

/// A request that has to be logged.
enum Wish {
    Enrol(NodeId, Vec<Application>, Vec<SessionId>),
    End(SessionId),
    Operate(String, Verb),
    /// With the pools that are given up.
    Vouch(String, Vec<PoolName>),
    SwitchOn(Level),
    OperateFor(String, Verb, String),
    SetReplicas(ReplicaCount),
    ResumeCollection,
    Repaired(u64),
}

impl Wish {
    fn vouches_for_managers(&self, cluster: &Cluster) -> bool {
        matches!(self, Self::Vouch(name, _) if cluster.is_manager(name))
    }
}

impl<Ticket> Lead<Ticket> {
    pub fn new(now: Time, term: Term, me: NodeId, state: &State) -> Self {
        // From zero, or Prometheus would not see the first eviction as an increase.
        metrics::counter!("shoal_evictions_total").increment(0);
        let silence =
            |&session| (session, state.silences.get(&session).copied().unwrap_or_default());
        Self {
            term,
            watch: Watch::new(now, me, state.sessions.keys().map(silence), &state.disks),
            has_called_roll: state.cluster.is_none(),
            has_leapt: state.cluster.is_none(),
            commits: state.commits.clone(),
            all_heard_at: None,
            next_review: now,
            next_publication: now + PUBLICATION_PERIOD,
            next_commits: now,
            next_tick: now,
            books: Books::new(state.totals.clone(), state.limits.clone()),
            next_bookkeeping: now,
            awaiting_books: Vec::new(),
            planned_epoch: 0,
            updates: None,
            settling: None,
            waiting: Vec::new(),
            in_flight: None,
            round: 0,
            inquiries: Vec::new(),
        }
    }

    /// Sends everyone who waits to look for the next leader.
    pub fn resign(self, cx: &mut Cx<'_, Ticket>) {
        health::publish_lead(false);
        export(Vec::new());
        let tickets = (self.waiting.into_iter().map(|(ticket, _)| ticket))
            .chain(self.in_flight.into_iter().flatten().map(|(ticket, _)| ticket))
            .chain(self.awaiting_books.into_iter().map(|(ticket, _)| ticket))
            .chain(self.inquiries.into_iter().map(|(ticket, ..)| ticket));
        cx.outputs.extend(tickets.map(|ticket| (ticket, Err(Refusal::NotLeader))));
    }

    /// Sends the replies that the record in flight has made true.
    pub fn applied(&mut self, cx: &mut Cx<'_, Ticket>) {
        cx.outputs.extend(self.in_flight.take().expect("a leader applies only its own record"));
    }

    /// Proposes the next record, if there is a call for one and none is in flight.
    pub fn decide(
        &mut self,
        cx: &mut Cx<'_, Ticket>,
        config: &Config,
        state: &State,
        cluster: &Cluster,
    ) {
        let is_review_due = cx.now >= self.next_review;
        if self.in_flight.is_some() {
            // A slow log is no absence: the leader hears all the same, and can tell what it knows.
            if self.watch.is_look_overdue(cx.now) {
                self.watch.look(cx.now, &cluster.map);
                self.answer_inquiries(cx, state, cluster);
            }
            return;
        }
        if self.waiting.is_empty() && !is_review_due {
            return;
        }
        self.has_called_roll =
            self.has_called_roll || self.watch.has_called_roll(cx.now, &cluster.map);
        let forgotten = self.watch.forgotten(state, cluster);
        if forgotten.is_some() || !self.has_called_roll {
            return self.hold_still(cx, state, cluster, forgotten);
        }
        if let Some(entry) = self.safeguard(cx.now, config, state) {
            return self.propose(cx, entry, Vec::new());
        }
        if self.is_due(cx.now, self.next_bookkeeping)
            && let Some(changes) = self.books.changes(cx.now, cx.wall)
        {
            self.next_bookkeeping = cx.now + PUBLICATION_PERIOD;
            let replies = mem::take(&mut self.awaiting_books);
            return self.propose(cx, Entry::Jobs(changes), replies);
        }
        let (mut next, mut record) = (cluster.clone(), Record::default());
        let mut reasons = state.reasons.clone();
        let replies = self.grant(cx.now, state, &mut next, &mut reasons, &mut record);
        reasons.prune(&next.map);
        if is_review_due {
            self.next_review = cx.now + REVIEW_PERIOD;
            self.review(cx.now, config, state, &mut next, &mut record);
        }
        record.ended.iter().for_each(|session| self.watch.forget_session(*session));
        if next != *cluster {
            next.map_mut().succeed(&cluster.map);
            review::narrate(cluster, &next);
            record.cluster = Some(next);
        }
        if is_review_due {
            self.answer_inquiries(cx, state, record.cluster.as_ref().unwrap_or(cluster));
        }
        if reasons != state.reasons {
            self.propose(cx, Entry::WithReasons(record, reasons), replies);
        } else if record != Record::default() {
            self.propose(cx, Entry::Record(record), replies);
        } else {
            cx.outputs.extend(replies);
        }
    }

    /// Changes nothing, unless an operator vouches for managers that have gone back.
    fn hold_still(
        &mut self,
        cx: &mut Cx<'_, Ticket>,
        state: &State,
        cluster: &Cluster,
        forgotten: Option<Reach>,
    ) {
        if cx.now >= self.next_review {
            self.next_review = cx.now + REVIEW_PERIOD;
            self.watch.look(cx.now, &cluster.map);
            self.answer_inquiries(cx, state, cluster);
        }
        if cx.now >= self.next_publication {
            self.next_publication = cx.now + PUBLICATION_PERIOD;
            let survey = self.watch.heartbeats(cx.now).collect();
            health::publish(&health::status(cluster, &self.watch, &survey, state));
            // Their callers may give up, and nothing must be done for them long afterwards.
            let unmet =
                self.waiting.extract_if(.., |(_, wish)| !wish.vouches_for_managers(cluster));
            cx.outputs.extend(unmet.map(|(ticket, _)| (ticket, Err(Refusal::NotReady))));
        }
        if let Some(seen) = forgotten.filter(|seen| !state.shown.covers(*seen)) {
            return self.propose(cx, Entry::Shown(seen), Vec::new());
        }
        let voucher = self.waiting.iter().position(|(_, wish)| wish.vouches_for_managers(cluster));
        // Each server may know of something else, and one vouch should do for all.
        let has_heard_all = self.watch.awake(cx.now) >= DOWN_AFTER;
        let Some((seen, voucher)) = forgotten.zip(voucher).filter(|_| has_heard_all) else {
            return;
        };
        let ours = Reach::of(cluster, state);
        // Those that were not born may have been since.
        let known_shards =
            if seen.epoch > ours.epoch { cluster.born() as u32 } else { ours.shards };
        let survey = self.watch.heartbeats(cx.now).collect();
        let is_given_up =
            |pool: &_| matches!(&self.waiting[voucher].1, Wish::Vouch(_, it) if it.contains(pool));
        let awaited = past::unheard_pools(cluster, &survey).find(|pool| !is_given_up(pool));
        let refusal = if seen.shards > known_shards {
            Refusal::ShardsForgotten
        } else if let Some(pool) = awaited {
            Refusal::PoolIsDown(pool)
        } else if let Some(next) = restore::leap_again(cluster, seen) {
            let record = Record { cluster: Some(next), ..Record::default() };
            return self.propose(cx, Entry::Record(record), Vec::new());
        } else if seen.clock > ours.clock {
            // The vouch is answered with what else it takes, or else as one that is not needed.
            return self.propose(cx, Entry::Tick(seen.clock, state.disks.clone()), Vec::new());
        } else if (seen.session, seen.fences) == (ours.session, ours.fences) {
            tracing::warn!(?seen, ?ours, "going on from an old map on an operator's word");
            let mut next = cluster.clone();
            next.doubt_closures();
            next.map_mut().supersede(seen.epoch);
            next.has_lost_maps = true;
            let (ticket, _) = self.waiting.remove(voucher);
            let record = Record { cluster: Some(next), ..Record::default() };
            return self.propose(cx, Entry::Record(record), vec![(ticket, Ok(Answer::Done))]);
        } else {
            tracing::warn!(?seen, ?ours, "ending forgotten sessions on an operator's word");
            return self.propose(cx, Entry::Leap(seen.session, seen.fences), Vec::new());
        };
        cx.outputs.push((self.waiting.remove(voucher).0, Err(refusal)));
    }

    /// An entry that must go before the next record, if there is one.
    fn safeguard(&mut self, now: Time, config: &Config, state: &State) -> Option<Entry> {
        let opens = |(_, wish): &(_, Wish)| matches!(wish, Wish::Enrol(_, it, _) if !it.is_empty());
        if !self.has_leapt && self.waiting.iter().any(opens) {
            self.has_leapt = true;
            let leap = fastrand::Rng::with_seed(config.seed ^ self.term.0).u64(..LONGEST_LEAP);
            return Some(Entry::Leap(SessionId(state.ledger.last_opened.0 + leap), 0));
        }
        // It stands still while no object server is heard, or it would overtake what they know.
        let disks = self.watch.disks.records();
        if (self.is_due(now, self.next_tick) && *disks != state.disks)
            || stand_ins(disks).ne(stand_ins(&state.disks))
        {
            self.next_tick = now + PUBLICATION_PERIOD;
            return Some(Entry::Tick(state.clock + 1, disks.clone()));
        }
        let is_due = self.is_due(now, self.next_commits) && self.commits != state.commits;
        is_due.then(|| {
            self.next_commits = now + PUBLICATION_PERIOD;
            Entry::Commits(self.commits.clone())
        })
    }

    /// Whether an entry that comes once a period may come again. A review must lie between the two,
    /// or on a slow disk such entries would leave no turn for a record.
    fn is_due(&self, now: Time, next: Time) -> bool {
        now >= next && self.next_review + PUBLICATION_PERIOD > next + REVIEW_PERIOD
    }

    /// Answers a request, or keeps it for later.
    pub fn take(
        &mut self,
        (now, wall): (Time, Timestamp),
        state: &State,
        cluster: &Cluster,
        Call { ticket, asker, request }: Call<Ticket>,
    ) -> Option<(Ticket, Reply)> {
        let longest_line =
            self.waiting.len().max(self.inquiries.len()).max(self.awaiting_books.len());
        let is_busy = longest_line >= MAX_WAITING;
        let has_gone_back = self.watch.forgotten(state, cluster).is_some();
        let mut wait = |ticket, wish| {
            self.waiting.push((ticket, wish));
            None
        };
        let reply = match (request, asker) {
            (Request::Heartbeat(heartbeat), Identity::Server(_)) => {
                self.hear(now, state, cluster, *heartbeat, 0).map(Answer::Orders)
            }
            (Request::AgedHeartbeat(heartbeat, age), Identity::Server(_)) => self
                .hear(now, state, cluster, *heartbeat, age)
                .map(|orders| Answer::AgedOrders(orders, state.clock)),
            (Request::WitnessedHeartbeat(heartbeat, commits), Identity::Server(_)) => {
                // A server that has just started holds its elections on this answer.
                let is_early = heartbeat.seen.round == Default::default()
                    && !self.watch.has_heard_objects(now, &cluster.map);
                self.hear(now, state, cluster, *heartbeat, 0).and_then(|orders| {
                    self.note_commits(cluster, commits);
                    let (commits, ages) = (self.commits.clone(), self.watch.disks.ages());
                    let answer = Answer::WitnessedOrders(orders, commits, ages);
                    if is_early { Err(Refusal::NotReady) } else { Ok(answer) }
                })
            }
            // They would take a session that they have forgotten for one that is over.
            (Request::KeepAlive | Request::Map { .. } | Request::Backup, _) if has_gone_back => {
                Err(Refusal::NotReady)
            }
            (Request::KeepAlive, Identity::Session(session)) => {
                self.keep_alive(now, state, session)
            }
            (Request::Map { .. }, _) if cluster.born() == 0 => Err(Refusal::NotReady),
            (Request::Map { known: 0 }, _) => Ok(Answer::Map(cluster.map.clone())),
            (Request::Map { known }, _) => {
                Ok(self.update(&cluster.map, known).map_or(Answer::Done, Answer::Update))
            }
            (Request::Space, _) => capacity(cluster, &self.watch).map(Answer::Space),
            (Request::Hosts(sessions), _) => {
                let host = |session| Some((session, state.sessions.get(&session)?.host.clone()));
                let sessions = BTreeSet::from_iter(sessions);
                Ok(Answer::Sessions(sessions.into_iter().filter_map(host).collect()))
            }
            (Request::Reasons, _) => Ok(Answer::Reasons(state.reasons.0.clone())),
            (Request::Generation, _) => Ok(Answer::Generation(cluster.generation)),
            (Request::Replicas, _) => Ok(Answer::Replicas(cluster.replicas)),
            (Request::Forgotten, _) => {
                Ok(Answer::Forgotten(Vec::from_iter(cluster.forgotten.clone())))
            }
            (Request::Recovery, asker) => {
                let metas = self.watch.heartbeats(now).filter(|it| it.profile.role == Role::Meta);
                let survey = Survey::from_iter(metas);
                let (backup, restore) = (cluster.last_backup(&survey), cluster.restore);
                // Only leaders tell of a backup, and an object server that hears of none rewrites without bound.
                let is_told = cluster.map.shard_ids().any(|it| survey.shard(it).leader().is_some());
                match asker {
                    Identity::Session(_) if !is_told => Err(Refusal::NotReady),
                    _ => Ok(Answer::Recovery(Recovery { backup, restore })),
                }
            }
            (Request::Backup, Identity::Server(_)) => {
                Ok(Answer::Backup(restore::backup(state, cluster).into()))
            }
            _ if is_busy => Err(Refusal::NotReady),
            (Request::Jobs(_), _) if !cluster.map.has_level(Level::SIX) => {
                Err(Refusal::NeedsLevel(Level::SIX))
            }
            (Request::Jobs(jobs::Request::Reports(_)), Identity::Guest | Identity::Session(_)) => {
                Err(Refusal::Denied)
            }
            (Request::Jobs(request), _) => {
                let is_change =
                    matches!(request, jobs::Request::SetLimit(_) | jobs::Request::ClearLimit(_));
                let (sessions, clients) =
                    (state.sessions.len() as u32, || health::clients(cluster, state));
                let reply =
                    self.books.answer((now, wall), sessions, clients, request).map(Answer::Jobs);
                if is_change && reply.is_ok() {
                    self.awaiting_books.push((ticket, reply));
                    return None;
                }
                reply
            }
            (Request::Status, _) => {
                self.round += 1;
                self.inquiries.push((ticket, self.round, now + STATUS_TIMEOUT));
                return None;
            }
            (Request::Enrol { opening, closing }, Identity::Server(proxy)) => {
                let may_tell =
                    self.has_called_roll && !has_gone_back && self.watch.is_member(proxy);
                let logged = Roll::find(state, &self.watch, &opening, &closing);
                let Some(sessions) = logged.filter(|_| may_tell) else {
                    return wait(ticket, Wish::Enrol(proxy, opening, closing));
                };
                sessions.iter().for_each(|&session| self.watch.hear_session(now, session));
                Ok(Answer::Enrolled(sessions))
            }
            (Request::EndSession(session), asker)
                if matches!(asker, Identity::Server(_)) || asker == Identity::Session(session) =>
            {
                return wait(ticket, Wish::End(session));
            }
            (Request::Operate { server, verb: Verb::Vouch }, Identity::Server(_)) => {
                return wait(ticket, Wish::Vouch(server, Vec::new()));
            }
            (Request::VouchWithout { server, pools }, Identity::Server(_)) => {
                return wait(ticket, Wish::Vouch(server, pools));
            }
            (Request::Operate { server, verb }, Identity::Server(_)) => {
                return wait(ticket, Wish::Operate(server, verb));
            }
            (Request::OperateFor { server, verb, reason }, Identity::Server(_)) => {
                return wait(ticket, Wish::OperateFor(server, verb, reason));
            }
            (Request::SwitchOn(level), Identity::Server(_)) => {
                return wait(ticket, Wish::SwitchOn(level));
            }
            (Request::SetReplicas(count), Identity::Server(_)) => {
                return wait(ticket, Wish::SetReplicas(count));
            }
            (Request::ResumeCollection, Identity::Server(_)) => {
                return wait(ticket, Wish::ResumeCollection);
            }
            (Request::Repaired(began), Identity::Server(_)) => {
                return wait(ticket, Wish::Repaired(began));
            }
            _ => Err(Refusal::Denied),
        };
        Some((ticket, reply))
    }

    fn update(&mut self, map: &Arc<ClusterMap>, known: u64) -> Option<Arc<MapUpdate>> {
        self.updates.take_if(|updates| updates.map().epoch != map.epoch);
        self.updates.get_or_insert_with(|| Updates::new(map.clone())).since(known)
    }

    fn keep_alive(&mut self, now: Time, state: &State, session: SessionId) -> Reply {
        state.sessions.get(&session).ok_or(Refusal::NoSuchSession)?;
        self.watch.hear_session_directly(now, session);
        let is_expiring = self.watch.silence(session).is_overdue_in(SESSION_LEASE_WITH_DRIFT);
        Ok(if is_expiring { Answer::Expiring } else { Answer::Done })
    }

    /// A shard that is not born may yet be founded again.
    fn note_commits(&mut self, cluster: &Cluster, commits: Commits) {
        for (shard, entry) in commits.into_iter().filter(|it| usize::from(it.0.0) < cluster.born())
        {
            let known = self.commits.entry(shard).or_default();
            *known = entry.max(*known);
        }
    }

    fn hear(
        &mut self,
        now: Time,
        state: &State,
        cluster: &Cluster,
        mut beat: Heartbeat,
        age: u64,
    ) -> Result<Box<Orders<MapUpdate>>, Refusal> {
        let vetted = cluster.vet(&beat);
        if vetted == Err(Refusal::Stranger) && cluster.map.nodes.contains_key(&beat.id) {
            self.watch.objections.insert(beat.id, Objection::OtherFormation);
        }
        vetted?;
        let (id, shown) = (beat.id, Reach::shown_by(&beat, age));
        if shown.epoch.max(shown.fences).max(shown.session.0).max(age) >= FAR {
            return Err(Refusal::Denied);
        }
        if restore::is_left_over(cluster, &beat, shown) {
            self.watch.left_over.insert(id, (now, beat.profile));
            return Err(Refusal::Barred);
        }
        // It has had no orders since it started, whatever map it has kept.
        if beat.seen.round == Default::default() {
            beat.seen.epoch = 0;
        } else if self.watch.address(id, &cluster.map).is_some_and(|it| it != beat.profile.address)
        {
            // Of two processes under one name, the later keeps it.
            return Err(Refusal::Impostor);
        }
        if !self.watch.admits_disk(now, &cluster.map, &beat, age) {
            return Err(Refusal::Barred);
        }
        if let Report::Meta(report) = &mut beat.report {
            for session in mem::take(&mut report.sessions) {
                // One that is over learns so from its relay, which has the fences.
                if state.sessions.contains_key(&session) {
                    self.watch.hear_session_through(now, id, session);
                }
            }
        }
        let (map, fences) = (&cluster.map, &state.ledger.fences);
        let (is_meta, is_behind) = (beat.profile.role == Role::Meta, beat.seen.epoch != map.epoch);
        let orders = Orders {
            seen: Seen {
                formation: Some(cluster.formation),
                epoch: map.epoch,
                fences: fences.version,
                round: (self.term, self.round),
            },
            map: self.update(map, beat.seen.epoch),
            fences: (is_meta && beat.seen.fences != fences.version).then(|| fences.clone()),
            duties: (is_meta && is_behind).then(|| cluster.duties()),
            is_every_session_heard: self.all_heard_at.is_some_and(|at| now - at < DOWN_AFTER),
        };
        self.watch.hear_server(now, beat);
        if !Reach::of(cluster, state).covers(shown) {
            self.watch.objections.insert(id, Objection::Later(shown));
        }
        match self.watch.forgotten(state, cluster) {
            Some(_) => Err(Refusal::NotReady),
            None => Ok(Box::new(orders)),
        }
    }

    pub fn form(&mut self, cx: &mut Cx<'_, Ticket>, config: &Config) {
        if self.in_flight.is_none() {
            let mut cluster = Cluster::form(config.seed, config.name_key, &config.founders);
            cluster.replicas = config.replicas;
            cluster.map_mut().level = Switch::at(config.first_level);
            cluster.add_shards(config.shards_per_server);
            cluster.map_mut().succeed(&ClusterMap::blank(0, config.name_key));
            let record = Record { cluster: Some(cluster), ..Record::default() };
            self.propose(cx, Entry::Record(record), Vec::new());
        }
    }

    pub fn restore(&mut self, cx: &mut Cx<'_, Ticket>, config: &Config, state: &State) {
        if self.in_flight.is_none() {
            self.has_leapt = false;
            self.propose(cx, restore::entry(state, cx.wall, config.seed), Vec::new());
        }
    }

    /// Puts the waiting wishes into the record, and returns the replies that will then be true.
    fn grant(
        &mut self,
        now: Time,
        state: &State,
        cluster: &mut Cluster,
        reasons: &mut Reasons,
        record: &mut Record,
    ) -> Vec<(Ticket, Reply)> {
        let mut roll = Roll::new(now, state, &mut self.watch, record);
        let mut grant = |wish| match wish {
            // Its clients may be of another formation, as it may.
            Wish::Enrol(proxy, ..) if !roll.watch.is_member(proxy) => Err(Refusal::NotReady),
            Wish::Enrol(_, opening, closing) => {
                closing.into_iter().for_each(|session| _ = roll.end(session));
                Ok(Answer::Enrolled(opening.into_iter().map(|it| roll.open(it)).collect()))
            }
            Wish::End(session) => roll.end(session).map(|()| Answer::Done),
            // Whatever stopped them is over.
            wish if wish.vouches_for_managers(cluster) => Ok(Answer::Done),
            Wish::Vouch(server, _) => {
                let lost = cluster.vouch(&server, roll.watch)?;
                if let Some(id) = cluster.find(&server) {
                    cluster.note_loss(id, &lost, &roll.watch.heartbeats(now).collect());
                }
                for (_, entry) in self.commits.iter_mut().filter(|it| lost.contains(it.0)) {
                    *entry = Witness::write_off(*entry);
                }
                Ok(Answer::Done)
            }
            Wish::Operate(server, verb) => cluster.operate(&server, verb).map(|()| Answer::Done),
            Wish::OperateFor(server, verb, reason) => {
                reasons.operate(cluster, &server, verb, &reason).map(|()| Answer::Done)
            }
            Wish::SetReplicas(count) => cluster.set_replicas(count).map(|()| Answer::Done),
            Wish::ResumeCollection => {
                cluster.resume_collection();
                Ok(Answer::Done)
            }
            Wish::Repaired(began) => {
                cluster.note_repair(began, &roll.watch.heartbeats(now).collect());
                Ok(Answer::Done)
            }
            Wish::SwitchOn(level) => {
                upgrade::begin(cluster, roll.watch, level).map(|()| Answer::Done)
            }
        };
        self.waiting.drain(..).map(|(ticket, wish)| (ticket, grant(wish))).collect()
    }

    fn answer_inquiries(&mut self, cx: &mut Cx<'_, Ticket>, state: &State, cluster: &Cluster) {
        let (now, map) = (cx.now, &cluster.map);
        let is_fresh = |heartbeat: &Heartbeat, round| heartbeat.seen.round >= (self.term, round);
        let is_due = |&mut (_, round, deadline): &mut (Ticket, u64, Time)| {
            let is_current = |beat| is_fresh(beat, round) && beat.seen.epoch == map.epoch;
            let mut expected = map.nodes.iter().filter(|(_, node)| node.up);
            now >= deadline
                || expected.all(|(&id, _)| self.watch.last_heartbeat(id).is_some_and(is_current))
        };
        for (ticket, round, _) in self.inquiries.extract_if(.., is_due) {
            let fresh = self.watch.heartbeats(now).filter(|beat| is_fresh(beat, round)).collect();
            let status = health::status(cluster, &self.watch, &fresh, state);
            cx.outputs.push((ticket, Ok(Answer::Status(Box::new(status)))));
        }
    }

    fn propose(&mut self, cx: &mut Cx<'_, Ticket>, entry: Entry, replies: Vec<(Ticket, Reply)>) {
        cx.proposals.push(codec::encode(&entry));
        self.in_flight = Some(replies);
    }
}
