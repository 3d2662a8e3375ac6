# A repair left a busy directory its second name

Rank 1. Breaks P155, P160 and P13. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A vouch undid half of some renames of directories. The repair ran while jobs made files in them, exited 0, and ended the alarm. Both names stayed, and `rm -rf` of the old ones destroyed the results under the new.

**Cause.** A scan is no snapshot, so `fsck` believed a flaw only if three looks saw it with one change time. Any inode that kept changing hid its flaws. Only files with too many names had a guard.

**Fix.** A flaw also counts once twelve looks in a row have seen it, whatever the times. The shard checks a second name, a parent, a cycle or differing stripes at one instant, so those are mended beside jobs.
Only the change time proves that an inode has no further name. So for a busy inode with no name or a wrong count of links, the repair fails, names the inode, and leaves the alarm on.

**Not chosen.** A time that ignores creates, as [for stripes](fsck-fails-beside-chmod.md), is still moved by `chmod` and `touch`.

**Test.** `a_repair_removes_the_second_name_of_a_busy_directory` and `a_repair_fails_while_a_directory_without_a_name_is_too_busy_to_be_adopted`. Both failed without the fix.

**Cost.** A check of such a tree reads it 13 times in place of 4.

A job that keeps renaming the damaged directory itself [makes the repair fail](repair-misses-renamed-file.md).
