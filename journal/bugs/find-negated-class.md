# `shoal find -name '[^k]*'` printed the opposite set

Rank 2. Breaks no listed promise. Fixed.

**How it showed.** `[^k]*` matched what begins with `k`, and a backslash quoted nothing.

**Cause.** The glob crate's syntax is not the shell's.

**Fix.** The C library's `fnmatch`, in the user's locale.

**Test.** `find_searches_its_working_directory_whatever_has_that_name_now_and_by_the_shells_patterns`.

**Cost.** None.
