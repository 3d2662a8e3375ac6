//! Sessions, while the managers are slow, or have stood a relay down.

use std::sync::Arc;
use std::time::Duration;

use shoal_config::RoutePolicy;
use shoal_proto::NodeId;
use shoal_proto::manager::Request;
use shoal_proto::meta::Answer;
use tokio::time::{Instant, sleep, timeout};

use crate::world::{CLIENTS, SERVERS, World, ip};
use crate::{SHARD, arrivals, change};

#[tokio::test(start_paused = true)]
async fn a_statfs_that_the_managers_cannot_yet_answer_holds_up_no_opening() {
    let world = World::start().await;
    let mut askers = Vec::new();
    for _ in 0..8 * SERVERS {
        askers.push(world.open(RoutePolicy::Relay).await.0);
    }
    for asker in askers {
        tokio::spawn(async move { asker.ask_proxy(Duration::from_secs(2), &Request::Space).await });
    }
    sleep(Duration::from_millis(100)).await;

    let began = Instant::now();
    world.open(RoutePolicy::Relay).await;
    assert!(began.elapsed() < Duration::from_millis(100), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_session_with_no_relay_waits_its_turn_at_a_crowded_manager() {
    let world = World::start().await;
    let (session, _) = world.open_behind_a_crowd(Duration::from_secs(6)).await;
    (0..SERVERS).for_each(|server| world.net.cut(ip(CLIENTS), Some(ip(server))));
    sleep(Duration::from_secs(25)).await;
    assert!(world.manager.lock().heard[&session.id()].elapsed() < Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_stood_down_sends_its_sessions_away_though_the_map_does_not_reach_it() {
    let world = World::start().await;
    let _session = world.open(RoutePolicy::Relay).await;
    assert_eq!(world.clients_of(0), 1);
    {
        let manager = &mut *world.manager.lock();
        let map = Arc::make_mut(&mut manager.map);
        (manager.deaf_to, map.epoch, map.stood_down) = (Some(0), map.epoch + 1, [NodeId(0)].into());
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(world.clients_of(0), 0);
    assert_eq!((1..SERVERS).map(|server| world.clients_of(server)).sum::<usize>(), 1);
}

/// A relay repeats what it holds over a new connection, which is how the test sees one.
#[tokio::test(start_paused = true)]
async fn the_links_to_a_server_that_is_well_again_are_dialled_anew_and_no_others() {
    for (sick, repeats) in [(NodeId(SHARD.0.into()), 1), (NodeId(3), 0)] {
        let mut world = World::start().await;
        let (session, _) = world.open(RoutePolicy::Relay).await;
        let (changed, a_while) = (change(&session, SHARD), Duration::from_millis(1500));
        let first = world.next().await;
        world.manager.lock().change_map(|map| map.stood_down = [sick].into());
        assert_eq!(arrivals(&mut world, a_while).await.len(), 0);
        world.manager.lock().change_map(|map| map.stood_down.clear());
        assert_eq!(arrivals(&mut world, a_while).await.len(), repeats);
        world.reply(&first, Ok(Answer::Done));
        assert_eq!(timeout(a_while, changed).await.unwrap().result, Ok(Answer::Done));
    }
}
