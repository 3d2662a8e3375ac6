//! A bit that flips on the wire costs time, and never an answer.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};

use super::*;

const ROUTER: u8 = 9;

/// Adds up all counters.
#[derive(Default)]
struct Tally(Arc<AtomicU64>);

impl Recorder for Tally {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, _: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(self.0.clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}

/// Passes bytes on, and flips the bit that is `ahead` by so many.
async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    ahead: &mut Option<usize>,
) {
    let mut buffer = vec![0; 4096];
    while let Ok(read @ 1..) = from.read(&mut buffer).await {
        if let Some(bit) = ahead.take_if(|bit| *bit / 8 < read) {
            buffer[bit / 8] ^= 1 << (bit % 8);
        }
        *ahead = ahead.map(|bit| bit - 8 * read);
        if to.write_all(&buffer[..read]).await.is_err() {
            return;
        }
    }
}

/// Makes a call that is slow enough for signs of life to pass, with a bit flipped on the way there or
/// back. `None` if there were not so many bits.
async fn call_with_flip(
    requires_tls: bool,
    sent: &Bytes,
    mut flips: [Option<usize>; 2],
) -> Option<Result<Bytes, CallError>> {
    let world = World::new();
    let _server = world.echo_as(&Endpoint { requires_tls, ..world.server(SERVER) });
    let (router, remote) =
        (world.env(ROUTER), Echo::new(&world.session(2), target(ROUTER), Lane::Object));
    let mut socket = router.net().listen(address(ROUTER)).unwrap();
    let route = async {
        let near = split(socket.accept().await.unwrap());
        let far = split(router.net().connect(&address(SERVER).to_string()).await.unwrap());
        let [there, back] = &mut flips;
        tokio::select! {
            () = forward(near.0, far.1, there) => {}
            () = forward(far.0, near.1, back) => {}
        }
    };
    let call = async move { remote.call(&Duration::from_secs(1), sent.clone()).await };
    let both = tokio::time::timeout(Duration::from_secs(60), async { tokio::join!(call, route) });
    let (outcome, ()) = both.await.expect("the call hangs");
    (flips == [None; 2]).then(|| outcome.map(|((), echoed)| echoed))
}

/// Flips every `stride`th bit in each direction. Returns how many, and how many were counted.
async fn flip_each(requires_tls: bool, payload_bytes: usize, stride: usize) -> (u64, u64) {
    let (tally, sent, mut flipped) = (Tally::default(), Bytes::from(vec![7; payload_bytes]), 0);
    let _recording = metrics::set_default_local_recorder(&tally);
    for direction in [|bit| [Some(bit), None], |bit| [None, Some(bit)]] {
        for bit in (0..).step_by(stride) {
            match call_with_flip(requires_tls, &sent, direction(bit)).await {
                None => break,
                // TLS has a few bytes that mean nothing.
                Some(Ok(echoed)) => assert!(requires_tls && echoed == sent, "bit {bit} passed"),
                Some(Err(error)) => assert!(!error.is_misconfiguration(), "bit {bit}: {error}"),
            }
            flipped += 1;
        }
    }
    (flipped, tally.0.load(Relaxed))
}

#[tokio::test(start_paused = true)]
async fn any_bit_of_a_handshake_a_signal_or_a_frame_fails_the_call_so_that_it_is_tried_again() {
    let (flipped, counted) = flip_each(false, 10, 1).await;
    // A handshake's three lengths may grow, and the bytes for their checksums then never come.
    assert!(
        flipped > 1000 && (flipped - 3 * 8..=flipped).contains(&counted),
        "{counted}/{flipped}"
    );
}

#[tokio::test(start_paused = true)]
async fn so_does_a_bit_of_a_large_frame() {
    let (flipped, counted) = flip_each(false, 200_000, 30_011).await;
    assert!(flipped > 100 && counted == flipped, "{counted}/{flipped}");
}

#[tokio::test(start_paused = true)]
async fn so_does_a_bit_under_tls() {
    let (flipped, counted) = flip_each(true, 2000, 41).await;
    // At least those in the payload. A record whose length has grown is waited for in vain.
    assert!(counted >= 2 * 2000 * 8 / 41, "{counted}/{flipped}");
}
