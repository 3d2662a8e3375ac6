//! The real machine, with the test playing its log and its servers, in steps of 50 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_proto::level::{Level, Levels, Release, Switch};
use shoal_proto::manager::*;
use shoal_proto::map::{Fences, Role};
use shoal_proto::{
    Membership, NameKey, NodeId, Position, SessionId, ShardId, Term, Time, Timestamp,
};
use shoal_rpc::Identity;
use shoal_state_machine::{Context, Machine, MemoryStore};

use crate::{Call, Config, Manager};

mod promises;
mod silence;

const STEP: Duration = Duration::from_millis(50);
/// The server whose heartbeats the manager takes for its own, in a world of so many.
const OWN_VOICE: u32 = 7;
const PROXY: Identity = Identity::Server(NodeId(1));
const OPERATOR: Identity = Identity::Server(NodeId(0));
const NOW: Level = Levels::OURS.newest;
const NEXT: Level = Level(NOW.0 + 1);

/// A metadata server that does at once what it is told.
#[derive(Default)]
struct Server {
    seen: Seen,
    duties: Duties,
    fences: Fences,
    sessions: Vec<SessionId>,
    space: Space,
    /// Whether it runs a release that is for the next level too.
    is_upgraded: bool,
    pledged: Option<Level>,
    /// How often it has seen each shard change its members.
    changes: BTreeMap<usize, u64>,
    /// Unless it is a failure domain of its own.
    domain: Option<&'static str>,
    waits: Waits,
}

struct World {
    manager: Manager<()>,
    store: MemoryStore,
    now: Time,
    term: u64,
    records: usize,
    applications: u128,
    replies: Vec<Reply>,
    servers: BTreeMap<u32, Server>,
    silent: BTreeSet<u32>,
    /// Shards that have no leader, and so log nothing.
    stalled: BTreeSet<usize>,
    /// Shards whose leaders have yet to log any fences.
    lagging: BTreeSet<usize>,
    /// Servers whose state is not their leaders'.
    diverged: Vec<NodeId>,
}

fn profile(id: u32) -> Profile {
    let name = format!("meta{id}");
    Profile { role: Role::Meta, address: format!("{name}:7001"), domain: name.clone(), name }
}

fn enrol(nonces: impl IntoIterator<Item = u128>) -> Request {
    let apply = |nonce: u128| Application {
        nonce: Nonce(nonce.to_le_bytes()),
        host: "c".into(),
        level: NOW,
    };
    Request::Enrol { opening: nonces.into_iter().map(apply).collect(), closing: Vec::new() }
}

fn enrolled<const N: usize>(sessions: [u64; N]) -> Reply {
    Ok(Answer::Enrolled(sessions.map(SessionId).into()))
}

impl World {
    fn new(servers: u32) -> Self {
        let founders = (0..servers).map(|id| (NodeId(id), profile(id))).collect();
        let config = Config {
            me: NodeId(OWN_VOICE),
            name_key: NameKey(1),
            founders,
            shards_per_server: 2,
            first_level: shoal_proto::level::Levels::OURS.newest,
            replicas: Default::default(),
            seed: 9,
        };
        let mut world = Self {
            manager: Manager::new(config),
            store: MemoryStore::default(),
            now: Time::default(),
            term: 0,
            records: 0,
            applications: 0,
            replies: Vec::new(),
            servers: (0..servers).map(|id| (id, Server::default())).collect(),
            silent: BTreeSet::new(),
            stalled: BTreeSet::new(),
            lagging: BTreeSet::new(),
            diverged: Vec::new(),
        };
        world.fail_over();
        world
    }

    fn formed(servers: u32) -> Self {
        let mut world = Self::new(servers);
        world.run(1);
        world
    }

