//! How file data is held back while many sessions have some.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use shoal_proto::data::{Extent, Source};
use shoal_proto::flow::CREDIT_QUANTUM;
use shoal_session::Credit;

use crate::*;

/// Led by server 2. Only commits go there.
const DATA_SHARD: ShardId = ShardId(2);

/// Sessions that all have server 0 for their relay.
pub async fn neighbours(world: &World, count: usize) -> Vec<Session> {
    let mut sessions = Vec::new();
    for _ in 0..count {
        sessions.push(world.open(RoutePolicy::Relay).await.0);
        for _ in 1..SERVERS {
            world.open(RoutePolicy::Relay).await;
        }
    }
    sessions
}

fn create_as(caller: Caller, session: &Session) -> impl Future<Output = Outcome> + use<> {
    create_at(SHARD, caller, session)
}

fn create_at(
    shard: ShardId,
    caller: Caller,
    session: &Session,
) -> impl Future<Output = Outcome> + use<> {
    let (name, node) = (Name::new(b"restart").unwrap(), NewNode::new(Kind::File, 0o644));
    let create = Change::Create { dir: FileId::ROOT, name, node, open: None };
    session.change(shard, caller, Vec::new(), create)
}

fn create(session: &Session) -> impl Future<Output = Outcome> + use<> {
    create_as(Caller::root(), session)
}

fn other_job() -> Caller {
    Caller { job: "other".into(), ..Caller::root() }
}

/// 200 sessions of one relay, so a wave of 1,194 ms, each with so many creates at once. Returns those.
async fn checkpoint_of(creates_at_once: usize) -> (World, Vec<Session>, Vec<Delivery>) {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 201).await;
    for session in &sessions[..200] {
        (0..creates_at_once).for_each(|_| drop(create(session)));
    }
    let creates = arrivals(&mut world, 2 * MOMENT).await;
    assert_eq!(creates.len(), 200 * creates_at_once);
    (world, sessions, creates)
}

/// The sessions are mounts, and the first half have just had a create answered. Returns the others'.
async fn checkpoint() -> (World, Vec<Session>, Vec<Delivery>) {
    let (world, sessions, mut creates) = checkpoint_of(1).await;
    let early = creates.extract_if(.., |create| create.request().0 < sessions[100].id());
    early.for_each(|create| world.reply(&create, Ok(Answer::Done)));
    sleep(2 * MOMENT).await;
    (world, sessions, creates)
}

/// Has each session commit a mebibyte, on credit.
fn write(sessions: &[Session]) {
    for session in sessions {
        let session = session.clone();
        let extent = Extent { offset: 0, source: Source::Inline(vec![0; 1 << 20].into()) };
        tokio::spawn(async move {
            let _credit = session.await_credit(1 << 20).await;
            commit(&session, DATA_SHARD, vec![extent]).await
        });
    }
}

/// The first session's data waits for credit.
async fn behind_a_full_window() -> (World, Vec<Session>) {
    let (mut world, sessions, _unanswered) = checkpoint().await;
    write(&sessions[1..17]);
    assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 16);
    write(&sessions[..1]);
    assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 0);
    (world, sessions)
}

#[tokio::test(start_paused = true)]
async fn a_session_whose_other_transfer_is_stuck_gives_back_the_credit_of_its_commits() {
    let (mut world, sessions, _unanswered) = checkpoint().await;
    for session in &sessions[..16] {
        let session = session.clone();
        tokio::spawn(async move { std::mem::forget(session.await_credit(1).await) });
    }
    write(&sessions[..20]);
    let window = arrivals(&mut world, 50 * MOMENT).await;
    window[..4].iter().for_each(|commit| world.reply(commit, Ok(Answer::Done)));
    assert_eq!((window.len(), arrivals(&mut world, 5 * MOMENT).await.len()), (16, 4));
}

