# Locks and closes stalled for an unrelated file, and a failed lock stayed held

Rank 3 (model-labelled). Breaks P7, P11, P48. Fixed but for two waits, and never released.

**How it showed.** An independent tester of the clients (a model) had a job lock a file whose servers were sound, while a bystander on its node used another file.

| the bystander had | the job's call | now |
|---|---|---|
| mapped a file on a shard without a quorum | `flock(LOCK_NB)` gave `ETIMEDOUT` after 123 s, and the lock was held all the same | It still waits and fails, but has no lock. |
| stored into a file that a paused node mapped | A `close` by a process with no lock took 30 s | It does not wait. |
| an unflushed write to a pool that was down | An unlock took 120 s | Unchanged. |

**Cause.** [A lock guards all files](lock-file-misses-stores.md). So after its grant it refreshes the node's pages, and an error there was passed on with no unlock. The library's own look at the locked file had the same flaw.
And a `close` or a shared lock saved all stores if anybody on the node had a lock on the file.

**Fix.** A call that fails after its grant takes back what the grant has added. The owner's earlier ranges stay, and a lock that was raised is shared again.
Stores are saved only if the caller or its descriptor has a lock.

**Left.** The two waits stay, since the daemon cannot know which files a lock guards. A shard that this node cannot reach may have taken another node's write, and an unlock that passed over a write would let the next holder miss it.
To drop the unchecked pages in place of waiting was not built: the bystander would stall at its next load, and then die of `SIGBUS`. A downgrade that fails has still made the lock shared.

**Test.** `a_flock_that_fails_for_another_files_shard_is_not_held`, `a_range_lock_that_is_undone_leaves_its_owners_earlier_locks` and `a_call_that_ends_no_lock_does_not_wait_for_the_mappers_of_another_file`. All fail without the fix.

**Cost.** A lock that fails takes one more request for each range that it has added.
