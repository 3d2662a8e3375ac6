# `shoal find -mtime -30m` matched last year's files

Rank 2. Breaks P125. Fixed.

**How it showed.** An independent tester of the tools (a model) gave an age a unit, as `lfs find` allows. The command printed every file. That tester also saw, by reading, that `-name '!' -type f` took the pattern for a negation.

**Cause.** Ages were parsed as sizes, so `30m` meant 30 Mi days. And the command respelt every word that looked like an option, values too.

**Fix.** An age with a unit is refused, with advice. The word after an option that takes a value is always that value.

**Test.** `find_refuses_an_age_with_a_unit_and_takes_any_word_for_a_pattern`, which failed without the fix.

**Cost.** None.
