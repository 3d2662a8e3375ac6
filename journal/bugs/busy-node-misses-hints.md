# A busy node missed hints, and sent more requests

Rank 3. Breaks P14. Fixed.

**How it showed.** With two suites on one machine, a netCDF-4 file once cost a `getattr` more than the same calls do in the kernel's model.

**Cause,** by reading; that run was not reproduced. The daemon lost a [hint](../../docs/design/mount.md#hints) in three ways, each for lack of a processor.

- `/proc/TID/syscall` says only "running" of a caller that was preempted between its request and its sleep. The daemon read it once, and so lost the call's path or its flags.
- A look at a caller's stack was given up after 50 ms, and a check of permissions was then answered as a whole `stat`.
- The worker that reads a path had 100 ms, which included its own waits for a processor.

**Fix.** The daemon looks again for as long as the caller is runnable. It gives up a worker only while that sleeps, as it does on the memory of a process in `execve`.
To count missed hints and excuse them in the test was not built: a checkpoint's node is always busy, so the misses were a real cost.

**Test.** `work_is_given_up_only_while_it_sleeps`. `netcdf4_calls_cost_what_the_librarys_do_for_a_new_file_and_an_old_one` is as strict as it was. No test stages a preempted caller.

**Cost.** A preempted caller's request starts only once that caller has run again, and up to 1 ms after that. Two runs each of 3,000 `access` calls, of a release build on a very busy machine, showed no cost in polling:

| the caller | the daemon's reads for a call | its CPU, µs | the median call, µs | the 99th percentile, ms |
|---|---|---|---|---|
| On any core | 5.04 | 57, 60 | 62, 64 | 0.25, 0.35 |
| On one core with two spinning processes | 5.00 | 47, 50 | 52, 54 | 3.0, 3.6 |

The last column includes the caller's own wait for its core. The build before the fix was not run.
