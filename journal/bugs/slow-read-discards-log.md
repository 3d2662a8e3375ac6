# A slow read made a server throw a sound log away

Rank 1. Breaks P11, P13, P60. Fixed.

**How it showed.** Three metadata servers were killed in a checkpoint, and came back with slow reads. All three set their logs and tables aside, and 0 of 100 files could be read.

**Cause.** raft-engine finds entries first and reads them afterwards. A purge moved them in between, and any error but the system's condemned the log at once. What was set aside was then deleted as soon as space was short.
The same haste was in two more places. A read error in the newest file, at a start, was taken for a torn end, and the log was cut there. And a file that was used again could show a slow reader other entries.

**Fix.** A read that fails is made again with no purge beside it. The engine is never told of a read error. Log files are not used again. A part is set aside only if it fails a second time, after a restart and past the kernel's cache.
It is then kept until every replica is whole or is being sent a table. If it was only unreadable, and nothing replaces it, it is put back once it can be read.
A sync also takes no more writes once it has 256 MiB, since the engine's refusal of 2 GiB would pass for damage. See `a_long_queue_is_synced_in_batches_that_the_engine_takes`.

**Test.** In `crates/base/raft/tests/groups/reading.rs`: `entries_that_are_moved_under_a_reader_are_no_damage`, `a_read_error_that_passes_costs_a_restart_and_neither_log_nor_table`,
`a_log_on_a_bad_sector_is_set_aside_and_put_back_if_that_passes`, and `a_table_that_lacks_a_file_is_set_aside_and_kept_on_a_full_disk_until_another_is_offered`.

**Cost.** Real damage takes two restarts where it took one. Each log file is new, so a surge's syncs also write the file system's records. On this machine's busy ext4, writing and syncing 256 KiB took 0.63 to 0.76 ms in a new file, and 0.38 to 0.42 ms in a used one. Those are the tenth percentiles of four turns of 50, outside the server; the medians were 1.1 to 8.2 ms, and 0.7 to 0.9 ms.
A full disk may stay full for as long as some replica on it is offered no table.
