# Three mappers that resized one file waited for each other for two minutes

Breaks P48. Fixed, and in no release.

**How it showed.** Three sound mounts mapped a file, and called `ftruncate` and `fallocate` on it. Within 36 calls all three stood still for 123 s, until one `fallocate` gave `ETIMEDOUT`.

**Cause.** A mapper acknowledged another's change only once its kernel had taken the new size, and a kernel takes none during its own `fallocate` or truncation.
Each of those calls polled for changes in its own way while it waited, and `fallocate` could only grow the size. So after a third mount's truncation, two of them waited for each other.
Release 0.3 passed a mapper over after a second. Writers now [wait for it](../file-uses.md).

**Cure.** Only the [twin's](../twins.md) pages take stores, and the twin can always be resized. So a mapper acknowledges once the twin has caught up and old pages are dropped,
if its own inode's size is frozen by such a call or has not followed within a second. That size then follows in the background. Both polls are gone.

**Test.** `allocations_by_two_mappers_do_not_wait_for_each_other_to_take_a_smaller_size`.

**Cost.** During a mount's own `fallocate`, its `sendfile` may stop at the old end of the file, as it already could during a truncation.