    fn turn(&mut self, act: impl FnOnce(&mut Manager<()>, &mut Context<'_, ((), Reply)>)) {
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
        act(&mut self.manager, &mut cx);
        if let Some(record) = cx.proposals.pop() {
            self.records += 1;
            self.manager.apply(&mut cx, &record);
        }
        self.replies.extend(outputs.into_iter().map(|((), reply)| reply));
    }

    /// A leader that knows only what is stored takes over.
    fn fail_over(&mut self) {
        self.term += 1;
        let term = Term(self.term);
        self.turn(|manager, cx| {
            manager.follow(cx);
            manager.load(cx.store);
            manager.lead(cx, term, cx.now);
            manager.flush(cx);
        });
    }

    fn send(&mut self, asker: Identity, request: Request) {
        self.turn(|manager, cx| manager.handle(cx, Call { ticket: (), asker, request }));
    }

    fn ask(&mut self, asker: Identity, request: Request) -> Reply {
        self.send(asker, request);
        while self.replies.is_empty() {
            self.step();
        }
        self.replies.remove(0)
    }

    fn beat(&mut self, id: u32) -> Result<(), Refusal> {
        let server = &self.servers[&id];
        let replicas = server.duties.members.iter().enumerate().filter_map(|(shard, members)| {
            let leader = members.iter().find(|member| !self.silent.contains(&member.0));
            let changes = *server.changes.get(&shard).unwrap_or(&0);
            let since =
                Position { index: Position::FOUNDING.index + changes, ..Position::FOUNDING };
            let (membership, lagging) =
                (Membership { since, ..Membership::founded_by(members) }, Vec::new());
            let differs = |member: &NodeId| member.0 != id && self.diverged.contains(member);
            let differing = members.iter().copied().filter(differs).collect();
            let (state, fences) = match leader {
                _ if self.stalled.contains(&shard) => (ReplicaState::Behind, 0),
                Some(leader) if leader.0 == id => (
                    ReplicaState::Leading { term: Term(1), membership, lagging, differing },
                    if self.lagging.contains(&shard) { 0 } else { server.seen.fences },
                ),
                _ => (ReplicaState::Following, 0),
            };
            let shard = ShardId(shard as u16);
            members.contains(&NodeId(id)).then_some(ReplicaReport {
                shard,
                state,
                fences,
                inodes: 0,
                retention: None,
                damaged_at: None,
                is_closed: None,
                is_forgetful: false,
                keeps_lead: false,
            })
        });
        let (sessions, replicas) = (server.sessions.clone(), replicas.collect());
        let levels = Levels { oldest: NOW, newest: if server.is_upgraded { NEXT } else { NOW } };
        let heartbeat = Heartbeat {
            release: Release { version: "v".into(), levels },
            pledged: server.pledged,
            suspects: Default::default(),
            id: NodeId(id),
            profile: Profile {
                domain: server.domain.map_or(profile(id).domain, String::from),
                ..profile(id)
            },
            seen: server.seen,
            space: server.space,
            report: Report::Meta(MetaReport {
                sessions,
                replicas,
                waits: server.waits,
                pools: Vec::new(),
            }),
        };
        self.send(Identity::Server(NodeId(id)), Request::Heartbeat(Box::new(heartbeat)));
        let Answer::Orders(orders) = self.replies.pop().unwrap()? else { panic!("not orders") };
        let server = self.servers.get_mut(&id).unwrap();
        server.seen = orders.seen;
        server.duties = orders.duties.unwrap_or(server.duties.clone());
        server.fences = orders.fences.as_deref().unwrap_or(&server.fences).clone();
        Ok(())
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        self.turn(|manager, cx| manager.flush(cx));
        for id in &self.servers.keys().copied().collect::<BTreeSet<_>>() - &self.silent {
            self.beat(id).unwrap();
        }
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 20).for_each(|_| self.step());
    }

    fn open(&mut self) -> SessionId {
        self.applications += 1;
        match self.ask(PROXY, enrol([u128::MAX - self.applications])) {
            Ok(Answer::Enrolled(sessions)) => sessions[0],
            other => panic!("{other:?}"),
        }
    }

    fn status(&mut self) -> Status {
        match self.ask(Identity::Guest, Request::Status) {
            Ok(Answer::Status(status)) => *status,
            other => panic!("{other:?}"),
        }
    }

    fn operate(&mut self, server: &str, verb: Verb) -> Reply {
        self.ask(OPERATOR, Request::Operate { server: server.into(), verb })
    }

