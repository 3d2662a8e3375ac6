# Of several `syncfs` calls at once, only one fails

Rank 2. Breaks P5. Open from Linux 6.6 to 6.17. The first number is from memory.

**How it showed.** A mount had an open file that a quota would not let it save. Eight threads called `syncfs` 25 times each. Most of the 200 calls succeeded on Linux 6.12, and none on 6.1 or 7.3.
Calls that came one at a time all failed. Overlapping calls do wait for the saving, so a file that can be saved is safe.

**Cause.** Such a kernel tells the daemon of `syncfs` only by [writing a page of the loop device](../sync.md). Overlapping calls wait for the same write. Its failure is one bit of the device's cache,
and `filemap_check_errors` clears that bit for the first caller that looks. Linux 6.1 also notes the error for the mount. By the code, a `sync` or the daemon's own remount can take the error in the same way, and so can hide the failure of a saving in a long outage.

**Way round.** Check the file's own `fsync` or `close`, or use Linux 6.18.

**A cure, not tried.** `syncfs` gives every caller the errors of the mount's own pages. So the daemon could fail the write-back of a hidden file of the mount before it answers. Every kind of request would have to know of that file.

**Test.** `each_of_many_calls_of_syncfs_at_once_fails_if_a_file_cannot_be_saved`, which is an expected failure before 6.18.

**Cost.** None, since no code has changed.
