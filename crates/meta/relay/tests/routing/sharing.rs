//! A crowd at one relay that asks one question.

use shoal_proto::SessionId;
use shoal_proto::meta::{Intent, Reply, Rider, Share};
use tokio::task::JoinHandle;

use super::world::LONE_ASKERS;
use super::*;

const CROWD: usize = 50;

/// Sessions of server 0.
async fn crowd(world: &World) -> Vec<Session> {
    let mut sessions = Vec::new();
    for _ in 0..CROWD * usize::from(SERVERS) {
        sessions.push(world.open(RoutePolicy::Relay).await.0);
    }
    sessions.into_iter().step_by(SERVERS.into()).collect()
}

fn ask_as(session: &Session, uid: u32) -> JoinHandle<Outcome> {
    let query = Query::Inode { file: FileId::ROOT, intent: Intent::Stat, silent: Vec::new() };
    tokio::spawn(session.query(SHARD, Caller::new(uid, 0), Vec::new(), query))
}

/// Who has asked, and the riders.
fn askers(delivery: &Delivery) -> (Rider, &[Rider]) {
    match &delivery.input {
        &Inbound::Request(session, ref it, _) => (Rider { session, seq: it.seq }, &[]),
        &Inbound::Shared(session, ref it, _, ref riders) => {
            (Rider { session, seq: it.seq }, riders)
        }
        other => panic!("{other:?}"),
    }
}

fn answer(world: &World, to: &Delivery, errno: Errno, riders: &[Rider]) {
    let Rider { session, seq } = askers(to).0;
    let shares = riders.iter().map(|&rider| Share { rider, grant: None, capability: None });
    let reply = Reply { seq, result: Err(errno.into()), grant: None };
    world.emit(to.server, to.shard, Outbound::Shared(session, reply, shares.collect()));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_costs_a_few_requests_and_nobody_gets_an_answer_that_was_asked_for_before_it_came()
{
    let mut world = World::start().await;
    let sessions = crowd(&world).await;
    let mut waves = Vec::new();
    for errno in [Errno::NotFound, Errno::Exists] {
        let calls = Vec::from_iter(sessions.iter().map(|session| ask_as(session, 0)));
        let requests = arrivals(&mut world, 2 * MOMENT).await;
        assert!(requests.len() <= LONE_ASKERS + 1, "{}", requests.len());
        waves.push((errno, calls, requests));
    }
    for (errno, calls, requests) in waves {
        requests.iter().for_each(|it| answer(&world, it, errno, askers(it).1));
        for call in calls {
            let outcome = timeout(MOMENT, call).await.unwrap().unwrap();
            assert_eq!(outcome.result, Err(errno.into()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn different_users_share_nothing_and_a_few_sessions_never_wait() {
    let mut world = World::start().await;
    let sessions = crowd(&world).await;
    let _calls = Vec::from_iter(sessions.iter().zip(1..).map(|(it, uid)| ask_as(it, uid)));
    assert_eq!(arrivals(&mut world, MOMENT / 2).await.len(), CROWD);
    let few = sessions[..LONE_ASKERS - 1].iter().cycle().take(CROWD);
    let _calls = Vec::from_iter(few.map(|session| ask_as(session, 0)));
    assert_eq!(arrivals(&mut world, MOMENT / 2).await.len(), CROWD);
}

#[tokio::test(start_paused = true)]
async fn riders_ask_by_themselves_if_they_get_no_share_or_lose_their_leader_or_their_carrier() {
    for case in 0..3 {
        let mut world = World::start().await;
        let mut sessions = crowd(&world).await;
        let _calls = Vec::from_iter(sessions.iter().map(|session| ask_as(session, 0)));
        let mut requests = arrivals(&mut world, 2 * MOMENT).await;
        let shared = requests.pop().unwrap();
        requests.iter().for_each(|it| answer(&world, it, Errno::Exists, &[]));
        let (carrier, riders) = askers(&shared);
        assert_eq!(riders.len(), CROWD - LONE_ASKERS - 1);
        let mut wait = MOMENT;
        match case {
            0 => answer(&world, &shared, Errno::Exists, &[]),
            1 => world.emit(2, SHARD, Outbound::Leading(Term(2))),
            _ => {
                let at = sessions.iter().position(|it| it.id() == carrier.session).unwrap();
                sessions.remove(at).close().await;
                wait = Duration::from_millis(600);
            }
        }
        let again = arrivals(&mut world, wait).await;
        let again: Vec<SessionId> = again.iter().map(|it| it.request().0).collect();
        assert!(riders.iter().all(|rider| again.contains(&rider.session)), "case {case}");
    }
}