    /// As the first server has been told.
    fn fences(&self) -> &Fences {
        &self.servers[&0].fences
    }

    fn duties(&self) -> &Duties {
        &self.servers[&0].duties
    }
}

#[test]
fn no_client_learns_of_a_shard_that_may_still_be_started_from_nothing() {
    let mut world = World::new(3);
    world.stalled.insert(4);
    world.run(5);
    assert_eq!((world.duties().members.len(), world.duties().born), (6, 0));
    assert_eq!(world.ask(Identity::Guest, Request::Map { known: 0 }), Err(Refusal::NotReady));

    world.stalled = [7].into();
    world.run(1);
    world.servers.insert(3, Server::default());
    world.run(5);
    assert_eq!((world.duties().members.len(), world.duties().born), (8, 6));
    let Ok(Answer::Map(map)) = world.ask(Identity::Guest, Request::Map { known: 0 }) else {
        panic!()
    };
    assert_eq!(map.shards.len(), 6);

    world.stalled.clear();
    world.run(1);
    world.stalled = (0..8).collect();
    world.fail_over();
    world.run(5);
    assert_eq!(world.duties().born, 8, "a shard that was born is never new again");
}

#[test]
fn twenty_thousand_sessions_open_in_one_record_and_ids_are_never_reused() {
    let mut world = World::formed(3);
    let records = world.records;
    for batch in 0..100 {
        world.send(PROXY, enrol(batch * 200..(batch + 1) * 200));
    }
    world.step();
    let ids = world.replies.drain(..).flat_map(|reply| match reply {
        Ok(Answer::Enrolled(sessions)) => sessions,
        other => panic!("{other:?}"),
    });
    assert!(ids.eq((1..=20_000).map(SessionId)));
    assert_eq!(world.records, records + 1);

    world.ask(OPERATOR, Request::EndSession(SessionId(20_000))).unwrap();
    world.fail_over();
    assert!(world.open() > SessionId(20_000));
    assert_eq!(world.status().sessions, 20_000);
}

#[test]
fn a_repeated_application_gets_the_same_session_until_that_ends_whoever_leads() {
    let mut world = World::formed(3);
    assert_eq!(world.ask(PROXY, enrol([7, 8, 7])), enrolled([1, 2, 1]));
    world.fail_over();
    world.run(25);
    let SessionId(last) = world.open();
    assert_eq!(world.ask(PROXY, enrol([9, 8])), enrolled([last + 1, 2]));

    world.run(10);
    assert_eq!(
        world.ask(PROXY, enrol([7, 8])),
        enrolled([last + 2, 2]),
        "a repeat is a sign of life"
    );
}

#[test]
fn a_follower_names_the_proxies_that_are_up() {
    let mut world = World::formed(3);
    world.silent.insert(1);
    world.run(4);
    world.turn(|manager, cx| manager.follow(cx));
    let proxies = [0, 2].map(|id| profile(id).address);
    assert_eq!(world.ask(Identity::Guest, Request::Proxies), Ok(Answer::Proxies(proxies.into())));
}

#[test]
fn a_silent_session_is_evicted_and_settles_only_when_every_leader_has_logged_it() {
    let mut world = World::formed(3);
    let (relayed, direct, silent) = (world.open(), world.open(), world.open());
    world.servers.get_mut(&1).unwrap().sessions.push(relayed);
    world.lagging.insert(5);
    world.run(29);
    assert!(world.fences().ended.is_empty());
    world.ask(Identity::Session(direct), Request::KeepAlive).unwrap();

    world.run(10);
    assert_eq!(
        [relayed, direct, silent].map(|id| world.fences().has_ended(id)),
        [false, false, true]
    );
    assert_eq!(
        world.ask(Identity::Session(silent), Request::KeepAlive),
        Err(Refusal::NoSuchSession)
    );
    assert!(!world.fences().has_settled(silent));

    world.lagging.clear();
    world.run(1);
    assert!(world.fences().has_settled(silent));
}

