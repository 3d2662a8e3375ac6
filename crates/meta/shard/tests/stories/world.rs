//! A few shards on one thread, with a log that commits at once and a network that the test owns.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use shoal_namespace::Batch;
use shoal_namespace::View;
use shoal_proto::lock::{
    CensusId, FencingToken, Grant, Recall, Release, Releases, WHOLE_FILE, WriteLock,
};
use shoal_proto::meta::*;
use shoal_proto::*;
use shoal_shard::{Config, Input, Output, Shard, Thresholds};
use shoal_state_machine::{Context, Machine, MemoryStore, Read, Store, Visitor};

pub const ROOT: FileId = FileId::ROOT;
pub const NAME_KEY: NameKey = NameKey(11);
pub const CAPABILITY_KEY: CapabilityKey = CapabilityKey([1; 32]);
/// No message between servers can be longer.
pub const FRAME_BYTES: usize = 20 << 20;
const TICK: Duration = Duration::from_millis(5);

struct Server {
    shard: Shard,
    store: MemoryStore,
    term: Term,
    log: Vec<Vec<u8>>,
}

/// What a shard has read, written and logged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub rows: usize,
    pub writes: usize,
    pub bytes: usize,
    pub scans: usize,
    pub logged_bytes: usize,
}

/// A store that counts what is asked of it.
struct Metered<'a>(&'a mut MemoryStore, &'a Cell<Cost>);

impl Metered<'_> {
    fn count(&self, bytes: usize) {
        self.1.update(|cost| Cost { rows: cost.rows + 1, bytes: cost.bytes + bytes, ..cost });
    }
}

impl Read for Metered<'_> {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        let value = self.0.get(key);
        self.count(value.as_ref().map_or(0, |value| value.len()));
        value
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        self.1.update(|cost| Cost { scans: cost.scans + 1, ..cost });
        self.0.scan(from, until, &mut |key, value| {
            self.count(value.len());
            visit(key, value)
        });
    }
}

impl Store for Metered<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.count(value.len());
        self.1.update(|cost| Cost { writes: cost.writes + 1, ..cost });
        self.0.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.count(0);
        self.0.delete(key);
    }

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        self.0.whole_snapshot()
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        self.0.snapshot()
    }
}

/// A request that was sent, and can be sent again.
#[derive(Clone)]
pub struct Call {
    pub shard: ShardId,
    session: SessionId,
    request: Request,
}

pub struct World {
    pub now: Time,
    /// How far the wall clock is ahead of `now`.
    pub wall_lead: Duration,
    /// The chance that a message between shards is lost, and that it is delivered twice.
    pub unreliability: f64,
    /// A shard that gets no messages from the others.
    pub deaf: Option<ShardId>,
    /// Whether the logs commit nothing for now.
    pub is_slow: bool,
    pub is_short_of_space: bool,
    pub has_lagging_member: bool,
    pub is_in_surge: bool,
    pub random: fastrand::Rng,
    pub session: SessionId,
    pub caller: Caller,
    pub recalls: Vec<(ShardId, SessionId, Vec<Release>)>,
    pub write_recalls: Vec<(SessionId, WriteLock)>,
    pub page_recalls: Vec<SessionId>,
    pub program_recalls: Vec<(SessionId, lock::Stamp)>,
    pub peer_messages: usize,
    pub damage_reports: usize,
    /// What sessions report in a census.
    pub open: Vec<(SessionId, FileId)>,
    /// A session that answers no census.
    pub silent: Option<SessionId>,
    censuses: Vec<(ShardId, SessionId, CensusId)>,
    challenges: Vec<(ShardId, SessionId, lock::Challenge)>,
    /// That of each turn of a shard, while they are measured.
    costs: Option<Vec<Cost>>,
    /// What the leaders have proposed, while that is noted.
    proposed: Option<Vec<Vec<u8>>>,
    servers: Vec<Server>,
    in_flight: VecDeque<(ShardId, Input)>,
    replies: HashMap<RequestSeq, Reply>,
    last_seq: u64,
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn create(dir: FileId, text: &str, kind: Kind) -> Change {
    let open = Some(Rights::READ | Rights::WRITE);
    Change::Create { dir, name: name(text), node: NewNode::new(kind, 0o755), open }
}

/// A commit by the session that created the file.
pub fn creators(capability: Capability, commit: Commit) -> Change {
    Change::Commit { capability, commit, token: FencingToken::CREATOR, is_last: false }
}

pub fn rename(dir: FileId, from: &str, to_dir: FileId, to: &str) -> Change {
    let (to_stripes, mode) = (Stripes::ONE, RenameMode::Replace);
    Change::Rename { dir, name: name(from), to_dir, to_name: name(to), to_stripes, mode }
}

fn config(id: ShardId, shards: u16, seed: u64) -> Config {
    Config {
        id,
        name_key: NAME_KEY,
        shards,
        level: level::Levels::OURS.newest,
        epoch: 1,
        trusts_links: true,
        full_disks: Default::default(),
        unavailable: Vec::new(),
        fenced_until: Time(Duration::MAX),
        capability_key: CAPABILITY_KEY,
        squash_root: false,
        thresholds: Thresholds::SHIPPED,
        seed,
    }
}

impl Server {
    fn new(config: Config) -> Self {
        let shard = Shard::new(config);
        Self { shard, store: MemoryStore::default(), term: Term(0), log: Vec::new() }
    }
}

impl World {
    pub fn new(shards: u16, seed: u64) -> Self {
        Self::at_level(level::Levels::OURS.newest, shards, seed)
    }

