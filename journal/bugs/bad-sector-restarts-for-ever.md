# One bad sector made a server restart for ever

Rank 2. Breaks P62, P66. Fixed.

**How it showed.** A sector of the table gave `EIO`, or one of its files was missing. The server restarted hundreds of times in 120 s, and was never replaced.

**Cause.** Only a failed checksum counted as damage. Any other error was a reason to restart, and the scrub after each start met it again.

**Fix.** `EIO` and a missing file count as damage once they have shown again after a restart. A lack of memory or of descriptors never does. The same holds for a bad sector in the log. The server is back after two restarts.

**Test.** In `crates/base/raft/tests/groups/reading.rs`: `a_table_on_a_bad_sector_is_set_aside_and_put_back_if_that_passes`, and `a_table_that_lacks_a_file_is_set_aside_and_kept_on_a_full_disk_until_another_is_offered`.

**Cost.** The server is away for 20 s, while it waits for the sector to be readable again.