#[test]
fn a_leaderless_shard_delays_a_fence_only_until_its_live_servers_have_it() {
    let mut world = World::formed(3);
    let session = world.open();
    world.stalled = (0..6).collect();
    world.silent.insert(2);
    world.ask(OPERATOR, Request::EndSession(session)).unwrap();
    world.run(2);
    assert!(world.fences().has_ended(session) && !world.fences().has_settled(session));
    world.run(2);
    assert!(world.fences().has_settled(session));
}

#[test]
fn nobody_is_evicted_or_replaced_for_a_silence_that_was_the_managers_own() {
    let deafnesses: [fn(&mut World); 3] = [
        |paused| paused.now = paused.now + Duration::from_secs(100),
        |deposed| deposed.fail_over(),
        |cut_off| {
            cut_off.silent = [1, 2, 3].into();
            cut_off.run(100);
            cut_off.silent.clear();
        },
    ];
    for deafen in deafnesses {
        let mut world = World::formed(4);
        let (session, members) = (world.open(), world.duties().members.clone());
        world.run(15);
        let young = world.open();
        deafen(&mut world);
        let mut ended_after = |seconds| {
            world.run(seconds);
            assert_eq!(world.duties().members, members);
            [session, young].map(|id| world.fences().has_ended(id))
        };
        assert_eq!([ended_after(14), ended_after(3)], [[false, false], [true, false]]);
        assert_eq!([ended_after(12), ended_after(2)], [[true, false], [true, true]]);
    }
}

#[test]
fn a_new_leader_lets_a_session_speak_first_and_while_a_shard_is_leaderless_outlasts_its_lease() {
    for (stalled, listens) in [(None, 6), (Some(5), 29)] {
        let mut world = World::formed(3);
        let session = world.open();
        world.run(29);
        world.stalled.extend(stalled);
        world.fail_over();
        world.run(listens);
        assert!(!world.fences().has_ended(session));
        world.run(2);
        assert!(world.fences().has_ended(session));
    }
}

#[test]
fn a_leader_that_is_behind_with_its_own_heartbeats_marks_nobody_down_for_a_while() {
    let mut world = World::formed(OWN_VOICE + 1);
    let mut down_after = |seconds| {
        world.silent = [1, OWN_VOICE].into();
        world.run(seconds);
        let Ok(Answer::Map(map)) = world.ask(OPERATOR, Request::Map { known: 0 }) else { panic!() };
        map.nodes.values().filter(|node| !node.up).count()
    };
    assert_eq!([down_after(29), down_after(5)], [0, 2]);
}

#[test]
fn a_status_is_unhealthy_from_the_moment_of_a_death_until_the_replicas_are_replaced() {
    let mut world = World::formed(4);
    let about_servers = |status: Status| {
        Vec::from_iter(status.problems.into_iter().filter(|problem| problem.contains("meta")))
    };
    assert_eq!(about_servers(world.status()), [""; 0]);

    world.silent.insert(2);
    assert_eq!(about_servers(world.status()), ["meta2 (meta2:7001) does not answer"]);
    world.run(50);
    assert_eq!(about_servers(world.status()), ["meta2 (meta2:7001) is down"]);
    world.run(10);
    assert_eq!(about_servers(world.status()), [""; 0]);
    assert!(!world.duties().members.concat().contains(&NodeId(2)));
}

#[test]
fn a_replica_that_has_diverged_is_named_until_it_agrees_again() {
    let mut world = World::formed(3);
    let before = world.status().problems;
    world.diverged.push(NodeId(2));
    let named = "shard 0: the state of meta2 has diverged from that of meta0".to_owned();
    assert!(world.status().problems.contains(&named));
    world.diverged.clear();
    assert_eq!(world.status().problems, before);
}

#[test]
fn metadata_counts_as_full_once_any_shard_lacks_a_quorum_with_room() {
    let mut world = World::formed(4);
    let mut free_with = |disks: [u64; 4]| {
        for (server, free_bytes) in world.servers.values_mut().zip(disks) {
            server.space = Space { total_bytes: 100, free_bytes };
        }
        world.run(1);
        let Ok(Answer::Space(capacity)) = world.ask(PROXY, Request::Space) else { panic!() };
        capacity.metadata.free_bytes
    };
    assert_eq!(free_with([0, 10, 10, 10]), 30);
    assert_eq!(free_with([0, 0, 10, 10]), 0);
}

