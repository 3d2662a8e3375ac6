# After an eviction, a lock left a mapping its old pages

Rank 1. Breaks P11, P37, P42, P44. Fixed.

**How it showed.** An independent tester of the clients (a model) found it. Two nodes raised a counter under a lock file, by a load from a mapping and a `pwrite`. One was paused until its eviction, while it had no lock.
The other saved 100. The first then took the lock, loaded 0 and saved 1. No call failed.

**Cause.** A lock refreshes the node's mappings, but passed over those of mapping holders, for whom writers wait. An eviction ends that hold. Only a task in the background caught up, and the lock did not wait for it.

**Fix.** A lock passes over a holder only if an earlier lock of the same session has had its hold logged, and then found no page behind.

**Test.** `a_lock_file_guards_a_mapping_just_after_an_eviction`.

**Cost.** The first lock after a file's first page, or after an eviction, has that file's other writers commit. To pass over no holder at all would be simpler, but every lock would then wait for those files' shards and silent writers.
