//! How file data is held back while many sessions have some.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_session::Pass;

use crate::*;

/// Sessions that all have server 0 for their relay.
async fn neighbours(world: &World, count: u8) -> Vec<Session> {
    let mut sessions = Vec::new();
    for _ in 0..count {
        sessions.push(world.open(RoutePolicy::Relay).await.0);
        for _ in 1..SERVERS {
            world.open(RoutePolicy::Relay).await;
        }
    }
    sessions
}

fn create(session: &Session) -> impl Future<Output = Outcome> + use<> {
    let (name, node) = (Name::new(b"restart").unwrap(), NewNode::new(Kind::File, 0o644));
    let create = Change::Create { dir: FileId::ROOT, name, node, open: None };
    session.change(SHARD, Caller::root(), Vec::new(), create)
}

/// Forty sessions of one relay, each with a burst of creates under way. The first twenty have had
/// one of them answered. Also returns the other creates.
async fn storm() -> (World, Vec<Session>, Vec<Delivery>) {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 40).await;
    sessions.iter().for_each(|session| (0..21).for_each(|_| drop(change(session, SHARD))));
    sleep(5 * MOMENT).await;
    let mut creates = Vec::from_iter(std::iter::from_fn(|| world.deliveries.try_recv().ok()));
    assert_eq!(creates.len(), 40 * 21);
    for session in &sessions[..20] {
        let at = creates.iter().position(|create| create.request().0 == session.id()).unwrap();
        world.reply(&creates.remove(at), Ok(Answer::Done));
    }
    sleep(20 * MOMENT).await;
    (world, sessions, creates)
}

/// Has each session send a mebibyte in its turn.
fn write_in_turn(sessions: &[Session]) {
    for session in sessions {
        let session = session.clone();
        tokio::spawn(async move {
            session.await_invitation(1 << 20).await;
            session.change(ShardId(2), Caller::root(), Vec::new(), change_of(1 << 20)).await
        });
    }
}

