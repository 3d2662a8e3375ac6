//! What honest peers can count on.

use shoal_proto::timeouts::CONNECTION_TIMEOUT;
use tokio::task::JoinSet;
use tokio::time::Instant;

use shoal_proto::level::Levels;

use super::*;

#[tokio::test(start_paused = true)]
async fn an_empty_server_is_pledged_before_it_takes_a_frame_of_a_pledged_one() {
    let world = World::new();
    let (empty, peer, level) = (world.server(SERVER), world.server(2), Levels::OURS.newest);
    let _listener = world.echo_as(&empty);
    peer.pledge().raise(level).await.unwrap();
    ping(&Echo::new(&peer, target(SERVER), Lane::Consensus)).await.unwrap();
    assert_eq!(empty.pledge().level(), Some(level));
}

#[tokio::test(start_paused = true)]
async fn payloads_of_every_size_arrive_whole_with_and_without_tls() {
    for requires_tls in [false, true] {
        let world = World::new();
        let _server = world.echo_as(&Endpoint { requires_tls, ..world.server(SERVER) });
        let (remote, mut calls) = (remote(&world.session(2)), JoinSet::new());
        for size in [0, 1, 2048, 2049, 65_500, 65_536, 70_000, 3, 1 << 20, 16 << 20, 5] {
            let (remote, sent) =
                (remote.clone(), Bytes::from_iter((0..size).map(|i| (i % 251) as u8)));
            calls.spawn(async move {
                let ((), echoed) = remote.call(&Duration::ZERO, sent.clone()).await.unwrap();
                assert!(echoed == sent, "{size} bytes were changed");
                let ends_on_a_page = echoed.as_ptr_range().end.addr().is_multiple_of(4096);
                assert!(ends_on_a_page || size < 1 << 20, "direct I/O would have to copy it");
            });
        }
        calls.join_all().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_longer_than_a_frame_fails_alone() {
    let world = World::new();
    let (_server, remote) = (world.echo(), remote(&world.guest(2)));

    let outcome = remote.call(&Duration::ZERO, vec![0; MAX_FRAME_BYTES].into()).await;
    assert!(matches!(outcome, Err(CallError::TooLarge)));
    ping(&remote).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn calls_made_together_leave_in_one_packet_and_an_idle_connection_sends_none() {
    let world = World::new();
    let (_server, remote) = (world.echo(), remote(&world.guest(2)));
    ping(&remote).await.unwrap();
    let before = world.net.packets_from(ip(2));

    let calls =
        (0..21).map(|_| remote.clone()).map(|remote| async move { ping(&remote).await.unwrap() });
    JoinSet::from_iter(calls).join_all().await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(world.net.packets_from(ip(2)) - before, 1);
}

#[tokio::test(start_paused = true)]
async fn a_swamped_server_is_not_taken_for_dead() {
    let world = World::new();
    let (_server, remote) = (world.echo(), remote(&world.guest(2)));

    // More than it serves at once, so it stops reading, and sees no ping.
    let calls = (0..200).map(|_| remote.clone()).map(|remote| async move {
        remote.call(&Duration::from_secs(90), vec![0; 20_000].into()).await.unwrap();
    });
    JoinSet::from_iter(calls).join_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_falls_silent_during_a_call_is_noticed_and_dialled_again() {
    let world = World::new();
    let (_server, remote) = (world.echo(), remote(&world.guest(2)));
    let slow = remote.clone();
    let call = tokio::spawn(async move { slow.call(&Duration::from_secs(60), Bytes::new()).await });
    sleep(Duration::from_secs(10)).await;

    world.net.cut(ip(SERVER), None);
    let cut = Instant::now();
    assert_eq!(call.await.unwrap().unwrap_err().to_string(), "the peer has fallen silent");
    assert!(cut.elapsed() <= CONNECTION_TIMEOUT);
    assert_eq!(ping(&remote).await.unwrap_err().to_string(), "it does not answer");

    world.net.heal();
    ping(&remote).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_link_knows_when_it_is_down_and_mends_itself() {
    let world = World::new();
    let (_server, mut arrivals) = world.collect_numbers(Lane::Consensus);
    let link = Link::new(&world.server(2), target(SERVER), Lane::Consensus, 1000);
    link.send(&1_u32, Bytes::new()).unwrap();
    assert_eq!(arrivals.recv().await, Some(1));

    world.net.cut(ip(SERVER), None);
    sleep(2 * CONNECTION_TIMEOUT).await;
    assert!(!link.is_up());
    assert!((0..1000).any(|_| link.send(&2_u32, Bytes::new()) == Err(Unsent::Full)));
    sleep(2 * CONNECTION_TIMEOUT).await;

    world.net.heal();
    sleep(CONNECTION_TIMEOUT).await;
    link.send(&3_u32, Bytes::new()).unwrap();
    assert_eq!(arrivals.recv().await, Some(3));
}

#[tokio::test(start_paused = true)]
async fn a_server_with_more_clients_than_files_serves_them_all_in_turn() {
    let world = World::new();
    let (server, mut remotes) = (world.server(SERVER), Vec::new());
    let _listener = world.echo_as(&server);
    for host in 2..250 {
        remotes.push(remote(&world.session(host)));
        ping(remotes.last().unwrap()).await.unwrap();
        sleep(Duration::from_millis(10)).await;
        assert!(!server.env().is_out_of_connections());
    }
    ping(&remotes[0]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn another_server_at_the_same_address_is_not_mistaken_for_the_first() {
    let world = World::new();
    let _server = world.echo();
    let target = Target::node(NodeId(9), address(SERVER).to_string());

    let error = ping(&Echo::new(&world.guest(2), target, Lane::Object)).await.unwrap_err();
    assert_eq!(error.to_string(), "the address now belongs to server 1");
}

/// How many packets a thread outside the runtime writes itself, of 5,000 messages that arrive in order.
async fn written_by_an_outsider(lane: Lane) -> u64 {
    let world = World::new();
    let (_server, mut arrivals) = world.collect_numbers(lane);
    let outbox = Outbox::new(64 << 20);
    let (dialer, server) = (world.server(2), target(SERVER));
    let mut near = dialer.dial(&server, lane, &outbox, CONNECTION_TIMEOUT).await.unwrap();
    outbox.set_expecting(true);
    tokio::spawn(async move { while near.receive().await.is_ok() {} });
    sleep(Duration::from_millis(1)).await;

    // The runtime stands still meanwhile, and the peer's buffer fills.
    let before = world.net.packets_from(ip(2));
    let send = move |number: u32| outbox.send(&number, &vec![0; 3000].into()).unwrap();
    std::thread::spawn(move || (0..5000).for_each(send)).join().unwrap();
    let written = world.net.packets_from(ip(2)) - before;

    for number in 0..5000 {
        assert_eq!(arrivals.recv().await, Some(number));
    }
    written
}

#[tokio::test(start_paused = true)]
async fn a_thread_outside_the_runtime_writes_small_messages_itself_and_in_order() {
    assert!((1..5000).contains(&written_by_an_outsider(Lane::Receipt).await));
}

#[tokio::test(start_paused = true)]
async fn no_other_thread_takes_the_connection_that_carries_heartbeats() {
    assert_eq!(written_by_an_outsider(Lane::Consensus).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_dials_a_manager_behind_a_crowd_of_clients_is_served_before_most() {
    const CLIENTS: usize = CONNECTION_LIMIT - 10;
    let (world, mut calls) = (World::new(), JoinSet::new());
    let _manager = world.echo();
    for caller in std::iter::repeat_n(world.guest(2), CLIENTS).chain([world.server(3)]) {
        calls.spawn(async move { ping(&Echo::new(&caller, target(SERVER), Lane::Manager)).await });
    }
    assert!(calls.join_all().await.iter().all(Result::is_ok));
    let ahead = world.served().iter().take_while(|caller| **caller == Identity::Guest).count();
    assert!(ahead < CLIENTS / 4, "{ahead} clients came first");
}
