# A closed file stayed locked while a bystander's stores were saved

Rank 2. Breaks P43. Fixed, and never released. The case at level 4 is gone in release 0.6, which does not serve that level.

**How it showed.** An independent tester of this release's fixes (a model) found it. Beside a program that kept storing into 64 MiB, a closed file's `flock` gave `EAGAIN` on another node, 6 of 8 times.

**Cause.** [The fix for lock files](lock-file-misses-stores.md) saved the node's stores again in the background, before the lock ended.

**Fix.** The `close` commits the stores. The release does so again only if the locked file itself has pages, since a mapping may then have kept the lock. In that case the lock could still end late, until [others learned to wait for it](untouched-mapping-passes-on-no-stores.md).

**Test.** `a_closed_files_lock_is_not_refused_while_a_bystanders_stores_are_saved`.

**Cost.** The `close` waits for that commit.

**Seen again, once.** That test failed on b389f41a at a load average of about 300, and then passed ten times. The likely cause is that the release took longer than the 0.25 s for which a conflict is tried again. That was not traced.
