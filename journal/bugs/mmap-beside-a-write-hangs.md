# `mmap` beside another thread's write hung for good

Rank 2. Breaks P32. Fixed.

**How it showed.** One thread overwrote a file out of memory whose pages were not all present, and another mapped that file. Both hung until the process was killed.

**Cause.** With the process's memory locked, `fuse_file_cached_io_open` waited for the parallel direct write, which needed that lock for its next pages.

**Fix.** A mapping goes to the file's [twin](../twins.md), and never reaches that wait.
To leave out `FOPEN_PARALLEL_DIRECT_WRITES` cured it too, but doubled the time of shared files in an earlier study.

**Test.** `a_file_can_be_mapped_while_another_thread_overwrites_it`, which fails on release 0.3.

**Cost.** None beyond the twin's.