    /// A shard rises to the newest level when it is next told of the others.
    pub fn at_level(level: level::Level, shards: u16, seed: u64) -> Self {
        let server = |id| Server::new(Config { level, ..config(ShardId(id), shards, seed) });
        let mut world = Self {
            now: Time::default(),
            wall_lead: Duration::ZERO,
            unreliability: 0.0,
            deaf: None,
            is_slow: false,
            is_short_of_space: false,
            has_lagging_member: false,
            is_in_surge: false,
            random: fastrand::Rng::with_seed(seed),
            session: SessionId(1),
            caller: Caller::root(),
            recalls: Vec::new(),
            write_recalls: Vec::new(),
            page_recalls: Vec::new(),
            program_recalls: Vec::new(),
            peer_messages: 0,
            damage_reports: 0,
            open: Vec::new(),
            silent: None,
            censuses: Vec::new(),
            challenges: Vec::new(),
            costs: None,
            proposed: None,
            servers: (0..shards).map(server).collect(),
            in_flight: VecDeque::new(),
            replies: HashMap::default(),
            last_seq: 0,
        };
        (0..shards).for_each(|id| world.fail_over(ShardId(id)));
        world.tick();
        world
    }

    pub fn tell_of_shards(&mut self, id: ShardId, shards: u16) {
        self.input(id, Input::Map { epoch: 1, shards, level: level::Levels::OURS.newest });
    }

    /// The others do not hear of it.
    pub fn add_shard(&mut self) -> ShardId {
        let id = ShardId(self.servers.len() as u16);
        self.servers.push(Server::new(config(id, id.0 + 1, 0)));
        self.fail_over(id);
        id
    }

    /// The shard gets a new leader. Some of what the old one proposed commits, and the rest not.
    pub fn fail_over(&mut self, id: ShardId) {
        let server = &mut self.servers[usize::from(id.0)];
        server.term.0 += 1;
        server.log.truncate(self.random.usize(0..=server.log.len()));
        let (term, committed) = (server.term, std::mem::take(&mut server.log));
        self.turn(id, |shard, cx| {
            shard.follow(cx);
            // It may be a new process.
            shard.load(cx.store);
            committed.iter().for_each(|entry| shard.apply(cx, entry));
            shard.load(cx.store);
            shard.lead(cx, term, cx.now);
        });
    }

    /// The last leader's leases have ended with its own.
    pub fn fail_over_after_short_leases(&mut self, id: ShardId) {
        let server = &mut self.servers[usize::from(id.0)];
        server.term.0 += 1;
        let term = server.term;
        self.turn(id, |shard, cx| {
            shard.follow(cx);
            cx.leases.inherited_until = cx.now;
            shard.lead(cx, term, cx.now);
        });
    }

