# A write that waited behind a commit let a later one pass the quota

Rank 2. Breaks P56. Fixed.

**How it showed.** A lone writer filled its quota, and its next `write` succeeded, in one run of a test in about twenty. The commit of such a write is refused, and takes the unflushed writes before it along. `fsync` or `close` tells of that.
Four threads that wrote to one file, some over 1 MiB at once, lost up to 17 MiB in that way in 23 of 133 fills.

**Cause.** A write is counted against the file's room before it waits for a commit that is under way, such as that of another process's `close`. The commit's answer then replaced the room, and the write was in neither figure.
It was also counted before it waited for its lock. A write that found no room went through alone meanwhile, and spent it.

**Fix.** Writes that have been counted and have not ended are taken off what a commit's answer says. A write is counted only once it has its lock.

**Test.** `a_write_that_waits_behind_a_commit_leaves_no_room_past_the_limit` and `a_write_that_waits_behind_a_long_one_counts_on_no_room_that_that_has_spent`, in the simulator. Each fails without its fix.

**Cost.** None.
