# A shell lost writes to a number that the library had taken

Rank 3. Breaks P58. Fixed.

**How it showed.** After `exec 768>log`, bash's writes to 768 never reached the file.

**Cause.** The library's socket had that number. Bash asks `fcntl(F_GETFD)` first, takes a descriptor that closes on `exec` for
its own, and puts it back.

**Fix.** The library replaces `fcntl`. When a thread asks that about one of its hidden descriptors, the link is closed first.

**Test.** `a_shell_may_redirect_the_numbers_of_hidden_descriptors`.

**Cost.** Four more system calls for each `F_GETFD`. A program that probes all its descriptors so has its links made anew.