    pub fn copy_disk(&self, id: ShardId) -> MemoryStore {
        self.servers[usize::from(id.0)].store.clone()
    }

    /// The shard goes on from an old disk, and is open, as after a vouch at level 5.
    pub fn go_back(&mut self, id: ShardId, disk: MemoryStore) {
        self.go_back_closed(id, disk);
        self.tick();
        self.input(id, Input::AwaitsRepair { is_so: false, asked: self.now });
        while !self.has_applied_all(id) {
            self.tick();
        }
    }

    pub fn go_back_closed(&mut self, id: ShardId, disk: MemoryStore) {
        let server = &mut self.servers[usize::from(id.0)];
        (server.store, server.log) = (disk, Vec::new());
        server.term.0 += shoal_state_machine::VOUCH_LEAP;
        self.fail_over(id);
    }

    /// Has the only shard start from the disk that an older release would have left after `act`.
    /// `backdate` takes out of each entry what that release did not log.
    pub fn as_older_release<T>(
        &mut self,
        backdate: fn(&mut Batch),
        act: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let (id, disk) = (ShardId(0), self.copy_disk(ShardId(0)));
        self.proposed = Some(self.servers[0].log.clone());
        let outcome = act(self);
        let entries = self.proposed.take().unwrap();
        self.depose(id);
        (self.servers[0].store, self.servers[0].log) = (disk, Vec::new());
        self.turn(id, |shard, cx| {
            shard.load(cx.store);
            for entry in entries {
                let mut batch = codec::decode(&entry).unwrap();
                backdate(&mut batch);
                shard.apply(cx, &codec::encode(&batch));
            }
        });
        self.fail_over(id);
        outcome
    }

    pub fn has_applied_all(&self, id: ShardId) -> bool {
        self.servers[usize::from(id.0)].log.is_empty()
    }

    /// The leader gives way on purpose, and the next is elected so many terms later.
    pub fn hand_over(&mut self, id: ShardId, terms: u64) {
        let server = &mut self.servers[usize::from(id.0)];
        server.term.0 += terms;
        let term = server.term;
        self.turn(id, |shard, cx| {
            shard.hand_over(cx);
            shard.follow(cx);
            std::mem::take(cx.proposals).iter().for_each(|entry| shard.apply(cx, entry));
            shard.lead(cx, term, cx.now);
        });
    }

    /// The shard has no leader until the next [`Self::fail_over`].
    pub fn depose(&mut self, id: ShardId) {
        self.turn(id, |shard, cx| shard.follow(cx));
    }

    /// The shard gets a leader that has heard of only so many shards.
    pub fn fail_over_knowing(&mut self, id: ShardId, shards: u16) {
        self.servers[usize::from(id.0)].shard = Shard::new(config(id, shards, 0));
        self.fail_over(id);
    }

    /// The shard gets a leader that has room for only so many operations.
    pub fn fail_over_with_room(&mut self, id: ShardId, most_ops: usize) {
        self.fail_over_with(id, Thresholds { most_ops, ..Thresholds::SHIPPED });
    }

    pub fn fail_over_with(&mut self, id: ShardId, thresholds: Thresholds) {
        let shards = self.servers.len() as u16;
        self.servers[usize::from(id.0)].shard =
            Shard::new(Config { thresholds, ..config(id, shards, 0) });
        self.fail_over(id);
    }

    pub fn tick(&mut self) {
        self.now = self.now + TICK;
        let mut messages = std::mem::take(&mut self.in_flight);
        messages.retain(|(to, _)| Some(*to) != self.deaf);
        self.random.shuffle(messages.make_contiguous());
        for (to, input) in messages {
            self.input(to, input);
        }
        for id in 0..self.servers.len() {
            let log = &mut self.servers[id].log;
            let committed = if self.is_slow { Vec::new() } else { std::mem::take(log) };
            self.turn(ShardId(id as u16), |shard, cx| {
                committed.iter().for_each(|entry| shard.apply(cx, entry));
            });
        }
    }

