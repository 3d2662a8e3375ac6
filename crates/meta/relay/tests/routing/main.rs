//! The way of requests, replies and recalls between sessions and shards, on simulated time.

mod credit;
mod lookups;
mod managers;
mod sharing;
mod world;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_config::RoutePolicy;
use shoal_proto::data::Extent;
use shoal_proto::flow::Class;
use shoal_proto::lock::{
    FencingToken, FileLock, Grant, LockFamily, LockKey, LockMode, Recall, Release, Releases,
    Renewed, Stamp,
};
use shoal_proto::meta::{
    Answer, Body, Change, Commit, CommitMode, FromShard, NewNode, Query, Refusal, XattrMode,
};
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, EVICTION_TIMEOUT, HEARTBEAT_PERIOD};
use shoal_proto::{
    Caller, CapabilityKey, Errno, FileId, Kind, Name, NodeId, Rights, ShardId, Slot, Term,
};
use shoal_relay::{Inbound, Outbound};
use shoal_session::{Notice, Outcome, Session};
use tokio::time::{Instant, sleep, timeout};
use world::{CLIENTS, Delivery, SERVERS, World, ip};

/// Led by server 1, whereas the first session's relay is server 0.
const SHARD: ShardId = ShardId(1);
const MOMENT: Duration = Duration::from_millis(10);

fn change_of(bytes: usize) -> Change {
    let (name, value) = (Bytes::new(), Some(vec![0; bytes].into()));
    Change::SetXattr { file: FileId::ROOT, name, value, mode: XattrMode::Either }
}

fn change(session: &Session, shard: ShardId) -> impl Future<Output = Outcome> + use<> {
    session.change(shard, Caller::root(), Vec::new(), change_of(0))
}

fn commit(
    session: &Session,
    shard: ShardId,
    extents: Vec<Extent>,
) -> impl Future<Output = Outcome> + use<> {
    let capability = CapabilityKey([0; 32]).issue(session.id(), FileId::ROOT, Rights::WRITE);
    let (mode, holes) = (CommitMode::Write, Vec::new());
    let commit = Commit { mode, holes, extents, ..Commit::default() };
    let change =
        Change::Commit { capability, commit, token: FencingToken::CREATOR, is_last: false };
    session.change(shard, Caller::root(), Vec::new(), change)
}

fn slot(delivery: &Delivery) -> Slot {
    let Body::Change(slot, _) = delivery.request().1.body else { panic!("a query has no slot") };
    slot
}

async fn arrivals(world: &mut World, within: Duration) -> Vec<Delivery> {
    sleep(within).await;
    Vec::from_iter(std::iter::from_fn(|| world.deliveries.try_recv().ok()))
}

