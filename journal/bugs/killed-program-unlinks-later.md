# A killed program's unlink removed a file that was saved after its end

Rank 1. Breaks P13, P58. Fixed.

**How it showed.** An independent tester of the clients (a model) killed a preloaded program whose `unlink` waited out a cut of 6 s. The program was reaped at once, and another node saved the file anew. When the cut healed, the unlink removed that file, in 2 of 2 runs. A scheduler that requeues a job does just this.

**Cause.** The library waited for the daemon on a socket, and `SIGKILL` ends that wait. The kernel keeps a program until the daemon has answered a request that it has read.

**Fix.** The library no longer takes over `unlink`, and the daemon declines that of the old library. To have the exit wait for a descriptor's flush was not built: it would have been the shortcut's [second special case](preloaded-unlink-leaves-the-name-in-proc.md).
Until release 0.6, a killed program's preloaded create could [still make an empty file later](killed-program-creates-later.md). `shoal rm` had [the same bug](killed-rm.md).

**Test.** `a_killed_programs_unlink_takes_no_effect_after_its_end`, which failed without the fix.

**Cost.** A node's preloaded programs unlink one file at a time in each directory, after a lookup, as plain ones do.