    pub fn pass(&mut self, span: Duration) {
        let until = self.now + span;
        while self.now < until {
            self.tick();
        }
    }

    pub fn input(&mut self, to: ShardId, input: Input) {
        self.turn(to, |shard, cx| shard.handle(cx, input));
    }

    fn turn(&mut self, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context<'_, Output>)) {
        let (server, mut outputs) = (&mut self.servers[usize::from(id.0)], Vec::new());
        let (cost, logged) = (Cell::default(), server.log.len());
        let mut cx = Context {
            now: self.now,
            wall: Timestamp::default() + self.now.0 + self.wall_lead,
            is_confirmed: true,
            leases: shoal_state_machine::LeaseBounds::whole(self.now),
            is_short_of_space: self.is_short_of_space,
            do_all_keep_up: !self.has_lagging_member,
            is_in_surge: self.is_in_surge,
            store: &mut Metered(&mut server.store, &cost),
            proposals: &mut server.log,
            outputs: &mut outputs,
        };
        act(&mut server.shard, &mut cx);
        server.shard.flush(&mut cx);
        let logged_bytes = server.log[logged..].iter().map(Vec::len).sum();
        self.proposed.iter_mut().for_each(|all| all.extend_from_slice(&server.log[logged..]));
        self.costs.iter_mut().for_each(|costs| costs.push(Cost { logged_bytes, ..cost.get() }));
        assert!(server.log.iter().all(|entry| entry.len() < FRAME_BYTES), "no follower gets that");
        for output in outputs {
            match output {
                Output::Peer(to, message) => {
                    self.peer_messages += 1;
                    let mut chance = || usize::from(self.random.f64() < self.unreliability);
                    for _ in 0..1 + chance() - chance() {
                        self.in_flight.push_back((to, Input::Peer(id, message.clone())));
                    }
                }
                Output::Client(_, FromShard::Reply(reply)) => {
                    drop(self.replies.insert(reply.seq, reply))
                }
                Output::Client(session, FromShard::Recall(recall))
                | Output::Broadcast(session, recall) => match recall {
                    Recall::Census(census) => self.censuses.push((id, session, census)),
                    Recall::CacheLocks(locks) => self.recalls.push((id, session, locks)),
                    Recall::Challenge(challenge) => self.challenges.push((id, session, challenge)),
                    Recall::Delegation { .. } => unreachable!("no story asks for one"),
                    Recall::Program(_, stamp) | Recall::Mapping(_, stamp) => {
                        self.program_recalls.push((session, stamp))
                    }
                    Recall::Pages(_) => self.page_recalls.push(session),
                    Recall::WriteLocks(locks) => {
                        self.write_recalls.extend(locks.into_iter().map(|lock| (session, lock)))
                    }
                },
                Output::Closed(..) => {}
                Output::Damaged(_) => self.damage_reports += 1,
                Output::Leading(_)
                | Output::CheckRelays
                | Output::Shared(..)
                | Output::Renewed(..)
                | Output::Fenced(_)
                | Output::Inodes(_)
                | Output::Retaining(_)
                | Output::Evicting(_)
                | Output::Waited(_) => {}
            }
        }
    }

    /// The cost of each turn that the shards take meanwhile.
    pub fn measure(&mut self, act: impl FnOnce(&mut Self)) -> Vec<Cost> {
        self.costs = Some(Vec::new());
        act(self);
        self.costs.take().unwrap()
    }

