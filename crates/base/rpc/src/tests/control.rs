//! What signs of life cost on the lane whose messages have no replies.

use shoal_proto::timeouts::CONNECTION_TIMEOUT;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_lone_message_is_acknowledged_at_once_and_a_stream_of_them_rarely() {
    let world = World::new();
    let (_listener, mut arrivals) = world.collect_numbers(Lane::Control);
    let link = Link::two_way(&world.server(2), target(SERVER), Lane::Control, 1000, |_| Ok(()));
    let mut answers_to = async |messages: u32| {
        sleep(CONNECTION_TIMEOUT).await;
        let before = world.net.packets_from(ip(SERVER));
        for number in 0..messages {
            link.send(&number, Bytes::new()).unwrap();
            assert_eq!(arrivals.recv().await, Some(number));
            sleep(Duration::from_millis(3)).await;
        }
        world.net.packets_from(ip(SERVER)) - before
    };
    assert_eq!(answers_to(1).await, 1);
    assert!(answers_to(1000).await <= 10);
}
