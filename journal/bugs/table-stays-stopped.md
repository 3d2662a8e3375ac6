# After a full disk had room again, its table took no writes for good

Rank 2. Breaks P62, P67. Fixed.

**How it showed.** Another program filled two metadata servers' disks for 45 s. One then had 52 MiB free, but stayed short of space, with a table of 143 MiB where its peers' had shrunk to 7. It was still catching up 150 s later, and logged that its table was stalled.

**Cause.** After a flush has met a full disk, RocksDB refuses writes until its own recovery has run. That waits for the room of a whole memtable, however little there is to flush. Why it did not run with 52 MiB free was not found.

**Fix.** A server whose table has refused a write for 30 s, with room to flush all the while, starts again.

**Test.** `a_table_that_stays_stopped_after_a_full_disk_is_opened_again`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** One restart, where there was no way on.

**Left.** The 30 s and the restart, for which the test is an expected failure. RocksDB could be told to go on by `DB::Resume`, but its C interface, on which the Rust binding is built, lacks that call.
