//! Lookups beside a burst, and more of them than a shard can answer.

use std::collections::VecDeque;

use futures_util::future::join_all;
use shoal_proto::level::{Level, Switch};
use shoal_proto::meta::{Body, Intent};
use shoal_proto::timeouts::{CALL_TIMEOUT, RETRY_PERIOD};

use super::*;

/// The shard takes one request in this long, be it to answer or to refuse.
const COST: Duration = Duration::from_millis(5);
const READERS: usize = 10;

fn look_up(session: &Session, shard: ShardId) -> impl Future<Output = Outcome> + use<> {
    let query = Query::Inode { file: FileId::ROOT, intent: Intent::Stat, silent: Vec::new() };
    // With a release it shares no other session's request.
    let released = vec![Release { key: LockKey::Inode(FileId::ROOT), stamp: Stamp::default() }];
    session.query(shard, Caller::root(), released, query)
}

/// Looks up at its own pace, whatever has become of the earlier ones. Returns how many were answered.
async fn keep_asking(session: &Session, gap: Duration, count: usize) -> usize {
    let mut calls = Vec::new();
    for _ in 0..count {
        calls.push(look_up(session, SHARD));
        sleep(gap).await;
    }
    let mut answered = 0;
    for call in calls {
        answered += usize::from(call.await.result.is_ok());
    }
    answered
}

#[derive(Debug)]
struct Overload {
    failed: usize,
    requests_each: f64,
    packets_each: f64,
    /// Of a session that asks now and then, once the overload has lasted a while.
    bystanders_wait: Duration,
}

/// The readers ask for three times what the shard can answer, until the last must wait beyond any timeout.
async fn overload(queue_room: usize) -> Overload {
    let (mut world, bystander) = start().await;
    let readers = join_all((0..READERS).map(|_| world.open(RoutePolicy::Auto))).await;
    let gap = COST * READERS as u32 / 3;
    let count = (CALL_TIMEOUT * 3 / 5).div_duration_f64(gap) as usize;
    let (mut requests, mut bystanders_wait) = (0, Duration::ZERO);
    let shard = async {
        let (mut inbox, mut queue) = (VecDeque::new(), VecDeque::new());
        loop {
            inbox.extend(arrivals(&mut world, COST).await);
            let taken = inbox.len().min(queue_room - queue.len());
            queue.extend(inbox.drain(..taken));
            requests += 1;
            match inbox.pop_front() {
                Some(excess) => world.reply(&excess, Err(Refusal::Overloaded)),
                None if let Some(next) = queue.pop_front() => world.reply(&next, Ok(Answer::Done)),
                None => requests -= 1,
            }
        }
    };
    let asides = async {
        sleep(2 * RETRY_PERIOD).await;
        loop {
            let began = Instant::now();
            look_up(&bystander, SHARD).await;
            bystanders_wait = bystanders_wait.max(began.elapsed());
            sleep(Duration::from_secs(5)).await;
        }
    };
    let answered: usize = tokio::select! {
        each = join_all(readers.iter().map(|(it, _)| keep_asking(it, gap, count))) => each.iter().sum(),
        never = shard => never,
        never = asides => never,
    };
    let asked = READERS * count;
    let each = |count| count as f64 / asked as f64;
    let packets_each = each(world.net.packets_from(ip(CLIENTS)));
    Overload {
        failed: asked - answered,
        requests_each: each(requests),
        packets_each,
        bystanders_wait,
    }
}

