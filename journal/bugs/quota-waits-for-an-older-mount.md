# At a quota, a write waited for a file that an older mount had open

Rank 2. Breaks P56. Fixed. No release had it: it came with [the census](quota-dodged-by-unlinking.md).

**How it showed.** At level 3, a user on a mount of release 0.2 wrote to an open, unlinked file until the quota was full. The next write hung for 120 s and gave `ETIMEDOUT`, where `EDQUOT` was due.

**Cause.** Such a mount reports its open files with `Renew`. That kept the file and named no holder. So its room always seemed about to be freed, and no change that needed it was refused.

**Fix.** A `Renew` makes its session a holder too.

**Test.** The story `a_change_does_not_wait_for_the_room_of_a_file_that_a_client_of_level_2_reports`.

**Cost.** The refusal waits up to 10 s for that mount's next report. It tells of no close, so a file that it has reported without a name counts until it is reaped, up to 45 s after its close.