    pub fn view(&self, shard: ShardId) -> View<'_> {
        View(&self.servers[usize::from(shard.0)].store)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.servers.len() as u16).map(ShardId)
    }

    pub fn locate(&self, dir: FileId, name: &Name) -> ShardId {
        let stripes = self.view(dir.shard()).attr(dir).map_or(Stripes::ONE, |attr| attr.stripes);
        stripes.locate(dir, NAME_KEY.hash(name))
    }

    pub fn send(&mut self, shard: ShardId, body: Body) -> Call {
        self.last_seq += 1;
        let (seq, caller) = (RequestSeq(self.last_seq), self.caller.clone());
        let request = Request { seq, caller, released: Vec::new(), barrier: 0, body };
        let call = Call { shard, session: self.session, request };
        self.resend(&call);
        call
    }

    pub fn resend(&mut self, call: &Call) {
        self.replies.remove(&call.request.seq);
        self.input(call.shard, Input::Client(call.session, ToShard::Request(call.request.clone())));
    }

    pub fn begin(&mut self, change: Change) -> Call {
        let shard = match &change {
            Change::Create { dir, name, .. }
            | Change::Link { dir, name, .. }
            | Change::Unlink { dir, name }
            | Change::RemoveDir { dir, name, .. }
            | Change::Expire { dir, name, .. }
            | Change::Rename { dir, name, .. } => self.locate(*dir, name),
            Change::UnlinkAll { dir, names } => self.locate(*dir, &names[0]),
            Change::Commit { capability, .. } => capability.file.shard(),
            Change::SetAttr { file, .. }
            | Change::SetXattr { file, .. }
            | Change::Lock { file, .. }
            | Change::Delegate { file, .. }
            | Change::Undelegate { file, .. }
            | Change::CreateUnnamed { dir: file, .. }
            | Change::Split { dir: file, .. } => file.shard(),
            Change::BarCompactions { .. } | Change::Order(..) => ShardId(0),
            Change::Swept(objects) => objects[0].file.shard(),
            Change::SetLimit(_) => quota::QUOTA_MASTER,
            Change::Undelete { id, .. } => id.dir.shard(),
            Change::Drain { dir, .. } => dir.shard(),
            Change::LendIds | Change::Feed(_) => ShardId(0),
        };
        self.send_change(shard, change)
    }

    pub fn send_change(&mut self, shard: ShardId, change: Change) -> Call {
        self.send(shard, Body::Change(Slot(self.last_seq as u16), change))
    }

    /// The final reply, if it has come.
    pub fn poll(&mut self, call: &Call) -> Option<Reply> {
        let reply = self.replies.get(&call.request.seq)?.clone();
        if reply.result == Err(Refusal::NotLeader) {
            self.resend(call);
            return None;
        }
        Some(reply)
    }

    /// Waits for the reply, while all clients answer their recalls.
    pub fn finish(&mut self, call: &Call) -> (Result<Answer, Refusal>, Option<Grant>) {
        for _ in 0..10_000 {
            if let Some(reply) = self.poll(call) {
                return (reply.result, reply.grant);
            }
            self.answer_recalls();
            self.tick();
        }
        panic!("no reply to {:?}", call.request);
    }

    pub fn answer_recalls(&mut self) {
        for (shard, session, census) in std::mem::take(&mut self.censuses) {
            let own = self.open.iter().filter(|it| it.0 == session && it.1.shard() == shard);
            let report = Query::Hold { open: own.map(|it| it.1).collect(), closed: Vec::new() };
            let present = std::mem::replace(&mut self.session, session);
            if self.silent != Some(session) {
                self.send(shard, Body::Query(report));
                self.send(shard, Body::Query(Query::Reported(census)));
            }
            self.session = present;
        }
        for (shard, session, challenge) in std::mem::take(&mut self.challenges) {
            self.release(shard, session, Releases::ChallengeMet(challenge));
        }
        for (shard, session, locks) in std::mem::take(&mut self.recalls) {
            self.release(shard, session, Releases::CacheLocks(locks));
        }
        for (session, lock) in std::mem::take(&mut self.write_recalls) {
            self.release(
                lock.file.shard(),
                session,
                Releases::WriteLock(WriteLock { bytes: WHOLE_FILE, ..lock }),
            );
        }
    }

    pub fn release(&mut self, shard: ShardId, session: SessionId, releases: Releases) {
        self.input(shard, Input::Client(session, ToShard::Release(releases)));
    }

    pub fn change(&mut self, change: Change) -> Result<Answer, Refusal> {
        let call = self.begin(change);
        self.finish(&call).0
    }

    pub fn query(&mut self, shard: ShardId, query: Query) -> Result<Answer, Refusal> {
        let call = self.send(shard, Body::Query(query));
        self.finish(&call).0
    }

    pub fn make(&mut self, dir: FileId, text: &str, kind: Kind) -> Node {
        match self.change(create(dir, text, kind)) {
            Ok(Answer::Found(Found { node: Some(node), .. })) => node,
            other => panic!("{text} was not made: {other:?}"),
        }
    }

    pub fn mkdir(&mut self, dir: FileId, text: &str) -> FileId {
        self.make(dir, text, Kind::Directory).attr.file
    }

    pub fn split_dir(&mut self, dir: FileId, text: &str) -> FileId {
        let dir = self.mkdir(dir, text);
        self.change(Change::Split { dir, stripes: 0 }).unwrap();
        dir
    }

    pub fn begin_lookup(&mut self, dir: FileId, text: &str) -> Call {
        let query = Query::Lookup {
            dir,
            name: name(text),
            intent: Intent::Stat,
            with_siblings: true,
            silent: Vec::new(),
        };
        self.send(self.locate(dir, &name(text)), Body::Query(query))
    }

    pub fn lookup(&mut self, dir: FileId, text: &str) -> Option<FileId> {
        let call = self.begin_lookup(dir, text);
        let Ok(Answer::Found(found)) = self.finish(&call).0 else { panic!("no lookup of {text}") };
        found.entry.map(|entry| entry.file)
    }

    /// The names of a directory with less than a page on each stripe.
    pub fn list(&mut self, dir: FileId) -> Vec<String> {
        let first = self.query(dir.shard(), Query::List { dir, with_attrs: false });
        let Ok(Answer::Page(Page { cut, dir: view, mut names, .. })) = first else {
            panic!("{first:?}")
        };
        for shard in view.stripes.shards(dir).skip(1) {
            let page = self.query(shard, Query::Page { dir, cut, after: None, with_attrs: false });
            let Ok(Answer::Page(page)) = page else { panic!("{page:?}") };
            names.extend(page.names);
        }
        let mut names: Vec<_> = names.iter().map(|listed| listed.name.to_string()).collect();
        names.sort();
        names
    }

    /// Lets all settle, then checks that the shards hold one tree and nothing else.
    pub fn assert_sound(&mut self) {
        self.unreliability = 0.0;
        self.pass(Duration::from_secs(3));
        let (mut inodes, mut names) = (HashMap::<FileId, Attr>::default(), Vec::new());
        for shard in self.shards() {
            let Ok(Answer::Report(report)) = self.query(shard, Query::Report) else { panic!() };
            assert_eq!((report.pending, report.in_doubt), (0, 0));
            assert_eq!(self.view(shard).decisions(), []);
            for table in [Table::Inodes, Table::Names] {
                for row in self.view(shard).rows(table, None, usize::MAX).0 {
                    match row {
                        Row::Inode(attr) if attr.file.shard() == shard => {
                            inodes.insert(attr.file, attr);
                        }
                        Row::Inode(stripe) => {
                            assert!(self.view(stripe.file.shard()).attr(stripe.file).is_some())
                        }
                        Row::Name { dir, name, entry } => {
                            assert_eq!(self.locate(dir, &name), shard);
                            names.push((dir, entry.file));
                        }
                        Row::Object(_) | Row::WrittenOff(_) => unreachable!(),
                    }
                }
            }
        }
        assert!(
            names.iter().all(|(dir, file)| inodes.contains_key(dir) && inodes.contains_key(file))
        );
        for attr in inodes.values().filter(|attr| attr.file != ROOT) {
            let dirs: Vec<_> =
                names.iter().filter(|name| name.1 == attr.file).map(|name| name.0).collect();
            match attr.parent {
                None => assert_eq!(dirs.len(), attr.links as usize, "{attr:?}"),
                Some(parent) => assert_eq!(dirs, [parent], "{attr:?}"),
            }
            let ancestors = std::iter::successors(attr.parent, |dir| inodes[dir].parent);
            assert!(attr.parent.is_none() || ancestors.take(inodes.len()).any(|dir| dir == ROOT));
        }
    }
}
