//! Times the managers' leader with 300 hosts of 24 object servers, which do at once as they are told.
//! All that it times runs on the leader's Raft thread.
//!
//! ```sh
//! cargo run --release -p shoal-manager --example large_cluster
//! ```

use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_manager::{Call, Config, Manager};
use shoal_proto::group::Incarnation;
use shoal_proto::level::Release;
use shoal_proto::manager::*;
use shoal_proto::map::Role;
use shoal_proto::object::ObjectReport;
use shoal_proto::timeouts::REPORT_PERIOD;
use shoal_proto::{NameKey, NodeId, Term, Time, Timestamp, codec};
use shoal_rpc::Identity;
use shoal_state_machine::{Context, Machine, MemoryStore};

const DISKS_PER_HOST: u32 = 24;
const SERVERS: u32 = 300 * DISKS_PER_HOST;
const STEP: Duration = Duration::from_millis(50);

fn main() {
    let mut world = World::new();
    world.measure("forming", 2, 0..0);
    world.measure("at rest", 3, 0..0);
    world.servers[0].0.0 += 1;
    world.measure("one server restarts", 2, 0..0);
    world.measure("a host is down", 59, 0..DISKS_PER_HOST);
    world.measure("it is gone", 3, 0..DISKS_PER_HOST);
    world.measure("it returns", 3, 0..0);
    world.servers.iter_mut().for_each(|(incarnation, _)| incarnation.0 += 1);
    world.measure("all restart", 2, 0..0);
    world.suspicions = 2;
    world.measure("all suspect others", 3, 0..0);
}

fn profile(id: u32) -> Profile {
    let (host, disk) = (format!("oss{}", id / DISKS_PER_HOST), id % DISKS_PER_HOST);
    let (name, address) = (format!("object-{host}-{disk}"), format!("{host}:{}", 7003 + disk));
    Profile { name, role: Role::Object, address, domain: host }
}

#[derive(Default)]
struct Figures {
    longest_turn: Duration,
    busy: Duration,
    maps: u32,
    /// Of all the updates that the last server was sent.
    update_bytes: usize,
}

struct World {
    manager: Manager<()>,
    store: MemoryStore,
    now: Time,
    servers: Vec<(Incarnation, Seen)>,
    /// How many peers each server suspects.
    suspicions: u32,
    figures: Figures,
}

impl World {
    fn new() -> Self {
        let founders = (0..SERVERS).map(|id| (NodeId(id), profile(id))).collect();
        let (me, name_key) = (NodeId(SERVERS), NameKey(1));
        let mut world = Self {
            manager: Manager::new(Config {
                me,
                name_key,
                founders,
                shards_per_server: 2,
                first_level: shoal_proto::level::Levels::OURS.newest,
                replicas: Default::default(),
                seed: 1,
            }),
            store: MemoryStore::default(),
            now: Time::default(),
            servers: vec![Default::default(); SERVERS as usize],
            suspicions: 0,
            figures: Figures::default(),
        };
        world.turn(|manager, cx| manager.lead(cx, Term(1), cx.now));
        world
    }

    fn measure(&mut self, what: &str, seconds: u32, silent: Range<u32>) {
        self.figures = Figures::default();
        let steps_per_report = REPORT_PERIOD.div_duration_f32(STEP).round() as usize;
        for step in 0..seconds as usize * 20 {
            self.now = self.now + STEP;
            self.turn(|manager, cx| manager.flush(cx));
            let due = (0..SERVERS).skip(step % steps_per_report).step_by(steps_per_report);
            due.filter(|id| !silent.contains(id)).for_each(|id| self.beat(id));
        }
        let Figures { longest_turn, busy, maps, update_bytes } = self.figures;
        println!(
            "{what:20} longest turn {longest_turn:7.1?}, busy {:3.0}%, {maps} maps, {update_bytes} bytes to a server",
            100.0 * busy.as_secs_f64() / f64::from(seconds)
        );
    }

    fn beat(&mut self, id: u32) {
        let (incarnation, seen) = self.servers[id as usize];
        let report = ObjectReport { incarnation, epoch: seen.epoch, ..ObjectReport::default() };
        let heartbeat = Heartbeat {
            release: Release::ours(),
            pledged: None,
            id: NodeId(id),
            profile: profile(id),
            seen,
            space: Space { total_bytes: 20 << 40, free_bytes: 10 << 40 },
            suspects: (1..=self.suspicions)
                .map(|step| NodeId((id + step * 97) % SERVERS))
                .collect(),
            report: Report::Object(report),
        };
        let (asker, request) = (Identity::Server(NodeId(id)), Request::Heartbeat(heartbeat.into()));
        let reply =
            self.turn(|manager, cx| manager.handle(cx, Call { ticket: (), asker, request }));
        let Some(Ok(Answer::Orders(orders))) = reply else { panic!("{reply:?}") };
        self.servers[id as usize].1 = orders.seen;
        if let Some(update) = orders.map.filter(|_| id == SERVERS - 1) {
            self.figures.update_bytes += codec::encode(&update).len();
        }
    }

    fn turn(
        &mut self,
        act: impl FnOnce(&mut Manager<()>, &mut Context<'_, ((), Reply)>),
    ) -> Option<Reply> {
        let (mut proposals, mut outputs) = (Vec::new(), Vec::new());
        let mut cx = Context {
            now: self.now,
            wall: Timestamp::default(),
            is_confirmed: true,
            leases: shoal_state_machine::LeaseBounds::whole(self.now),
            is_short_of_space: false,
            do_all_keep_up: true,
            is_in_surge: false,
            store: &mut self.store,
            proposals: &mut proposals,
            outputs: &mut outputs,
        };
        let began = Instant::now();
        act(&mut self.manager, &mut cx);
        if let Some(record) = cx.proposals.pop() {
            self.manager.apply(&mut cx, &record);
            self.figures.maps += 1;
        }
        self.figures.longest_turn = self.figures.longest_turn.max(began.elapsed());
        self.figures.busy += began.elapsed();
        outputs.pop().map(|((), reply)| reply)
    }
}
