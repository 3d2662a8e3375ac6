# `getcwd` missed the move of a forgotten directory's new parent

Rank 3. Breaks P2. Fixed.

**How it showed.** Three mounts moved directories at random, while programs worked in them. Once or twice in a minute `getcwd` told an old place for up to 5 s.

**Cause.** A [watch](moved-directory-parent.md) outlasts its use, and the kernel may forget the directory meanwhile. If that was then moved, its look found nothing, and had no parent watched. When a working directory came to be in or below it again, the watch passed for complete.

**Fix.** A watch whose last look found no parent begins anew when it is needed.

**Test.** `getcwd_follows_the_new_parent_of_a_directory_that_was_left_forgotten_and_moved`.

**Cost.** None.
