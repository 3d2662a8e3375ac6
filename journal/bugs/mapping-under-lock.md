# Mappings lost synced stores under a lock

Rank 1. Breaks P13, P37, P42. Fixed.

**How it showed.** Two mounts counted under a lock, with `msync`. 18 of 40 increments were lost, and a synced write was undone. No fault.

**Cause.** A lock left the pages that only writers had mapped. An unlock wrote no dirty page back.

**Fix.** Every lock and `fsync` drops the pages if it finds another client's change. Before an unlock, or a change to a shared lock, the daemon opens and closes the file, which has the kernel write it back.

**Test.** `whoever_takes_a_lock_finds_in_its_mapping_what_was_synced_under_it` and `an_unlock_writes_a_mappings_stores_back`.

**Cost.** A lock or `fsync` through a writer's descriptor now looks at the file's version, which is a request unless that is cached. An unlock of a file that is open for writing and has pages costs an `open` and a `close`.
