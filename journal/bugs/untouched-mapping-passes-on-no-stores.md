# A `flock` that an untouched mapping kept passed on no stores

Rank 2 (model-labelled). Breaks P42. Fixed at level 5.

**How it showed.** An independent tester of the clients (a model) locked a lock file, mapped it and closed it. The program stored into another file's mapping, and ended the lock by `munmap`.
The next holder, on another node, loaded the old bytes 20 of 20 times. One load from the lock file's mapping cured it.

**Cause.** A handle's release saved the node's stores only if the locked file had pages. But no request tells of an `mmap`, so any release may be the end of a mapping.
That shortcut was [the cure for a lock that ended late](closed-lock-waits-for-a-bystander.md), and so gave `EAGAIN` after its `close`.

| cure | outcome |
|---|---|
| Go by how long after the descriptor's release the twin's comes | Not built. The tester's program closes, stores and unmaps within microseconds, and a plain `close` can be preempted between the two. |
| Look for the mapping in /proc at each `close` | Not built. That look can wait for a page fault that waits for the daemon. |
| **Always save, and have others wait for a lock that is ending** | Chosen. |

**Fix.** The release of every handle that has a lock saves the node's stores, and the files written under the lock. If that has to wait for anything, the holder sets its locks again with the process id `FileLock::ENDING`.
A non-blocking lock or an `F_GETLK` that meets such a lock waits for its end. So a locked file with pages no longer gives `EAGAIN` after its `close` either.

**Test.** `a_lock_that_an_untouched_mapping_has_kept_passes_on_the_stores_of_another_file` and `a_lock_whose_end_waits_for_a_paused_mapper_is_not_refused_to_the_next`. Both fail without the fix.

**Left.** A mount of 0.4 would not wait for a marked lock, so level 4 behaves as before. The mark, like an unlock, must reach the shard within the 250 ms that a rival waits.

**Cost,** by counting. On a node with a writable mapping or other unsaved writes, the last close of a locked file takes a second write-back and commit in the background, and up to one more request for each lock.
A non-blocking lock waits for that, or for the holder's eviction if that dies meanwhile.
