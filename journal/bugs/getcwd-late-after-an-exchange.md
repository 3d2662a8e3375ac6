# `getcwd` is late after quick exchanges and moves by several mounts

Rank 3. Breaks P2. Partly fixed.

**How it showed.** Three mounts moved and exchanged directories at random, one call at a time, while programs worked in them. In 2 of 22,100 looks `getcwd` was wrong after a quick call: it told an old place for under 0.1 s, and failed for 0.3 s.
Each came after another mount's `RENAME_EXCHANGE` and a third's move. Two more runs had 3 in 21,900, one of them `ENOENT` just after a single exchange. There was no fault.
Another mount's exchanges of the same two directories, again and again, showed none in 3,081 looks.

**Cause.** Now and then such a rename waits out a watcher's lease, and two of the wrong answers came from a plain rename just after that. That wait needs a mover that is itself a watcher:

| who renames | renames | that took a lease |
|---|---|---|
| a mount with no working directory | 8,699 | 0 |
| the two mounts with working directories | 8,093 | 6 |

The mover waits for itself. `alert_own_watches` runs before the rename is answered, so the kernel still holds the rename's locks. If the watch's look has to move another of the directory's numbers, it needs those locks,
and the alert ended only with the lease. All that mount's watches on the shard had then lapsed, and a rename that came before they were taken again waited for nobody. That last step is by reading. [One other cause](getcwd-misses-a-forgotten-directorys-parent.md) is cured.

Two stagings make the mover wait for itself every time. In both a thread holds a directory by `O_PATH`, another mount moves it, a program enters it, and the thread renames it.

- The kernel has the directory under two numbers, and the look moves the first too, though it has lost its name and no `getcwd` can show it.
- The thread's last lookup had found the directory under its old name. So the daemon took the rename's *source* for a target that is the same inode, and showed it under a new number. `getcwd` then gave `ENOENT` after the rename had returned, in 8 of 8 turns.

**Fix.** The lease no longer lapses, as [a watcher at work says so](busy-parent-makes-a-move-stale.md). By itself that made the wait 2 s, where it was 1.1 s, and `getcwd` failed in 2 of 6 turns of a variant of the first staging.
Then (53b2c711) the look leaves a number that has no name and no watched directory below it, and a lookup from before the thread's last walk is not taken for a rename's source. Both stagings now take 0.01 s.

| 1,000 turns of `benchmarks/late-getcwd.py --movers 0 1`, one run each, on a busy machine | slow turns | late after a quick turn |
|---|---|---|
| b032efdd, release build | 7, of 1.0 to 2.3 s | 1 |
| 53b2c711, development build | 3, of 2.0 to 2.1 s | 0 |

**What is left.** Those three turns still waited for themselves, presumably for a number with a working directory below it. The mover could answer as soon as its look needs the kernel's locks, but `getcwd` below that number would be late either way.
A daemon that cannot tell a walk from other requests (in a container, or with `kernel_cache`) keeps the second case.

**Test.** `a_rename_of_a_working_directory_that_the_kernel_has_twice_does_not_wait_for_itself` and `getcwd_follows_a_rename_by_a_thread_that_last_saw_the_directory_under_its_old_name` fail at b032efdd.
`getcwd_follows_directories_that_three_mounts_move_and_exchange` requires that every rename succeeds, and that `getcwd` is right at once. It used to wait up to 60 s for that. It excuses only a node whose own turn took over a lease, and a few late answers on a starved machine.
Its seed has four or five such slow turns among the first 50, before and after the [alert that follows each move](getcwd-old-path.md).

**Cost.** A look at a number without a name reads the list of watches.