async fn start() -> (World, Session) {
    let world = World::start().await;
    let (session, _) = world.open(RoutePolicy::Relay).await;
    (world, session)
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_told_whether_a_request_came_alone() {
    let (mut world, session) = start().await;
    for (count, class) in [(1, Class::Interactive), (3, Class::Batch)] {
        let _calls = Vec::from_iter((0..count).map(|_| change(&session, SHARD)));
        for _ in 0..count {
            let Inbound::Request(.., told) = world.next().await.input else { panic!() };
            assert_eq!(told.class, class);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_request_is_not_delayed() {
    let (mut world, session) = start().await;
    let began = Instant::now();
    let call = session.query(SHARD, Caller::root(), Vec::new(), Query::Report);

    assert_eq!(world.answer_next().await.server, 1);
    assert_eq!(call.await.result, Ok(Answer::Done));
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_storm_costs_each_client_one_packet_and_the_servers_few_more() {
    const SESSIONS: u64 = 400;
    let (mut world, mut sessions, mut calls) = (World::start().await, Vec::new(), Vec::new());
    for _ in 0..SESSIONS {
        sessions.push(world.open(RoutePolicy::Auto).await.0);
    }
    sleep(MOMENT).await;
    let before = (world.net.packets_from(ip(CLIENTS)), world.packets_from_servers());

    for session in &sessions {
        calls.extend((0..21).map(|rank| change(session, ShardId(rank % u16::from(SERVERS)))));
        tokio::task::yield_now().await;
    }
    for _ in 0..calls.len() {
        world.answer_next().await;
        tokio::task::yield_now().await;
    }
    for call in calls {
        assert_eq!(call.await.result, Ok(Answer::Done));
    }

    // A few heartbeats fall into the storm.
    let from_clients = world.net.packets_from(ip(CLIENTS)) - before.0;
    assert!(from_clients < SESSIONS * 11 / 10, "{from_clients}");
    let from_servers = world.packets_from_servers() - before.1;
    assert!(from_servers < SESSIONS * 4, "{from_servers} packets for {} requests", SESSIONS * 21);
}

#[tokio::test(start_paused = true)]
async fn lone_requests_linger_longer_among_many_of_their_kind_and_not_beside_a_batch() {
    for (crowd, each, expected) in [(500, 1, 9..14), (5, 100, 45..101)] {
        let mut world = World::start().await;
        let sessions = credit::neighbours(&world, crowd + 100).await;
        let (crowd, latecomers) = sessions.split_at(crowd);
        crowd.iter().for_each(|it| (0..each).for_each(|_| drop(change(it, SHARD))));
        assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 500);
        let mut batches = 0;
        for session in latecomers {
            drop(change(session, SHARD));
            batches += usize::from(!arrivals(&mut world, MOMENT / 10).await.is_empty());
        }
        assert!(expected.contains(&batches), "{batches} batches beside {} sessions", crowd.len());
    }
}

#[tokio::test(start_paused = true)]
async fn the_relay_repeats_a_request_to_a_new_leader_without_the_client() {
    let (mut world, session) = start().await;
    let (began, call) = (session.env().now(), change(&session, SHARD));
    let first = world.next().await;
    world.net.cut(ip(1), None);
    sleep(Duration::from_secs(1)).await;

    let (elected, sent) = (Instant::now(), session.sent());
    world.emit(2, SHARD, Outbound::Leading(Term(2)));
    let second = world.answer_next().await;
    assert_eq!((second.server, second.request()), (2, first.request()));
    assert_eq!(call.await.sent, began);
    assert_eq!((elected.elapsed(), session.sent()), (Duration::ZERO, sent));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_cannot_win_requests_back() {
    let (mut world, session) = start().await;
    world.emit(2, SHARD, Outbound::Leading(Term(2)));
    for _ in 0..100 {
        sleep(Duration::from_millis(130)).await;
        let _call = change(&session, SHARD);
        assert_eq!(world.answer_next().await.server, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_for_a_shard_to_have_a_leader() {
    let (mut world, session) = start().await;
    let call = change(&session, ShardId(9));
    sleep(Duration::from_secs(1)).await;
    world.emit(3, ShardId(9), Outbound::Leading(Term(1)));

    let too_early = world.next().await;
    world.reply(&too_early, Err(Refusal::NotLeader));
    let refused = Instant::now();
    world.answer_next().await;
    assert_eq!(call.await.result, Ok(Answer::Done));
    assert!(refused.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_relay_dies_silently_repeats_through_another() {
    let (mut world, session) = start().await;
    let call = change(&session, SHARD);
    let first = world.next().await;
    world.net.cut(ip(0), None);
    let died = Instant::now();

    assert_eq!(world.answer_next().await.request(), first.request());
    assert_eq!(call.await.result, Ok(Answer::Done));
    assert!(died.elapsed() <= CONNECTION_TIMEOUT / 2, "{:?}", died.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_relay_dies_with_its_rack_waits_for_no_connection_to_time_out() {
    for neighbour in 2..SERVERS {
        let (mut world, session) = start().await;
        [0, neighbour].into_iter().for_each(|server| world.net.cut(ip(server), None));
        let (died, call) = (Instant::now(), change(&session, SHARD));
        world.answer_next().await;
        assert_eq!(call.await.result, Ok(Answer::Done));
        assert!(died.elapsed() <= CONNECTION_TIMEOUT * 2 / 3, "{:?}", died.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_is_not_repeated_while_its_relay_lives_and_its_shard_is_slow() {
    let (mut world, session) = start().await;
    let _call = change(&session, SHARD);
    assert_eq!(arrivals(&mut world, 2 * CONNECTION_TIMEOUT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_once_met_silence_everywhere_is_later_as_quick_as_any() {
    let (mut world, session) = start().await;
    world.net.cut(ip(CLIENTS), None);
    let call = change(&session, SHARD);
    sleep(5 * CONNECTION_TIMEOUT).await;
    world.net.heal();
    world.answer_next().await;
    call.await;
    sleep(Duration::from_secs(60)).await;
    while world.deliveries.try_recv().is_ok() {}

    world.net.cut(ip(0), Some(ip(CLIENTS)));
    let (died, _call) = (Instant::now(), change(&session, SHARD));
    world.answer_next().await;
    assert!(died.elapsed() <= CONNECTION_TIMEOUT + Duration::from_secs(1), "{:?}", died.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_from_the_old_relay_does_not_steal_the_reply() {
    let (mut world, session) = start().await;
    world.net.cut(ip(0), Some(ip(CLIENTS)));
    let call = change(&session, SHARD);
    let by_new_relay = world.next().await;
    world.net.heal();
    assert_eq!(world.next().await.request(), by_new_relay.request());

    let answered = Instant::now();
    world.reply(&by_new_relay, Ok(Answer::Done));
    call.await;
    assert_eq!(answered.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_relay_cannot_reach_the_leader_finds_one_that_can() {
    let (mut world, session) = start().await;
    sleep(Duration::from_secs(10)).await;
    world.net.cut(ip(0), Some(ip(1)));
    let (began, call) = (Instant::now(), change(&session, SHARD));

    world.answer_next().await;
    assert_eq!(call.await.result, Ok(Answer::Done));
    assert!(began.elapsed() < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn a_reply_lost_between_servers_is_asked_for_again_when_the_link_is_back() {
    let (mut world, session) = start().await;
    let call = session.change(SHARD, Caller::root(), Vec::new(), change_of(1 << 20));
    let first = world.next().await;
    world.net.cut(ip(0), Some(ip(1)));
    world.reply(&first, Ok(Answer::Done));
    sleep(CONNECTION_TIMEOUT + MOMENT).await;
    world.net.heal();
    let healed = Instant::now();

    assert_eq!(world.answer_next().await.request(), first.request());
    assert_eq!(call.await.result, Ok(Answer::Done));
    assert!(healed.elapsed() < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn a_refused_burst_is_repeated_ever_less_often_and_in_one_packet() {
    let (mut world, session) = start().await;
    let (began, before, mut attempts) = (Instant::now(), world.net.packets_from(ip(CLIENTS)), 0);
    let burst = Vec::from_iter((0..21).map(|_| change(&session, SHARD)));
    while began.elapsed() < Duration::from_secs(10) {
        for _ in &burst {
            let attempt = world.next().await;
            world.reply(&attempt, Err(Refusal::Overloaded));
        }
        attempts += 1;
    }
    assert!((8..20).contains(&attempts), "{attempts}");
    // The others are heartbeats.
    assert!(world.net.packets_from(ip(CLIENTS)) - before <= attempts + 3);
    for _ in &burst {
        world.answer_next().await;
    }
    for call in burst {
        assert_eq!(call.await.result, Ok(Answer::Done));
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_gives_up_only_long_after_any_failover() {
    let (mut world, session) = start().await;
    let began = Instant::now();
    let call = session.query(SHARD, Caller::root(), Vec::new(), Query::Report);
    assert_eq!(call.await.result, Err(Errno::TimedOut.into()));

    assert!(began.elapsed() >= Duration::from_secs(120));
    let copies = std::iter::from_fn(|| world.deliveries.try_recv().ok()).count();
    assert!((5..40).contains(&copies), "{copies}");
}

#[tokio::test(start_paused = true)]
async fn a_call_gives_up_also_while_it_loses_one_relay_after_another() {
    let (world, session) = start().await;
    world.net.cut(ip(CLIENTS), None);
    let (began, call) =
        (Instant::now(), session.query(SHARD, Caller::root(), Vec::new(), Query::Report));

    let outcome = tokio::time::timeout(Duration::from_secs(140), call).await.unwrap();
    assert_eq!(outcome.result, Err(Errno::TimedOut.into()));
    assert!(began.elapsed() >= Duration::from_secs(120));
}

#[tokio::test(start_paused = true)]
async fn a_change_gives_up_only_once_its_shard_has_taken_a_later_one_in_its_slot() {
    for is_revoked in [true, false] {
        let (mut world, session) = start().await;
        let mut call = Box::pin(change(&session, SHARD));
        let first = world.next().await;
        let is_later = |it: &&Delivery| it.request().1.seq > first.request().1.seq;
        let copies = arrivals(&mut world, Duration::from_secs(119)).await;
        assert!((5..40).contains(&copies.len()) && !copies.iter().any(|it| is_later(&it)));
        assert!(timeout(Duration::from_secs(200), &mut call).await.is_err());

        let copies = arrivals(&mut world, MOMENT).await;
        let answered = copies.iter().rfind(|it| is_later(it) == is_revoked).unwrap();
        assert_eq!(slot(answered), slot(&first));
        world.reply(answered, Ok(Answer::Done));
        let expected = if is_revoked { Err(Errno::TimedOut.into()) } else { Ok(Answer::Done) };
        assert_eq!(call.await.result, expected);
        assert!(arrivals(&mut world, Duration::from_secs(60)).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_change_keeps_its_slot_until_it_is_answered() {
    let (mut world, session) = start().await;
    drop(change(&session, SHARD));
    let abandoned = world.next().await;

    let call = change(&session, SHARD);
    assert_eq!((slot(&abandoned), slot(&world.answer_next().await)), (Slot(0), Slot(1)));
    call.await;
    world.reply(&abandoned, Ok(Answer::Done));
    sleep(MOMENT).await;
    let _call = change(&session, SHARD);
    assert_eq!(slot(&world.next().await), Slot(0));
}

#[tokio::test(start_paused = true)]
async fn a_change_waits_for_a_slot_and_holds_up_no_other_shard() {
    let (mut world, session) = start().await;
    let commit = |_| commit(&session, SHARD, Vec::new());
    let is_commit =
        |it: &Delivery| matches!(it.request().1.body, Body::Change(_, Change::Commit { .. }));

    // The last 32 slots are for commits alone.
    let _changes = Vec::from_iter((0..=Slot::COUNT - 32).map(|_| change(&session, SHARD)));
    let (_commits, mut held) = (Vec::from_iter((0..=32).map(commit)), Vec::new());
    for number in 0..Slot::COUNT {
        let call = world.next().await;
        assert_eq!((slot(&call), is_commit(&call)), (Slot(number), number >= Slot::COUNT - 32));
        held.push(call);
    }
    let _elsewhere = change(&session, ShardId(2));
    assert_eq!(world.next().await.shard, ShardId(2));

    for freed in [&held[250], &held[7]] {
        world.reply(freed, Ok(Answer::Done));
        let parked = world.next().await;
        assert_eq!((slot(&parked), is_commit(&parked)), (slot(freed), is_commit(freed)));
        assert!(parked.request().1.seq > freed.request().1.seq);
    }
}

#[tokio::test(start_paused = true)]
async fn recalls_releases_and_peers_find_their_way() {
    let mut world = World::start().await;
    let (session, mut recalls) = world.open(RoutePolicy::Relay).await;
    let _call = change(&session, SHARD);
    world.answer_next().await;
    let locks = vec![Release {
        key: LockKey::Inode(FileId::ROOT),
        stamp: Stamp { term: shoal_proto::Term(1), serial: 0 },
    }];
    let recall = Recall::CacheLocks(locks.clone());

    world.emit(1, SHARD, Outbound::Client(session.id(), FromShard::Recall(recall.clone())));
    assert_eq!(recalls.next().await, Some(Notice::Recall(SHARD, recall.clone())));
    // Also from a server that has never heard of the session.
    world.emit(3, ShardId(3), Outbound::Broadcast(session.id(), recall.clone()));
    assert_eq!(recalls.next().await, Some(Notice::Recall(ShardId(3), recall)));
    let locks = Releases::CacheLocks(locks);
    session.release(SHARD, locks.clone());
    let Delivery { server: 1, input: Inbound::Release(_, released), .. } = world.next().await
    else {
        panic!()
    };
    assert_eq!(released, locks);

    world.emit(1, SHARD, Outbound::Peer(ShardId(3), "prepare".into()));
    let Delivery { server: 3, input: Inbound::Peer(SHARD, message), .. } = world.next().await
    else {
        panic!()
    };
    assert_eq!(message, "prepare");
}

#[tokio::test(start_paused = true)]
async fn steady_traffic_goes_straight_to_the_leaders_but_a_burst_does_not() {
    let mut world = World::start().await;
    let (session, _) = world.open(RoutePolicy::Auto).await;
    let before = world.net.packets_from(ip(0));
    for round in 0..3 * 60 {
        let call = change(&session, ShardId(1 + round % 3));
        world.answer_next().await;
        call.await;
        sleep(MOMENT).await;
    }
    let relayed_to_each = (world.net.packets_from(ip(0)) - before) / 2 / 3;
    assert!((16..24).contains(&relayed_to_each), "{relayed_to_each}");

    world.net.cut(ip(CLIENTS), Some(ip(0)));
    let _burst = Vec::from_iter((0..21).map(|_| change(&session, SHARD)));
    sleep(MOMENT).await;
    assert_eq!(world.deliveries.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_mounts_checkpoints_earn_no_connections() {
    let mut world = World::start().await;
    let (session, _) = world.open(RoutePolicy::Auto).await;
    for _checkpoint in 0..5 {
        for rank in 0..21 {
            let call = change(&session, ShardId(1 + rank % 3));
            world.answer_next().await;
            call.await;
        }
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!([1, 2, 3].map(|server| world.clients_of(server)), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn steady_traffic_stays_with_the_relay_only_if_it_is_both_deep_and_slow() {
    for (depth, gap, is_relayed) in
        [(10, MOMENT, true), (4, MOMENT, false), (10, MOMENT / 10, false)]
    {
        let mut world = World::start().await;
        let (session, _) = world.open(RoutePolicy::Auto).await;
        (0..depth).for_each(|_| drop(change(&session, SHARD)));
        for _ in 0..300 {
            world.answer_next().await;
            sleep(gap).await;
            drop(change(&session, SHARD));
        }
        arrivals(&mut world, MOMENT).await;
        world.net.cut(ip(CLIENTS), Some(ip(0)));
        drop(change(&session, SHARD));
        assert_eq!(arrivals(&mut world, MOMENT).await.is_empty(), is_relayed, "{depth} {gap:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn renewals_cost_a_session_one_message_each_way_and_a_shard_one_for_each_relay() {
    const SESSIONS: u64 = 200;
    let (mut world, mut sessions) = (World::start().await, Vec::new());
    for _ in 0..SESSIONS {
        sessions.push(world.open(RoutePolicy::Auto).await);
    }
    let shards = Vec::from_iter((0..SERVERS.into()).map(ShardId));
    let before = world.packets_from_servers();
    for ten in sessions.chunks(10) {
        ten.iter().for_each(|(session, _)| session.renew(&shards));
        sleep(MOMENT / 2).await;
    }
    let mut requests = 0;
    for _ in 0..14 {
        for Delivery { server, shard, input } in arrivals(&mut world, MOMENT).await {
            let Inbound::Renew(relay, renewals) = input else { panic!("{input:?}") };
            let (epoch, stamp, locks, is_scarce, outdated) = Default::default();
            let grant = Grant { epoch, stamp, locks, is_scarce, outdated, shortfall_ms: 0 };
            let renew = |renewal| Renewed { renewal, shard, grant: grant.clone() };
            let renewed = renewals.into_iter().map(renew).collect();
            world.emit(server, shard, Outbound::Renewed(relay, renewed));
            requests += 1;
        }
    }
    assert_eq!(requests, SERVERS * SERVERS);
    for (session, notices) in &mut sessions {
        let notice = timeout(Duration::ZERO, notices.next()).await;
        let Ok(Some(Notice::Renewed(renewed))) = notice else { panic!("{notice:?}") };
        assert_eq!(renewed.len(), shards.len());
        assert!(renewed.iter().all(|it| it.renewal.session == session.id()));
    }
    let between_servers = world.packets_from_servers() - before - SESSIONS;
    assert!(between_servers < SESSIONS / 2, "{between_servers}");
}

#[tokio::test(start_paused = true)]
async fn idle_servers_send_each_other_little() {
    let world = World::start().await;
    let before = world.packets_from_servers();
    sleep(Duration::from_secs(100)).await;
    let pairs = u64::from(SERVERS * (SERVERS - 1));
    let each_second = (world.packets_from_servers() - before) as f64 / (100 * pairs) as f64;
    assert!(each_second < 5.0, "{each_second} packets a second from each server to each other");
}

#[tokio::test(start_paused = true)]
async fn heartbeats_and_maps_do_not_trouble_the_manager() {
    let (world, session) = start().await;
    sleep(2 * EVICTION_TIMEOUT).await;
    assert!(world.manager.lock().heard[&session.id()].elapsed() <= HEARTBEAT_PERIOD);

    world.manager.lock().change_map(|_| {});
    assert_eq!(session.refresh_map(2).await.epoch, 2);
    assert_eq!(session.refresh_map(3).await.epoch, 2);
    assert_eq!(world.manager.lock().requests, 1);
}

#[tokio::test(start_paused = true)]
async fn a_relay_cut_off_from_the_manager_gets_nobody_evicted() {
    let (world, session) = start().await;
    sleep(HEARTBEAT_PERIOD).await;
    {
        let mut manager = world.manager.lock();
        manager.deaf_to = Some(0);
        manager.change_map(|map| map.nodes.get_mut(&NodeId(0)).unwrap().up = false);
    }
    for _ in 0..60 {
        sleep(Duration::from_secs(1)).await;
        assert!(world.manager.lock().heard[&session.id()].elapsed() < EVICTION_TIMEOUT * 2 / 3);
    }
    assert_eq!(world.manager.lock().requests, 1, "it should have moved to another relay");
}

#[tokio::test(start_paused = true)]
async fn an_eviction_ends_calls_and_recalls() {
    let world = World::start().await;
    let (session, mut recalls) = world.open(RoutePolicy::Relay).await;
    let call = change(&session, SHARD);
    {
        let mut manager = world.manager.lock();
        let fences = Arc::make_mut(&mut manager.fences);
        fences.ended.insert(0..1);
        fences.version = 1;
    }

    assert_eq!(call.await.result, Err(Refusal::Evicted));
    assert!(session.is_ended());
    assert_eq!(recalls.next().await, None);
    assert_eq!(change(&session, SHARD).await.result, Err(Refusal::Evicted));
}

#[tokio::test(start_paused = true)]
async fn an_unlock_is_never_given_up_lest_it_be_applied_after_the_next_lock() {
    let (mut world, session) = start().await;
    let (family, mode) = (LockFamily::Flock, LockMode::Unlocked);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    let unlock = Change::Lock { file: FileId::ROOT, lock };
    let unlock = session.change(SHARD, Caller::root(), Vec::new(), unlock);
    let copies = arrivals(&mut world, Duration::from_secs(300)).await;
    world.reply(copies.last().unwrap(), Ok(Answer::Done));
    assert_eq!(unlock.await.result, Ok(Answer::Done));
}
