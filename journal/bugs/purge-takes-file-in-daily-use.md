# A purge took files that were being read

Rank 1. Breaks P13, P72. Fixed.

**How it showed.** A file was read every 10 s, and `shoal purge --older-than 100s` removed it. The help offered `12h`.

**Cause.** An access time moves once a day, and the purge took it as exact.

**Fix.** The access time must be older than the age and a day, and an age under two days is refused. `--even-if-read` takes the
times as they are. The servers' check is unchanged: a read after the command's look finds the access time due, and moves it.

**Test.** `a_file_that_may_have_been_read_within_the_age_is_not_old`, and the refusal in
`a_purge_spares_what_is_open_anywhere_and_what_is_used_while_it_runs`.

**Cost.** Files stay up to a day longer. Jobs with an age under two days need the new option.
