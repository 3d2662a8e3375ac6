# Beside a lost lock, a program with many descriptors was slow, and got `EIO`

Rank 4. Breaks P44. Fixed in 0.6. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**Since 0.6,** with [the fence by user](../fence-by-user.md): no change looks at its caller's descriptors. The rest of this page tells of release 0.5.

**How it showed.** One process kept a lost `flock`. A stranger with 15,000 descriptors then took 37 s to create 512 files, where it had taken 1.2 s.
On three busy cores, a stranger with 19,000 descriptors wrote from 1,024 threads at once, and 897 of them got `EIO`.

**Cause.** While a lost lock is open, [each change looks through its caller's descriptors](orphan-slips-through-the-count.md), at about 3 µs each. A look that had not ended after 10 s fenced its caller, even if it had spent that time in a queue behind other looks.

**Fix.** A look waits for its turn as long as its user's queue moves, and its 10 s begin then. So do the looks that keep a long read or write atomic.

| cure for the slowness | outcome |
|---|---|
| Remember a stranger | Taken out earlier. A process can be sent the lost lock, and its id can pass to a holder's child. |
| One look for all of a process's waiting calls | Not built. The kernel sends the creates in a directory one at a time, so they would share nothing. |
| Walk from an open `/proc/TID/fd` | It saved about a fifth of each `stat` in a script, which is too little. |

**Test.** `work_is_not_given_up_in_a_queue_that_moves` failed without the fix.

**Left.** A look that itself gets too little processor time in 10 s still gives `EIO`. A debug build on the same three cores, under a heavier load, failed 10 of the 1,024 writes so.

**Not shown.** The tester suspected that a closed `flock` can outlive its `close`, as a look keeps a copy of its descriptor. In 40 tries beside such looks, another node always got the lock at once.

**Cost.** Each change takes about 50 ms with 15,000 descriptors, until the lost lock's file is closed.
