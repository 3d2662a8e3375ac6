# A flipped bit near the end of an older log file stopped the server

Rank 2. Breaks P66. Fixed.

**How it showed.** The server exited with `EINVAL` at every start.

**Cause.** raft-engine cuts a damaged last batch off any file, also one that it has opened only to read. The system's refusal passed for a fault of the machine.

**Fix.** Such a cut is refused as damage. The log is read a second time, and then set aside.

**Test.** `a_log_with_a_flipped_bit_at_the_end_of_an_older_file_is_set_aside`, in `crates/base/raft/tests/groups/reading.rs`.

**Cost.** None.
