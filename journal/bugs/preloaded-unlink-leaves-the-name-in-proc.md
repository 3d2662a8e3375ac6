# After a preloaded unlink, `/proc` still showed an open file's name

Rank 4. Breaks P58. Fixed.

**How it showed.** An independent tester of real programs (a model) removed an open file with a preloaded `rm`. `/proc/PID/fd` lacked "(deleted)".

**Cause.** The library's unlink passed the kernel by.

**Fix.** The library leaves every unlink to the kernel. A first cure did so only for open files, and went when [the shortcut lost data](killed-program-unlinks-later.md).

**Test.** `proc_shows_an_open_file_as_deleted_once_a_preloaded_program_has_unlinked_it`, which failed without the fix.

**Cost.** That of the other bug.
