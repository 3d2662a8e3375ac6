# At a quota's limit, a file that is held and not open can go early

Rank 3. Breaks P23. Partly fixed.

**How it showed.** One mount holds a file by `O_PATH`, another unlinks it, and a write needs its room. The write succeeds, and the held file can no longer be opened.

**Cause.** A mount finds such a file only by [its sweep](unlinked-fifo.md), up to 21 s after its last use by name. A [census](quota-dodged-by-unlinking.md) that comes before that reaps it. Release 0.2 lost it too, after 45 s and under no quota.

**Fix.** A file that the sweep finds held is reported from then on, also while it has a name.

**Left.** The time until then. A census would have to ask every mount that has looked the file up, and name the files, so that each can have its kernel prune those before it answers.

**Test.** `a_file_that_has_long_been_held_keeps_its_room`. `a_file_that_has_just_been_held_by_its_path_outlives_its_unlink_at_a_quota` is expected to fail.

**Cost.** Such a file counts as open, for a purge too, until the next sweep after it is let go.
