# A killed program's preloaded create takes effect after its end

Rank 2. Breaks P58. Fixed.

**How it showed.** It was left of [the same bug in unlinks](killed-program-unlinks-later.md). In the test, a program is killed while its create waits for paused servers. It ends at once, and the empty file appears later.

**Cause.** The program waits on a socket. The kernel keeps a killed program only while it waits for a FUSE request.

**Fix.** [Release 0.6 leaves every create to the kernel](../socket-makes-nothing.md).

**Test.** `no_file_appears_after_the_end_of_a_program_that_was_killed_in_mid_create`. It was an expected failure under release 0.5.
