//! What is behind the decoder: shards, asked anything by sessions that hold real capabilities.
//!
//! A request that panics a leader is bad. One that is logged, and then panics every replica that
//! applies it, ends the file system.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shoal_proto::map::Fences;
use shoal_proto::meta::{
    Answer, Body, Change, Found, FromShard, NewNode, Query, Reply, Request, ToShard,
};
use shoal_proto::{
    Caller, CapabilityKey, Entry, FileId, Kind, NameKey, RequestSeq, Rights, SessionId, ShardId,
    Term, Time, Timestamp,
};
use shoal_shard::{Config, Input, Output, Shard};
use shoal_state_machine::{Context, Machine, MemoryStore};

use crate::Inventor;

const SHARDS: u16 = 2;
const KEY: CapabilityKey = CapabilityKey([1; 32]);
const MAIN_SESSION: SessionId = SessionId(1);

struct Replica {
    shard: Shard,
    store: MemoryStore,
    log: Vec<Vec<u8>>,
    term: Term,
}

struct World<'a> {
    inventor: Inventor<'a>,
    now: Time,
    replicas: Vec<Replica>,
    in_flight: VecDeque<(ShardId, Input)>,
    last_seq: u64,
    fences: Fences,
}

/// Has `input` say what happens next, until it is used up. No shard may panic.
pub fn shards(input: &[u8]) {
    let mut world = World::new(input);
    while !world.inventor.is_exhausted() {
        world.step();
    }
    // Long enough for every errand that waits out a grace period.
    (0..8).for_each(|_| world.pass(Duration::from_secs(10)));
}

impl<'a> World<'a> {
    fn new(input: &'a [u8]) -> Self {
        let replica = |id| {
            let (id, name_key) = (ShardId(id), NameKey(0));
            let config = Config {
                id,
                name_key,
                shards: SHARDS,
                level: shoal_proto::level::Levels::OURS.newest,
                epoch: 1,
                trusts_links: true,
                full_disks: Default::default(),
                unavailable: Vec::new(),
                fenced_until: Time(Duration::MAX),
                capability_key: KEY,
                squash_root: false,
                thresholds: shoal_shard::Thresholds::SHIPPED,
                seed: 0,
            };
            Replica {
                shard: Shard::new(config),
                store: MemoryStore::default(),
                log: Vec::new(),
                term: Term(0),
            }
        };
        let mut world = Self {
            inventor: Inventor::new(input),
            now: Time::default(),
            replicas: (0..SHARDS).map(replica).collect(),
            in_flight: VecDeque::new(),
            last_seq: 0,
            fences: Fences::default(),
        };
        world.inventor.show(&Caller::root());
        world.inventor.show(&MAIN_SESSION);
        world.inventor.show(&FileId::ROOT);
        (0..SHARDS).for_each(|id| world.fail_over(ShardId(id)));
        world.pass(Duration::from_secs(2));
        world
    }

    fn step(&mut self) {
        let (choice, chance) = (self.inventor.byte(), self.inventor.byte());
        let shard = ShardId(u16::from(chance) % SHARDS);
        let session = SessionId(MAIN_SESSION.0 + u64::from(chance > 200));
        let message = match choice {
            0..200 => self.request(choice).map(ToShard::Request),
            200..210 => self.inventor.invent(),
            210..240 => return self.pass(Duration::from_millis(5)),
            240..251 => return self.pass(Duration::from_millis(chance.into()) * chance.into()),
            251..255 => return self.fail_over(shard),
            255 => return self.fence(session),
        };
        if let Some(message) = message {
            // To both, since one of them is the right one.
            let copy = |id| (ShardId(id), Input::Client(session, message.clone()));
            self.in_flight.extend((0..SHARDS).map(copy));
            (0..chance % 8).for_each(|_| self.pass(Duration::from_millis(300)));
        }
    }

    fn request(&mut self, choice: u8) -> Option<Request> {
        let body = match choice % 4 {
            0 => Body::Query(self.inventor.invent::<Query>()?),
            // Something to work on.
            1 => {
                let (slot, dir, name, open, is_file) = self.inventor.invent()?;
                let node = NewNode::new(if is_file { Kind::File } else { Kind::Directory }, 0o777);
                Body::Change(slot, Change::Create { dir, name, node, open })
            }
            _ => Body::Change(self.inventor.invent()?, self.inventor.invent()?),
        };
        self.last_seq += 1;
        let (caller, released) = self.inventor.invent()?;
        Some(Request { seq: RequestSeq(self.last_seq), caller, released, barrier: 0, body })
    }

    fn fence(&mut self, session: SessionId) {
        let range = session.0..session.0 + 1;
        if self.fences.has_ended(session) {
            self.fences.settled.insert(range.clone());
        }
        self.fences.ended.insert(range);
        self.fences.version += 1;
        let fences = Arc::new(self.fences.clone());
        self.in_flight.extend((0..SHARDS).map(|id| (ShardId(id), Input::Fences(fences.clone()))));
    }

    fn fail_over(&mut self, id: ShardId) {
        let replica = &mut self.replicas[usize::from(id.0)];
        replica.term.0 += 1;
        replica.log.clear();
        let term = replica.term;
        self.turn(id, |shard, cx| {
            shard.follow(cx);
            shard.load(cx.store);
            shard.lead(cx, term, cx.now);
        });
    }

    fn pass(&mut self, span: Duration) {
        self.now = self.now + span;
        for (id, input) in std::mem::take(&mut self.in_flight) {
            // What is addressed to a shard that does not exist is lost.
            if id.0 < SHARDS {
                self.turn(id, |shard, cx| shard.handle(cx, input));
            }
        }
        for id in 0..SHARDS {
            let log = std::mem::take(&mut self.replicas[usize::from(id)].log);
            self.turn(ShardId(id), |shard, cx| log.iter().for_each(|entry| shard.apply(cx, entry)));
        }
    }

    fn turn(&mut self, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context<'_, Output>)) {
        let (Replica { shard, store, log, .. }, mut outputs) =
            (&mut self.replicas[usize::from(id.0)], Vec::new());
        let wall = Timestamp { seconds: self.now.0.as_secs() as i64, nanos: 0 };
        let (is_confirmed, is_short_of_space) = (true, false);
        let cx = &mut Context {
            now: self.now,
            wall,
            is_confirmed,
            leases: shoal_state_machine::LeaseBounds::whole(self.now),
            is_short_of_space,
            do_all_keep_up: true,
            is_in_surge: false,
            store,
            proposals: log,
            outputs: &mut outputs,
        };
        act(shard, cx);
        shard.flush(cx);
        for output in outputs {
            match output {
                Output::Peer(to, message) => {
                    self.in_flight.push_back((to, Input::Peer(id, message)))
                }
                Output::Client(_, FromShard::Reply(Reply { result: Ok(answer), .. })) => {
                    match answer {
                        Answer::Found(Found { entry: Some(entry), .. }) => self.reveal(entry),
                        Answer::Page(page) => self.inventor.show(&page.cut),
                        _ => {}
                    }
                }
                _ => {}
            }
        }
    }

    /// As if the main session had opened it, if it is a regular file.
    fn reveal(&mut self, Entry { file, kind }: Entry) {
        self.inventor.show(&file);
        if kind == Kind::File {
            self.inventor.show(&KEY.issue(MAIN_SESSION, file, Rights::READ | Rights::WRITE));
        }
    }
}
