# A preloaded create through a moving symlink opened another file

Rank 1. Breaks P13, P58. Fixed.

**How it showed.** A symlink on the path moved during the call. An `O_EXCL` create then opened an old file, and `O_TRUNC` was
dropped.

**Cause.** The daemon's walk and the fetch's walk could end in different directories.

**Fix.** The library opens the directory, checks that it is the one that the daemon names, and fetches the name from that
descriptor. The daemon no longer replays the walk. A connection is vouched for through a descriptor too, so its start cannot
change meanwhile.

**Test.** `an_exclusive_create_through_a_symlink_that_moves_opens_no_old_file`.

**Cost.** About ten more system calls for an open whose directory is not held, and one more message to the daemon if the path is a
bare name. No more requests to servers while the lease holds.
