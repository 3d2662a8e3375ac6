# A lock holder's `fsync` hid the lost writes of a dead delegate

Rank 1. Breaks P13. A part is fixed. Found by a developer (a model) by reading, and then shown in the simulator.

**How it showed.** A node had a file's delegation of `flock`s and no lock. It wrote, and died. Another node that had the file open took a lock, and its `fsync` succeeded without those bytes.

**Cause.** [A sync passes over a dead writer](fsync-hides-an-evicted-writer.md) whose lock the caller has taken over. The shard does not know a delegate's locks, and took it to have held all of both families.

**Fix.** Only the delegation's own family counts, so a holder of an `fcntl` lock is told.

**Test.** `a_range_lock_hides_no_evicted_writer_that_had_a_delegation_of_flocks` failed without the fix. No tester has attacked it.

**Left.** A holder of a `flock` is not told, which an expected failure shows. A create or a truncation grants such a delegation too. To forgive no delegate would fail the sync of each dead holder's successor. Neither that nor the end of delegations was tried.

**Cost.** None.
