# After a restart, a member that was short of space did not free its kept log

Rank 4. Breaks P67. Fixed.

**How it showed.** An independent reader of [catching up](../catching-up.md) (a model) found it. In a story the member kept 976 entries, where about 100 were due.

**Cause.** The size of the kept log was counted only as entries were applied.

**Fix.** While space is short, the member weighs the entries from before its start, 4 MiB a second from the latest back.

**Test.** `a_member_that_is_short_of_space_frees_the_log_that_it_kept_before_a_restart`.

**Cost.** It reads up to 64 MiB of each log once.
