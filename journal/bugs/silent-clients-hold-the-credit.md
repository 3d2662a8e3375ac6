# Silent or cut-off clients held up every other job's closes

Rank 1. Breaks P7, P16, P48, P74. Fixed.

**How it showed.** 800 clients fell silent in mid-checkpoint, or lost the object servers. Another job's 4 KiB closes took up to 100 s, or 57 s.

**Cause.** Jobs took turns by grants, so one that was slow to repay came to own the whole window. Silent sessions stayed in line, and each grant was written off only after 10 s.

**Fix.** A job that has less than an equal share of a full window overdraws it. A session that falls silent is passed over. The other job's slowest close then took 0.6 and 0.7 s.
That the cut-off job gives up is [closes-give-up-in-turn](closes-give-up-in-turn.md).

**Test.** `a_job_has_its_share_at_once_however_long_the_line_of_another_and_whatever_that_holds`, `sessions_that_have_fallen_silent_in_line_hold_up_their_own_job_only_once`.

**Cost.** With several jobs, up to twice the window is on its way. For the silent clients' own job, see [silent-clients-stall-their-own-job](silent-clients-stall-their-own-job.md).
