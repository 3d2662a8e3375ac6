use std::thread;

use crate::{Mirror, PAGE_BYTES, View, region_around};

const START: u64 = 64 << 20;

fn both_sides(len: u64) -> (Mirror, View) {
    let region = region_around(START, START + len);
    let mirror = Mirror::new(region.clone()).unwrap();
    let view = View::new(mirror.descriptor(), region).unwrap();
    (mirror, view)
}

#[test]
fn a_page_is_freed_with_its_last_hold_though_a_program_maps_it() {
    let (mirror, view) = both_sides(10_000);
    let pages = || rustix::fs::fstat(mirror.descriptor()).unwrap().st_blocks / 8;
    let (all, mut copy) = (mirror.fill(START, &[7; 10_000]).unwrap(), [0; 10_000]);
    assert!(view.copy(START, &mut copy) && copy == [7; 10_000] && pages() == 4);
    assert!(!view.copy(START + 1, &mut copy) && !view.copy(START - 1, &mut copy));

    let last = mirror.hold(START + 9_000..START + 9_001).unwrap();
    drop(all);
    assert!(view.has(&(START + 8_192..START + 10_000)) && *last == [7] && pages() == 2);
    assert!(!view.copy(START, &mut [0]) && mirror.hold(START..START + 1).is_none());
}

#[test]
fn a_copy_that_meets_an_eviction_fails() {
    const LEN: usize = 16 * PAGE_BYTES as usize;
    let (mirror, view) = both_sides(LEN as u64);
    let evictor =
        thread::spawn(move || (0..2000).for_each(|_| drop(mirror.fill(START, &[7; LEN]))));
    let mut copy = [0; LEN];
    while !evictor.is_finished() {
        assert!(!view.copy(START, &mut copy) || copy == [7; LEN]);
    }
    evictor.join().unwrap();
}
