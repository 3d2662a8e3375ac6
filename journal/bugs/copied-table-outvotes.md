# A bad table and its copy outvoted the sound third

Rank 2. Breaks P13, P66. Fixed.

**How it showed.** A row rotted on a leader, which then sent its table to another member. At the next check of that row, the third member gave up the only sound table.

**Cause.** The copy counted as a second opinion.

**Fix.** It counts only against its source, until all voters have agreed on a whole pass. The log's head keeps that across restarts.

**Test.** `a_bad_table_and_its_copy_do_not_outvote_the_sound_third_even_after_a_restart`. `a_copy_that_all_have_agreed_with_helps_to_outvote_the_third` shows that it ends.

**Cost.** For one or two passes after a table was copied (34 minutes each for a GiB), a difference of the third member is named and not mended, since nobody can know which side is wrong. A member of the release before ignores such a copy's digests.