#[tokio::test(start_paused = true)]
async fn data_follows_a_storm_of_creates_a_window_at_a_time() {
    let (mut world, sessions, creates) = storm().await;
    write_in_turn(&sessions[..20]);
    assert_eq!(arrivals(&mut world, 10 * MOMENT).await.len(), 0);

    creates.iter().for_each(|create| world.reply(create, Ok(Answer::Done)));
    let window = arrivals(&mut world, 10 * MOMENT).await;
    assert_eq!(window.len(), 8);
    world.reply(&window[0], Ok(Answer::Done));
    assert_eq!(arrivals(&mut world, 5 * MOMENT).await.len(), 1);

    // Those that are never answered make room all the same.
    assert_eq!(arrivals(&mut world, 25 * MOMENT).await.len(), 8);
    assert_eq!(arrivals(&mut world, 25 * MOMENT).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_creates_one_file_after_another_prolongs_a_storm_but_not_for_ever() {
    let (mut world, sessions, creates) = storm().await;
    write_in_turn(&sessions[..1]);
    creates.iter().for_each(|create| world.reply(create, Ok(Answer::Done)));
    let mut made = 0;
    loop {
        let create = create(&sessions[39]);
        sleep(MOMENT).await;
        if world.answer_next().await.shard != SHARD {
            break;
        }
        create.await;
        made += 1;
    }
    assert!((21..60).contains(&made), "{made}");
}

#[tokio::test(start_paused = true)]
async fn data_waits_for_the_last_creates_of_a_slow_server() {
    let (mut world, sessions, others) = storm().await;
    (0..5).for_each(|_| drop(create(&sessions[39])));
    let last = arrivals(&mut world, 2 * MOMENT).await;
    write_in_turn(&sessions[..1]);
    others.iter().for_each(|other| world.reply(other, Ok(Answer::Done)));
    for create in last {
        assert_eq!(arrivals(&mut world, 7 * MOMENT).await.len(), 0);
        world.reply(&create, Ok(Answer::Done));
    }
    assert_eq!(arrivals(&mut world, 8 * MOMENT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_storm_holds_back_no_data_for_long_and_none_of_those_who_have_no_part_in_it() {
    let (mut world, sessions, _unanswered) = storm().await;
    write_in_turn(&[sessions[0].clone(), world.open(RoutePolicy::Relay).await.0]);
    assert_eq!(arrivals(&mut world, 10 * MOMENT).await.len(), 1);
    assert_eq!(arrivals(&mut world, Duration::from_secs(1)).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn data_does_not_wait_for_the_few_creates_that_a_dead_server_holds_up() {
    let (mut world, sessions, creates) = storm().await;
    write_in_turn(&sessions[..1]);
    let answered = creates.iter().enumerate().filter(|(number, _)| number % 8 != 0);
    answered.for_each(|(_, create)| world.reply(create, Ok(Answer::Done)));
    assert_eq!(arrivals(&mut world, 8 * MOMENT).await.len(), 0);
    assert_eq!(arrivals(&mut world, 12 * MOMENT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn data_that_a_reader_waits_for_goes_at_once_however_the_storm_goes_on() {
    let (mut world, sessions, creates) = storm().await;
    write_in_turn(&sessions[..1]);
    sleep(MOMENT).await;
    sessions[0].hurry();
    let its_own = creates.iter().filter(|create| create.request().0 == sessions[0].id());
    its_own.for_each(|create| world.reply(create, Ok(Answer::Done)));
    assert_eq!(arrivals(&mut world, 5 * MOMENT).await.len(), 1);
    write_in_turn(&sessions[..1]);
    assert_eq!(arrivals(&mut world, 5 * MOMENT).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn data_that_waits_for_a_dead_relay_goes_by_another() {
    let (mut world, sessions, creates) = storm().await;
    let its_own = creates.iter().filter(|create| create.request().0 == sessions[0].id());
    its_own.for_each(|create| world.reply(create, Ok(Answer::Done)));
    sleep(20 * MOMENT).await;
    world.net.cut(ip(0), None);
    write_in_turn(&sessions[..1]);
    let is_data = |delivery: &Delivery| delivery.server == 2;
    assert!(arrivals(&mut world, Duration::from_millis(2500)).await.iter().any(is_data));
}

#[tokio::test(start_paused = true)]
async fn data_that_has_waited_long_gets_a_wider_window_but_never_more_than_the_relay_holds() {
    let (mut world, sessions, creates) = storm().await;
    for session in &sessions[..20] {
        let session = session.clone();
        tokio::spawn(async move {
            session.await_invitation(4 << 20).await;
            change(&session, ShardId(2)).await
        });
    }
    creates.iter().for_each(|create| world.reply(create, Ok(Answer::Done)));
    let mut arrived = Vec::new();
    for span in [140, 15, 300, 150] {
        arrived.push(arrivals(&mut world, span * MOMENT).await.len());
    }
    assert_eq!(arrived, [12, 4, 0, 4]);
}

/// The passes that have been given, and whose each is.
type Admitted = Arc<Mutex<Vec<(usize, Pass, Session)>>>;

/// Has each session, which suspects a crowd, wait to move an object.
async fn stand_in_line(sessions: &[Session]) -> Admitted {
    let admitted = Admitted::default();
    for (number, session) in sessions.iter().cloned().enumerate() {
        let admitted = admitted.clone();
        session.suspect_crowd();
        tokio::spawn(async move {
            let pass = session.await_pass().await.unwrap();
            admitted.lock().push((number, pass, session));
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
async fn only_those_who_make_files_in_a_crowd_need_a_pass() {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 41).await;
    for session in &sessions[..40] {
        tokio::join!(create(session), world.answer_next());
    }
    tokio::join!(change(&sessions[40], SHARD), world.answer_next());
    let needs_pass = async |session: &Session| session.await_pass().await.is_some();
    assert_eq!(
        join_all([0, 39, 40].map(|at| needs_pass(&sessions[at]))).await,
        [false, true, false]
    );

    sleep(Duration::from_secs(10)).await;
    tokio::join!(create(&sessions[39]), world.answer_next());
    assert!(!needs_pass(&sessions[39]).await);
}

#[tokio::test(start_paused = true)]
async fn objects_wait_for_the_creates_of_a_crowd_unless_it_goes_on_and_on() {
    let mut world = World::start().await;
    let sessions = neighbours(&world, 40).await;
    let mut make_files = async |span| {
        let end = tokio::time::Instant::now() + span;
        while tokio::time::Instant::now() < end {
            for session in &sessions {
                tokio::join!(create(session), world.answer_next());
            }
            sleep(MOMENT).await;
        }
    };
    make_files(20 * MOMENT).await;
    let admitted = stand_in_line(&sessions[..4]).await;
    make_files(20 * MOMENT).await;
    assert_eq!(admitted.lock().len(), 0);
    sleep(15 * MOMENT).await;
    assert_eq!(move_objects(&admitted, Duration::ZERO).await.len(), 4);

    make_files(Duration::from_secs(2)).await;
    let admitted = stand_in_line(&sessions[4..8]).await;
    make_files(2 * MOMENT).await;
    assert_eq!(admitted.lock().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn passes_grow_more_while_they_come_back_promptly_and_fewer_while_they_do_not() {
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
async fn the_line_keeps_its_order_through_heartbeats() {
    let world = World::start().await;
    let sessions = neighbours(&world, 30).await;
    let admitted = stand_in_line(&sessions).await;
    assert_eq!(move_objects(&admitted, Duration::from_secs(8)).await, (0..8).collect());
    assert_eq!(move_objects(&admitted, Duration::from_secs(8)).await, (8..16).collect());
    assert_eq!(move_objects(&admitted, MOMENT).await, (16..24).collect());
}

#[tokio::test(start_paused = true)]
async fn passes_that_never_come_back_stop_nobody_for_good() {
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
    session.suspect_crowd();
    let _stuck = session.await_pass().await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let next = tokio::time::timeout(Duration::from_secs(15), session.await_pass());
    assert!(next.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn objects_that_a_reader_waits_for_go_within_the_lease_however_slow_the_crowd() {
    let world = World::start().await;
    let sessions = neighbours(&world, 9).await;
    let admitted = stand_in_line(&sessions).await;
    sessions[8].hurry();
    assert!(move_objects(&admitted, Duration::from_millis(500)).await.contains(&8));
}
