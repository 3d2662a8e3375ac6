# A program that was just written gave `ETXTBSY`

Rank 4. Breaks P78. Fixed, and in no release. Found by an independent tester of the clients' fixes (a model).

**How it showed.** A program was written, closed and started, while other jobs on its node called `msync` on their own files. About 1 start in 700 failed, and 25 of 474 while the object servers stalled.

**Cause.** [A cure for another bug](exec-beside-closed-mapping.md) took a release that was 250 ms late for a mapping.

**Fix.** That cure is gone.

**Test.** None.

**Cost.** That bug was open again until release 0.6, whose cure asks only about `O_RDWR` opens of files that already are programs.
