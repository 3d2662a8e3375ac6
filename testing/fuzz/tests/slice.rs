//! The same inputs on every run. `SHOAL_FUZZ_ROUNDS=100` makes it a hundred times as many.

use std::cell::Cell;
use std::panic::{catch_unwind, set_hook, take_hook};
use std::sync::Once;

thread_local! {
    /// A task that panics takes down a real server, but here only itself, so a hook tells of it.
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

fn run(target: fn(&[u8]), inputs: u64, longest: usize) {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let report = take_hook();
        set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            report(panic);
        }));
    });
    let rounds = std::env::var("SHOAL_FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    let fails = |seed: &u64| {
        let _ = catch_unwind(|| target(&shoal_fuzz::noise(*seed, longest)));
        HAS_PANICKED.take()
    };
    let failed: Vec<_> = (0..inputs * rounds).filter(fails).take(10).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn no_bytes_panic_a_decoder() {
    run(shoal_fuzz::decoders, 200_000, 300);
}

#[test]
fn no_description_of_an_object_breaks_its_fragments() {
    run(shoal_fuzz::fragments, 50_000, 100);
}

#[test]
fn no_request_panics_a_shard() {
    run(shoal_fuzz::shards, 3_000, 6_000);
}

#[test]
fn no_bytes_on_its_port_stop_a_server() {
    run(shoal_fuzz::port, 5_000, 300);
}

#[test]
fn no_bytes_in_a_segment_stop_an_object_server() {
    run(shoal_fuzz::object_disk, 500, 1_000);
}