#[test]
fn the_map_keeps_the_latest_move_that_was_reported_whoever_leads() {
    let mut world = World::formed(3);
    let mut moves_after = |changes| {
        world.servers.values_mut().for_each(|server| _ = server.changes.insert(4, changes));
        world.run(1);
        world.fail_over();
        let Ok(Answer::Map(map)) = world.ask(PROXY, Request::Map { known: 0 }) else { panic!() };
        Vec::from_iter(
            map.moves.iter().map(|(shard, membership)| (shard.0, membership.since.index)),
        )
    };
    assert_eq!(moves_after(0), []);
    assert_eq!(moves_after(3), [(4, 4)]);
    assert_eq!(moves_after(1), [(4, 4)]);
}

#[test]
fn a_spare_that_starts_just_after_a_death_takes_over_and_founds_no_shard_with_the_dead() {
    let mut world = World::formed(4);
    world.silent.insert(3);
    world.servers.insert(4, Server::default());
    world.run(65);
    assert_eq!(world.duties().members.len(), 8);
    assert!(!world.duties().members.concat().contains(&NodeId(3)));
}

#[test]
fn a_voucher_stands_only_until_the_stalled_shards_have_leaders() {
    let mut world = World::formed(3);
    world.silent.insert(2);
    world.stalled.insert(1);
    world.run(4);
    assert_eq!(world.operate("meta2", Verb::Vouch), Ok(Answer::Done));
    world.run(5);
    assert_eq!(world.duties().vouched, [NodeId(2)]);
    world.stalled.clear();
    world.run(1);
    assert_eq!(world.duties().vouched, []);
}

#[test]
fn a_server_is_forgotten_only_when_drained_and_then_for_good() {
    let mut world = World::formed(4);
    assert_eq!(world.operate("meta3", Verb::Forget), Err(Refusal::StillHolds));
    assert_eq!(world.operate("meta3", Verb::Vouch), Err(Refusal::StillUp));
    assert_eq!(world.operate("meta3", Verb::Drain), Ok(Answer::Done));
    world.run(2);
    world.silent.insert(3);
    assert_eq!(world.operate("meta3", Verb::Forget), Ok(Answer::Done));
    world.run(2);
    assert_eq!(world.status().servers.len(), 3);
    assert_eq!(world.beat(3), Err(Refusal::Impostor));
}

#[test]
fn a_client_may_end_only_its_own_session_and_operate_on_nothing() {
    let mut world = World::formed(3);
    let (mine, theirs) = (world.open(), world.open());
    let drain = Request::Operate { server: "meta0".into(), verb: Verb::Drain };
    for asker in [Identity::Guest, Identity::Session(mine)] {
        assert_eq!(world.ask(asker, Request::EndSession(theirs)), Err(Refusal::Denied));
        assert_eq!(world.ask(asker, drain.clone()), Err(Refusal::Denied));
        let close = Request::Enrol { opening: Vec::new(), closing: vec![theirs] };
        assert_eq!(world.ask(asker, close), Err(Refusal::Denied));
    }
    assert_eq!(world.ask(Identity::Session(mine), Request::EndSession(mine)), Ok(Answer::Done));
}

#[test]
fn managers_that_lost_all_their_disks_do_not_adopt_the_old_servers() {
    let mut world = World::formed(3);
    world.servers.get_mut(&0).unwrap().seen.formation = Some(8);
    assert_eq!(world.beat(0), Err(Refusal::Stranger));
}