#[tokio::test(start_paused = true)]
async fn files_that_close_one_by_one_share_a_few_demands_and_all_get_credit() {
    let (mut world, sessions, _unanswered) = checkpoint().await;
    write(&sessions[1..20]);
    let window = arrivals(&mut world, 2 * MOMENT).await;
    let (mount, sent) = (&sessions[0], sessions[0].sent());
    let mut closes = Vec::new();
    for _ in 0..21 {
        let mount = mount.clone();
        closes.push(tokio::spawn(async move { mount.await_credit(4096).await.is_some() }));
        sleep(MOMENT / 10).await;
    }
    assert!(mount.sent() - sent <= 5, "{}", mount.sent() - sent);
    window.iter().for_each(|commit| world.reply(commit, Ok(Answer::Done)));
    arrivals(&mut world, 10 * MOMENT).await;
    for close in closes {
        assert!(close.is_finished() && close.await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowds_data_waits_for_no_create_but_comes_a_window_at_a_time() {
    let (mut world, sessions, mut creates) = checkpoint_of(8).await;
    let early = creates.extract_if(.., |create| create.request().0 < sessions[100].id());
    early.for_each(|create| world.reply(&create, Ok(Answer::Done)));
    sleep(2 * MOMENT).await;
    write(&sessions[..20]);
    let window = arrivals(&mut world, 4 * MOMENT).await;
    assert_eq!((window.len(), arrivals(&mut world, 26 * MOMENT).await.len()), (16, 0));
    world.reply(&window[0], Ok(Answer::Done));
    assert_eq!(arrivals(&mut world, 5 * MOMENT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn sessions_that_write_between_their_creates_wait_once_and_then_ask_for_no_credit() {
    let (mut world, sessions, _unanswered) = checkpoint().await;
    let writers = &sessions[..15];
    write(writers);
    let commits = arrivals(&mut world, 10 * MOMENT).await;
    commits.iter().for_each(|commit| world.reply(commit, Ok(Answer::Done)));
    sleep(2 * MOMENT).await;
    for _ in 0..10 {
        let created = futures_util::future::join_all(writers.iter().map(create));
        for create in arrivals(&mut world, 2 * MOMENT).await {
            world.reply(&create, Ok(Answer::Done));
        }
        created.await;
        for writer in writers {
            assert!(writer.await_credit(4096).await.is_none());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_holds_back_no_other_jobs_data() {
    let (mut world, sessions, _unanswered) = checkpoint().await;
    write(&sessions[..20]);
    for pause in [Duration::ZERO, 20 * MOMENT] {
        arrivals(&mut world, pause).await;
        tokio::join!(create_as(other_job(), &sessions[200]), world.answer_next());
        assert!(sessions[200].await_credit(1 << 20).await.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn one_client_holds_back_no_data_of_its_own_job_however_it_tries() {
    let mut world = World::start().await;
    let [busy, writer] = &neighbours(&world, 2).await[..] else { panic!() };
    busy.suspect_congestion();
    for _ in 0..100 {
        (0..8).for_each(|_| drop(busy.query(SHARD, Caller::root(), Vec::new(), Query::Report)));
        drop(create(busy));
        let busy = busy.clone();
        tokio::spawn(async move {
            busy.suspect_congestion();
            std::mem::forget(busy.await_credit(1 << 30).await);
        });
        arrivals(&mut world, MOMENT / 10).await;
    }
    arrivals(&mut world, MOMENT).await;
    let created = create(writer);
    let own = arrivals(&mut world, MOMENT).await;
    own.iter().for_each(|create| world.reply(create, Ok(Answer::Done)));
    created.await;
    let began = Instant::now();
    writer.suspect_congestion();
    writer.await_credit(4096).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_makes_files_all_the_time_is_a_crowd_once() {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 40).await;
    let mut waits = Vec::new();
    for pause in [30, 30, 200, 30] {
        let creates = Vec::from_iter(sessions.iter().map(create));
        for _ in &sessions {
            world.answer_next().await;
        }
        futures_util::future::join_all(creates).await;
        waits.push(sessions[0].await_credit(4096).await.is_some());
        sleep(pause * MOMENT).await;
    }
    assert_eq!(waits, [true, false, false, true]);
}

#[tokio::test(start_paused = true)]
async fn data_that_a_recall_waits_for_goes_at_once_however_full_the_window() {
    let (mut world, sessions) = behind_a_full_window().await;
    sessions[0].hurry();
    assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 1);
    tokio::join!(create(&sessions[0]), world.answer_next());
    write(&sessions[..1]);
    assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn data_that_waits_for_a_dead_relay_goes_by_another() {
    let (mut world, _sessions) = behind_a_full_window().await;
    world.net.cut(ip(0), None);
    let is_data = |delivery: &Delivery| delivery.shard == DATA_SHARD;
    assert!(arrivals(&mut world, Duration::from_millis(2500)).await.iter().any(is_data));
}

#[tokio::test(start_paused = true)]
async fn a_session_that_has_filled_its_room_with_other_requests_can_still_commit() {
    let (mut world, session) = start().await;
    let query = || drop(session.query(SHARD, Caller::root(), Vec::new(), Query::Report));
    (0..5000).for_each(|_| query());
    assert_eq!(arrivals(&mut world, 2 * MOMENT).await.len(), 4096);
    write(&[session]);
    assert!(arrivals(&mut world, 2 * MOMENT).await.iter().any(|it| it.shard == DATA_SHARD));
}

/// The credit that has been granted, and whose each is.
type Admitted = Arc<Mutex<Vec<(usize, Credit, Session)>>>;

/// Has each session, which suspects congestion, wait to move a quantum.
async fn stand_in_line(sessions: &[Session]) -> Admitted {
    let admitted = Admitted::default();
    for (number, session) in sessions.iter().cloned().enumerate() {
        let admitted = admitted.clone();
        session.suspect_congestion();
        tokio::spawn(async move {
            let credit = session.await_credit(CREDIT_QUANTUM).await;
            admitted.lock().extend(credit.map(|credit| (number, credit, session)));
        });
        sleep(MOMENT / 10).await;
    }
    admitted
}

/// Ends the transfers after `span`, and says whose they were.
async fn move_objects(admitted: &Admitted, span: Duration) -> BTreeSet<usize> {
    sleep(span).await;
    admitted.lock().drain(..).map(|(number, ..)| number).collect()
}

#[tokio::test(start_paused = true)]
async fn the_window_grows_while_credit_comes_back_promptly_and_shrinks_while_it_does_not() {
    let world = World::start().await;
    let sessions = neighbours(&world, 100).await;
    let admitted = stand_in_line(&sessions).await;
    let mut waves = Vec::new();
    for span in [MOMENT, MOMENT, 200 * MOMENT, 200 * MOMENT, 200 * MOMENT] {
        waves.push(move_objects(&admitted, span).await.len());
    }
    assert_eq!(waves, [8, 16, 32, 8, 8]);
}

#[tokio::test(start_paused = true)]
async fn a_session_asks_again_only_while_credit_is_scarce() {
    let world = World::start().await;
    let sessions = neighbours(&world, 8).await;
    let _admitted = stand_in_line(&sessions).await;
    let asks = async |session| {
        tokio::time::timeout(MOMENT, Session::await_credit(session, 1)).await.is_err()
    };
    assert_eq!([asks(&sessions[0]).await, asks(&sessions[7]).await], [false, true]);
}

#[tokio::test(start_paused = true)]
async fn the_line_keeps_its_order_through_heartbeats() {
    let world = World::start().await;
    let sessions = neighbours(&world, 30).await;
    let admitted = stand_in_line(&sessions).await;
    assert_eq!(move_objects(&admitted, Duration::from_secs(8)).await, (0..8).collect());
    assert_eq!(move_objects(&admitted, Duration::from_secs(8)).await, (8..16).collect());
    assert_eq!(move_objects(&admitted, MOMENT).await, (16..24).collect());
}

#[tokio::test(start_paused = true)]
async fn a_job_has_its_share_at_once_however_long_the_line_of_another_and_whatever_that_holds() {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 42).await;
    for session in &sessions[36..] {
        tokio::join!(create_as(other_job(), session), world.answer_next());
    }
    let admitted = stand_in_line(&sessions).await;
    let first = move_objects(&admitted, Duration::from_secs(1)).await;
    assert_eq!(first, (0..8).chain(36..40).collect());
    assert_eq!(move_objects(&admitted, MOMENT).await, (8..14).chain(40..42).collect());
}

#[tokio::test(start_paused = true)]
async fn credit_that_never_comes_back_stops_nobody_for_good() {
    let world = World::start().await;
    let admitted = stand_in_line(&neighbours(&world, 12).await).await;
    assert_eq!(move_objects(&admitted, Duration::from_secs(11)).await.len(), 12);
}

#[tokio::test(start_paused = true)]
async fn objects_wait_neither_for_a_dead_relay_nor_for_want_of_any() {
    for (dead, limit) in [(0..1, 2), (0..SERVERS, 60)] {
        let (world, session) = start().await;
        dead.for_each(|server| world.net.cut(ip(server), None));
        let admitted = stand_in_line(&[session]).await;
        assert_eq!(move_objects(&admitted, Duration::from_secs(limit)).await.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_waits_for_dead_servers_holds_up_no_other_of_its_session() {
    let (_world, session) = start().await;
    session.suspect_congestion();
    let _stuck = session.await_credit(CREDIT_QUANTUM).await.unwrap();
    session.suspect_congestion();
    let next = tokio::time::timeout(HEARTBEAT_PERIOD + MOMENT, session.await_credit(1));
    assert!(next.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn objects_that_a_recall_waits_for_go_at_once_however_full_the_window() {
    let world = World::start().await;
    let sessions = neighbours(&world, 9).await;
    let admitted = stand_in_line(&sessions).await;
    sessions[8].hurry();
    assert!(move_objects(&admitted, MOMENT).await.contains(&8));
}

#[tokio::test(start_paused = true)]
async fn a_crowds_data_leaves_a_relay_that_is_behind_and_its_sessions_return_in_a_lull() {
    let (mut world, sessions, creates) = checkpoint().await;
    creates.iter().for_each(|create| world.reply(create, Ok(Answer::Done)));
    let away = || sessions.iter().filter(|it| it.relay() != Some(NodeId(0))).count();
    for (accusers, writers, expected) in [(1..2, 0..5, 0), (1..3, 5..10, 5)] {
        world.relays[accusers].iter().for_each(|relay| relay.accuse(NodeId(0)));
        sleep(MOMENT).await;
        write(&sessions[writers]);
        let commits = arrivals(&mut world, 5 * MOMENT).await;
        assert_eq!((commits.len(), away()), (5, expected));
        commits.iter().for_each(|commit| world.reply(commit, Ok(Answer::Done)));
    }
    for _ in 0..7 {
        sessions[5..10].iter().for_each(|it| drop(change(it, SHARD)));
        let calls = arrivals(&mut world, MOMENT).await;
        calls.iter().for_each(|call| world.reply(call, Ok(Answer::Done)));
        sleep(Duration::from_secs(5)).await;
    }
    assert_eq!(away(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_falls_behind_sends_away_its_line_and_keeps_the_data_that_it_has() {
    let (mut world, sessions) = behind_a_full_window().await;
    world.relays[1..3].iter().for_each(|relay| relay.accuse(NodeId(0)));
    assert_eq!(arrivals(&mut world, 5 * MOMENT).await.len(), 1);
    let is_away = |it: &Session| it.relay() != Some(NodeId(0));
    assert!(is_away(&sessions[0]) && !sessions[1..].iter().any(is_away));
}
