# Of several `syncfs` calls at once, only one failed

Rank 2. Breaks P5. Fixed. It showed from Linux 6.6 to 6.17. The first number is from memory.

**How it showed.** A mount had an open file that a quota would not let it save. Eight threads called `syncfs` 25 times each. Most of the 200 calls succeeded on Linux 6.12, and none on 6.1 or 7.3.
Calls that came one at a time all failed. Overlapping calls do wait for the saving, so a file that can be saved is safe.

**Cause.** Such a kernel tells the daemon of `syncfs` only by [writing a page of the loop device](../sync.md). Overlapping calls wait for the same write. Its failure is one bit of the device's cache,
and `filemap_check_errors` clears that bit for the first caller that looks. Linux 6.1 also notes the error for the mount. By the code, a `sync` or the daemon's own remount can take the error in the same way, and so can hide the failure of a saving in a long outage.

**Fix.** `syncfs` gives each descriptor the errors of the mount's own pages, and neither `sync` nor a remount takes those away. So before the daemon answers the write, it dirties a page of a nameless file of the mount, and fails that page's write-back. Only five kinds of request know of that file.

The daemon reaches that file through the mount's root, which may take a metadata server. Release 0.5 waited 10 s for that, and then told only one caller. Release 0.6 has no such limit, so `syncfs` then waits as a `stat` of the root would. No test covers that wait.

**Test.** `each_of_many_calls_of_syncfs_at_once_fails_if_a_file_cannot_be_saved`, which was an expected failure on those kernels.

**Cost.** None without a loss. After one, a descriptor's next `syncfs` can fail once though a `close` has reported the loss meanwhile, as on ext4.
