# `getcwd` is late after quick exchanges and moves by several mounts

Rank 3. Breaks P2. Open.

**How it showed.** Three mounts moved and exchanged directories at random, one call at a time, while programs worked in them. In 2 of 22,100 looks `getcwd` was wrong after a quick call: it told an old place for under 0.1 s, and failed for 0.3 s.
Each came after another mount's `RENAME_EXCHANGE` and a third's move. Two more runs had 3 in 21,900, one of them `ENOENT` just after a single exchange. There was no fault.
Another mount's exchanges of the same two directories, again and again, showed none in 3,081 looks.

**Cause.** It is not proven. Now and then such a rename waits out a watcher's lease, and two of the wrong answers came from a plain rename just after that. That wait needs a mover that is itself a watcher:

| who renames | renames | that took a lease |
|---|---|---|
| a mount with no working directory | 8,699 | 0 |
| the two mounts with working directories | 8,093 | 6 |

By reading, the mover waits for itself. `alert_own_watches` runs before the rename is answered, so the kernel still holds the rename's locks. If the watch's look has to move another of the directory's numbers, it needs those locks,
and the alert ends only with the lease. All that mount's watches on the shard have then lapsed, and a rename that comes before they are taken again waits for nobody.
Neither run had a late answer after a quick call, so that last step was not seen. [One other cause](getcwd-misses-a-forgotten-directorys-parent.md) is cured.

**Fix.** None has been tried. The mover could have the new parent watched before it answers, and move the other numbers afterwards.

**Test.** `getcwd_follows_directories_that_three_mounts_move_and_exchange` requires that every rename succeeds, and that `getcwd` comes right by itself. `benchmarks/late-getcwd.py` counts the slow renames and the late answers.

**Cost.** None.
