# A server's open files grew with its age

Rank 1. Breaks P11, P54. Partly fixed.

**How it showed.** After 300 flushes of a trickle of small files, metadata servers with a limit of 256 open files restarted for ever.

**Cause.** Each flush leaves a blob file. None was merged while its rows lived, and RocksDB had no bound on those it kept open.

**Fix.** The table keeps open at most half of the files that accepted connections leave to the process. Blob files are copied together once they are 64 more than four times what the table's size needs.
After the same 300 flushes the tables had 36 to 48 files.
raft-engine panics if it gets a descriptor for a new file and none for the folder. A new file is now refused unless there is a second, and the log waits. That narrows the window without closing it: another thread may take that second one.

A cure is possible, and is not built: a patched raft-engine that opens its folder once and keeps it open.

**Test.** `a_table_keeps_few_files_open_and_merges_the_small_ones` and `a_log_that_lacks_the_descriptors_for_a_new_file_waits_for_them`, in `crates/base/raft/tests/groups/reading.rs`.
For that window, `a_log_outlasts_the_loss_of_the_last_descriptor_as_it_begins_a_file` is expected to fail. The engine opens the folder itself (`SinglePipe::sync_dir`), past the file system that it is given.

**Cost.** A table of over 350 files, about 20 GB, reopens files as it reads if the limit is 20,000; at the unit's limit that begins at 1 TB. Above a limit of 22,400, connections leave a 32nd of it where they left 700.
A merge rewrites the table: every 20 minutes for a tiny one under a trickle, and by arithmetic every day and a half for 100 GB. It does not begin in a surge.
