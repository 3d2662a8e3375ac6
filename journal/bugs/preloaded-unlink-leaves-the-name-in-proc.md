# After a preloaded unlink, `/proc` still showed an open file's name

Rank 4. Breaks P58. Fixed.

**How it showed.** An independent tester of real programs (a model) removed an open file with a preloaded `rm`. `/proc/PID/fd` lacked "(deleted)".

**Cause.** The library's unlink passes the kernel by.

**Fix.** The daemon declines the unlink of a file that is open on its node. Telling the kernel afterwards was not built, as that could mark a newer file of the same name. A file that is held only by `O_PATH`, or opened during the unlink, still shows as after another node's unlink.

**Test.** `the_unlink_of_an_open_file_is_left_to_the_kernel_which_shows_it_in_proc`, which failed without the fix.

**Cost.** While any file is open on the mount, a preloaded unlink of a name that is not cached takes a lookup first.
