# A late reply to a `chmod` dropped stores

Rank 3. Breaks P34. Fixed.

**How it showed.** A thread's `fchmod` had been answered, and it waited for a core. The file grew, and a program stored into the new part. Those stores were lost in 3 of 3 files, and `msync` succeeded.

**Cause.** The kernel takes the size in that reply however late it is, and throws away the pages beyond.

**Fix.** The reply has a time of change that no other has. The next reply about that file waits until the kernel is seen to hold that time, unless it is for the same thread.

**Test.** `a_late_reply_to_a_chmod_drops_no_stores_into_what_has_been_added_since`.

**Cost.** The first look at a file by another thread after a `chmod`, `chown` or `utimes` has the daemon find a descriptor of it. It waits for that thread to get a core, for 30 s at most. Until then a `statx` that asks for cached attributes is out by a nanosecond.
