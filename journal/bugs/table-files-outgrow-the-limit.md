# A server's open files grew with its age

Rank 1. Breaks P11, P54. Fixed, but for a race that costs a restart.

**How it showed.** After 300 flushes of a trickle of small files, metadata servers with a limit of 256 open files restarted for ever.

**Cause.** Each flush leaves a blob file. None was merged while its rows lived, and RocksDB had no bound on those it kept open.

**Fix.** The table keeps open at most half of the files that accepted connections leave to the process. Blob files are copied together once they are 64 more than four times what the table's size needs.
After the same 300 flushes the tables had 36 to 48 files.
raft-engine panics if it gets a descriptor for a new file and none for the folder. It opens the folder itself (`SinglePipe::sync_dir`), right after the new file's first sync. So a new file now comes with eight spare descriptors, or the log waits, and they are closed as that sync returns.
A first fix only looked for a second descriptor, and left other threads the whole sync in which to take it.

A server at its limit whose other threads open eight files between that `close` and the engine's `open` [restarts itself](descriptor-limit-abort.md), and loses nothing. Only a patched copy of raft-engine rules that out.
Giving the writing thread its own table of descriptors was thought through and not built: the files that a purge makes and closes would be in the wrong table.

**Test.** `a_table_keeps_few_files_open_and_merges_the_small_ones` and `a_log_that_lacks_the_descriptors_for_a_new_file_waits_for_them`, in `crates/base/raft/tests/groups/reading.rs`.
`a_log_outlasts_the_loss_of_the_last_descriptor_as_it_begins_a_file` takes every free descriptor during the sync.

**Cost.** A table of over 350 files, about 20 GB, reopens files as it reads if the limit is 20,000; at the unit's limit that begins at 1 TB. Above a limit of 22,400, connections leave a 32nd of it where they left 700.
A merge rewrites the table: every 20 minutes for a tiny one under a trickle, and by arithmetic every day and a half for 100 GB. It does not begin in a surge.
