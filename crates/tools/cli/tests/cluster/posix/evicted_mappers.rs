//! Writers do not wait for a mapper that has been evicted, so its pages fall behind.

use std::fs;
use std::os::unix::fs::FileExt;

use memmap2::{Advice, Mmap};
use shoal_testkit::{cluster, open};

use super::eviction::with_eviction_during;
use super::{can_map_shared, on_both};

#[test]
fn a_lock_file_guards_a_mapping_just_after_an_eviction() {
    const BYTES: usize = 64 << 20;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "table");
    fs::write(&there, vec![1; BYTES]).unwrap();
    let rewrite = || {
        let file = open(&there);
        file.write_all_at(&vec![2; BYTES], 0).and_then(|()| file.sync_all()).unwrap();
    };
    with_eviction_during(&cluster, rewrite, |await_eviction| {
        let (lock, table) = (open(here.with_extension("lock")), open(&here));
        // SAFETY: it is only read by volatile loads.
        let pages = unsafe { Mmap::map(&table) }.unwrap();
        pages.advise(Advice::DontFork).and_then(|()| pages.advise(Advice::PopulateRead)).unwrap();
        lock.lock().and_then(|()| lock.unlock()).unwrap();
        await_eviction();
        let lock = open(here.with_extension("lock"));
        lock.lock().unwrap();
        // SAFETY: it is the mapping's last byte.
        assert_eq!(unsafe { pages.as_ptr().add(BYTES - 1).read_volatile() }, 2);
    });
}
