# Loads from a mapping see a part of another node's write

No bug (model-labelled): POSIX makes a `write` atomic only against other calls, and a load is no call. [The semantics](../../docs/use/semantics.md#the-page-cache) say so. The row mapped-load-sees-torn-write is the same bug.

**How it shows.** Beside a writable mapping, a program loads the first bytes of another node's write, and then the old bytes at its end. The write has not returned by then. [The checks of release 0.4](../twins.md#two-regressions-that-the-last-checks-found) found it.

**Cause.** The daemon copies the write into pages that stay mapped, and a load asks nobody.

**Why no cure exists.** A load can be held up only by taking its page out of the page tables. A daemon's notifications do that only by `invalidate_inode_pages2_range`, which also drops the page, pinned or not.
That was the earlier design, and it [lost the bytes of reads into those pages](foreign-change-drops-every-page.md) with no error. To copy a change in one piece was built too: it tore less often, and [overwrote stores](first-store-is-patched-over.md).
ext4 also copies a write into pages that stay mapped.

**Test.** `loads_see_only_old_or_new_bytes_during_another_mounts_write_and_all_of_it_afterwards`. It replaces an expected failure that had to win a race.
