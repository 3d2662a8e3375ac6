# A shard whose lost table had the last copy waited for good, and named no way on

Rank 2. Breaks P12, P62. Fixed.

**How it showed.** One member lost its table and another came back on an old disk, while the third was further behind than logs are kept. `shoal status` said for ever that the first was borrowing a table, and a vouch was refused.

**Cause.** Some entries were on those two disks alone, so the wait is right. But a borrower that all had refused counted as any other.

**Fix.** After 10 s it says that the group may have lost saved changes. The latest disk or a vouch ends that.

**Test.** The simulator's `a_shard_whose_lost_table_had_the_last_copy_says_so_and_goes_on_once_that_is_accepted`. The random test of a lost table beside an old disk no longer excuses a seed by its number.
With as much log kept as a server keeps, every seed must recover by itself. With 8 KiB, a group may wait only if no disk has the entries, must say so, and must recover with the latest disk.

**Cost.** None.
