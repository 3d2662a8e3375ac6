# What a mount's rank costs beyond a library's

**In force.** The refusal that brings the old file is from level 6 on.

**The problem.** With [creates side by side](creates-side-by-side.md), netCDF-4 still took 2.73 s where Fortran took 1.04, at 5.2 messages a rank. At full scale mounts took 1.7 times the libraries' time ([the runs](where-the-time-goes.md)).

**How we knew where to look.** In the reports of that run the generator used 101 to 118 µs for a library's rank, 175 to 221 for a Fortran mount's, and 365 to 427 for netCDF-4's. Its busiest worker was at work for half to three quarters of each round.
A profile of netCDF-4 had tasks and semaphores at the top of what Fortran lacks.

## Each change

| change | before | after |
|---|---|---|
| **A locked file's close sends its own commit first,** and only watches the commits that are under way | The first of 21 closes committed all files, and each of those then took a message to end its write lock. Each close started a task for each other file, so 420 for a node | A lookup, a create, a commit, and the return of the right to `flock`. No task |
| **A checkpoint directory's lookup brings its mode** | A round trip of its own before the first create. Fortran sent 2.27 messages a rank | 2.22, where a library sends 2.17 |
| **A refused create brings the old file,** and the second try's check of the mode goes by that | Overwriting took 4 to 5 round trips, and 7 if the files were empty and just made | 4 and 5, and one request fewer for each rank |
| A write's future is pinned, and not copied into three wrappers | 10 KB | not measured by itself |
| The generator's writers share their walk. This is no gain of the product's | 19 µs a netCDF-4 rank, by the profile | not measured by itself |

A release build with the first two changes ran after eec2ec36 on eight cores of a machine at a load of 65 to 90: 600 clients, 12,600 ranks, 8 servers, two rounds each. It also put the returns off, as below, which the product does not. So its figures for netCDF-4 are too good by the cost of those.

| | slowest close, s | servers' CPU a rank, µs | generator's, µs |
|---|---|---|---|
| Libraries | 0.95, 0.74 → 0.86, 0.77 | 452, 425 → 470, 407 | 76, 80 → 79, 80 |
| Fortran | 1.18, 1.20 → 1.02, 1.24 | 519, 555 → 484, 562 | 146, 149 → 141, 140 |
| netCDF-4 | 3.14, 2.85 → 2.10, 2.08 | 1,233, 1,152 → 874, 793 | 415, 411 → 281, 257 |

**Fortran shows no gain in time.** Its client's profile is flat. No function has a tenth of it, and the largest are copies and allocations.

## What stays, and why

**The return of the right to `flock`.** A node whose `close` was the last, and one whose program still has a duplicate of the descriptor, send the same messages until the kernel's release. So the commit cannot end the lock.

| way | verdict |
|---|---|
| Send the returns when the closes have paused for a second | Tried, and never committed. It took the burst from 4.5 to 3.4 and 3.7 messages a rank, but only moved that work. A creator that fell silent would hold up a free lock for seconds after its close, which `a_new_files_flock_and_its_end_take_no_request` forbids |
| The commit ends the right after a while, unless the client says otherwise | A client that is cut off would share its lock with a rival. Not built |

**The trial open.** Its `ENOENT` is final, so it must be asked. To ask in the check before the lookup would free the directory's lock, and let each create leave alone, in a packet of its own. Not built.

**The `fstat` after a slow create.** Fortran, stdio and HDF5 all make one. The create's reply brings a lease of about 0.7 s from its *sending*, so after a slower create the `fstat` is a request, to the very shard that was slow.
At full scale that was one rank in ten in quiet rounds, and a third beside analysis. A library's exclusive create has no such call. A shard could add to the lease the time for which it has held the request. That is not built, as we do not know how much of the wait lies there, and how much in sockets.

**The forecast stays,** as it is what lets a lookup bring the mode and the stripes. So do the batches of misses. They sent 9 and 14 lookups for 21 trial opens on a small cluster, though they saved nothing over 64 shards.

## On Linux 6.1

These ran in the emulator, on a host at a load of 50 to 220. [Later runs](results/release-checks-0.6.md#linux-61) traced the three corners to the script, and the test of round trips passed.

- **The study's `corners.py` had printed nothing because its mount never came up.** That emulated machine lacked the `loop` module, which a writable mount needs, and the script then hung in its exit. `testing/kernel/boot` has the module.
- There 19 corners were right, and **three differed:** a `stat`, a rename and an unlink of a pending name gave `ENOENT`. The script takes a create to have begun after 33 ms, which we suspect it had not. `a_call_on_a_name_or_a_directory_waits_for_the_creates_that_the_kernel_has_let_in` waits for the mount's counter instead, and passed there. On Linux 7.3 all 23 were right.
  The script's own sign of an early answer is the trial's stand-in number, so it shows nothing now.
- **The test of round trips failed there.** 21 exclusive ranks took 3 to 7, but 128 took 6 to 12 in each of 23 trials in two runs, where 4 are allowed. The other calls were not reached. The cause was not traced. The emulated ranks may be too slow to count as one crowd.