#[test]
fn a_level_comes_on_only_when_asked_for_and_every_disk_is_pledged_to_it() {
    let mut world = World::formed(3);
    let held_back = |why: &str| Err(Refusal::HeldBack(vec![why.into()]));
    let waits_for = |world: &mut World| world.status().next_level.map(|next| next.obstacles);
    assert_eq!(waits_for(&mut world), None);

    world.servers.iter_mut().for_each(|(&id, server)| server.is_upgraded = id != 2);
    world.run(1);
    let behind = format!("meta2 runs v, for level {NOW}");
    assert_eq!(world.ask(OPERATOR, Request::SwitchOn(NEXT)), held_back(&behind));

    world.servers.get_mut(&2).unwrap().is_upgraded = true;
    world.run(1);
    assert_eq!((waits_for(&mut world), world.status().level), (Some(vec![]), Switch::at(NOW)));
    assert_eq!(world.ask(Identity::Guest, Request::SwitchOn(NEXT)), Err(Refusal::Denied));
    world.silent.insert(1);
    world.run(10);
    assert_eq!(world.ask(OPERATOR, Request::SwitchOn(NEXT)), held_back("meta1 is down"));
    world.silent.clear();
    world.run(1);
    assert_eq!(world.ask(OPERATOR, Request::SwitchOn(NEXT)), Ok(Answer::Done));

    // One is rolled back before it hears of that.
    world.servers.iter_mut().for_each(|(&id, server)| server.pledged = (id != 2).then_some(NEXT));
    world.servers.get_mut(&2).unwrap().is_upgraded = false;
    assert_eq!(world.beat(2), Err(Refusal::OtherLevel(NEXT)));
    world.silent.insert(2);
    world.fail_over();
    world.run(90);
    assert_eq!(world.status().level, Switch { active: NOW, target: NEXT });

    world.silent.clear();
    world.servers.get_mut(&2).unwrap().is_upgraded = true;
    world.run(1);
    assert_eq!(waits_for(&mut world), Some(vec!["meta2 has not marked its disk".into()]));
    world.servers.get_mut(&2).unwrap().pledged = Some(NEXT);
    world.run(1);
    assert_eq!((waits_for(&mut world), world.status().level), (None, Switch::at(NEXT)));
    assert_eq!(world.ask(OPERATOR, Request::SwitchOn(NEXT)), Ok(Answer::Done));
    assert_eq!(world.ask(OPERATOR, Request::SwitchOn(NOW)), Err(Refusal::NoWayBack(NEXT)));
}

#[test]
fn a_reason_outlasts_a_failover_and_ends_with_the_maintenance() {
    let mut world = World::formed(3);
    let (server, reason) = ("meta1".into(), "new fans".to_owned());
    let maintain = Request::OperateFor { server, verb: Verb::Maintain, reason: reason.clone() };
    assert_eq!(world.ask(Identity::Guest, maintain.clone()), Err(Refusal::Denied));
    assert_eq!(world.ask(OPERATOR, maintain), Ok(Answer::Done));
    world.fail_over();
    let reasons = world.ask(Identity::Guest, Request::Reasons);
    assert_eq!(reasons, Ok(Answer::Reasons([(NodeId(1), reason)].into())));

    assert_eq!(world.operate("meta1", Verb::Resume), Ok(Answer::Done));
    assert_eq!(world.operate("meta1", Verb::Maintain), Ok(Answer::Done));
    assert_eq!(world.ask(Identity::Guest, Request::Reasons), Ok(Answer::Reasons([].into())));
}

#[test]
fn managers_that_have_gone_back_stay_stopped_under_a_leader_that_has_not_heard_the_witness() {
    let mut world = World::formed(3);
    world.servers.get_mut(&2).unwrap().seen.fences += 1;
    assert_eq!(world.beat(2), Err(Refusal::NotReady));
    world.silent = [0, 1, 2].into();
    world.run(1);
    world.fail_over();
    assert_eq!(world.beat(0), Err(Refusal::NotReady));
}

#[test]
fn a_new_leader_denies_no_backup_before_it_has_heard_the_shards() {
    let (mut world, object_server) = (World::formed(3), Identity::Session(SessionId(1)));
    world.fail_over();
    assert_eq!(world.ask(object_server, Request::Recovery), Err(Refusal::NotReady));
    world.run(1);
    assert!(matches!(world.ask(object_server, Request::Recovery), Ok(Answer::Recovery(_))));
}