#[tokio::test(start_paused = true)]
async fn an_excess_of_lookups_waits_in_its_clients_and_shares_packets() {
    let outcome = overload(2000).await;
    assert!(outcome.failed == 0 && outcome.requests_each < 1.01, "{outcome:?}");
    assert!(outcome.packets_each < 0.4, "{outcome:?}");
    assert!(outcome.bystanders_wait < Duration::from_millis(600), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn refusals_do_not_crowd_out_the_answers() {
    let outcome = overload(50).await;
    assert!(outcome.failed == 0 && outcome.requests_each < 1.5, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn lookups_that_wait_for_something_else_hold_up_no_other_for_long() {
    let (mut world, session) = start().await;
    let _stuck = Vec::from_iter((0..64).map(|_| look_up(&session, SHARD)));
    assert_eq!(arrivals(&mut world, MOMENT).await.len(), 64);
    let (began, others) =
        (Instant::now(), Vec::from_iter((0..500).map(|_| look_up(&session, SHARD))));
    for _ in 0..=others.len() {
        world.answer_next().await;
    }
    assert!(join_all(others).await.iter().all(|it| it.result.is_ok()));
    assert!(began.elapsed() < 10 * MOMENT, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn many_windows_of_stuck_lookups_hold_up_no_other_for_long() {
    let (mut world, session) = start().await;
    let _stuck = Vec::from_iter((0..500).map(|_| look_up(&session, SHARD)));
    let query = Query::Inode { file: FileId(7), intent: Intent::Stat, silent: Vec::new() };
    let (began, mut refuses) = (Instant::now(), true);
    let shard = async {
        loop {
            let next = world.next().await;
            match next.request().1.body {
                Body::Query(Query::Inode { file: FileId::ROOT, .. }) => {}
                _ if std::mem::take(&mut refuses) => world.reply(&next, Err(Refusal::Overloaded)),
                _ => world.reply(&next, Ok(Answer::Done)),
            }
        }
    };
    let outcome = tokio::select! {
        outcome = session.query(SHARD, Caller::root(), Vec::new(), query) => outcome,
        never = shard => never,
    };
    assert!(outcome.result.is_ok() && began.elapsed() < 60 * MOMENT, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_silent_shard_gets_one_window_and_one_probe() {
    let (mut world, session) = start().await;
    let _calls = Vec::from_iter((0..500).map(|_| look_up(&session, SHARD)));
    assert_eq!(arrivals(&mut world, RETRY_PERIOD / 3).await.len(), 64 + 1);
}

#[tokio::test(start_paused = true)]
async fn all_lookups_at_a_dead_shard_fail_in_time() {
    let (_world, session) = start().await;
    let (began, calls) = (Instant::now(), join_all((0..1000).map(|_| look_up(&session, SHARD))));
    assert!(calls.await.iter().all(|it| it.result == Err(Errno::TimedOut.into())));
    assert!((CALL_TIMEOUT..CALL_TIMEOUT + 2 * RETRY_PERIOD).contains(&began.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn a_reader_with_its_own_pace_keeps_its_shortcut_to_a_slow_server() {
    const GAP: Duration = Duration::from_millis(10);
    let mut world = World::start().await;
    let (session, _) = world.open(RoutePolicy::Auto).await;
    let mut under_way = VecDeque::new();
    let mut packets_of = async |count| {
        let before = world.packets_from_servers();
        for _ in 0..count {
            drop(look_up(&session, SHARD));
            under_way.extend(arrivals(&mut world, GAP / 2).await);
            if under_way.len() > 10 {
                world.reply(&under_way.pop_front().unwrap(), Ok(Answer::Done));
            }
            sleep(GAP / 2).await;
        }
        world.packets_from_servers() - before
    };
    packets_of(300).await;
    // Through the relay the servers would send three for each.
    assert!(packets_of(300).await < 450);
}

#[tokio::test(start_paused = true)]
async fn a_steady_readers_relayed_lookups_do_not_linger_beside_a_burst() {
    for (level, lingers) in [(Level::SIX, false), (Level::FIVE, true)] {
        let (mut world, reader) = start().await;
        world.manager.lock().change_map(|map| map.level = Switch::at(level));
        let others = join_all((0..SERVERS).map(|_| world.open(RoutePolicy::Relay))).await;
        let _burst = join_all((0..200).map(|_| change(&others[3].0, SHARD)));
        arrivals(&mut world, 50 * MOMENT).await;
        let mut took = Vec::new();
        for _ in 0..20 {
            let began = Instant::now();
            tokio::join!(look_up(&reader, SHARD), world.answer_next());
            took.push(began.elapsed());
            sleep(10 * MOMENT).await;
        }
        assert_eq!(took[19] == took[0], lingers, "{took:?}");
        assert_eq!(took[19].is_zero(), !lingers, "{took:?}");
    }
}
