# `link` gave `ENOENT` while its own node replaced a source that has another name

Rank 3. Broke P2. Fixed.

**How it showed.** Once in a run under faults, seed 309. Then with no fault: one program kept renaming files onto a name, and two others on that mount linked it. Each file had a second name, which stayed.
15 of 845 links gave `ENOENT`. On a local disk none of 186,162 did.

**Cause.** The removed name was counted twice. A reply to another thread showed the count after the rename, and then the renaming thread woke, and `fuse_entry_unlinked` counted down again.
At no links `vfs_link` refuses without a request.

**Fix.** The daemon notes which thread removes one of a file's several names (`names/link_counts.rs`). Until that thread has left `fuse_unlink` or `fuse_rename`, the kernel gets no lower count. Lookups and checks tell the old one.
A `stat` tells the true one, after an invalidation that has the kernel pass it on and not keep it.

| tried | outcome |
|---|---|
| The first guess: that a lookup tells one link where it does not know | Wrong. In the study 25 of 1,250 links failed with that cured, and 24 of 1,505 without |
| One link more in every lookup and check | None of 1,346 failed in the study. But the count then never reaches none, which loses `IN_DELETE_SELF`, and a `stat` still brings the true one |
| The fix without the invalidation | The test with a `stat` beside the rename failed |
| One link more for files that have had two links | Not built: those files would still lose the event |

[A narrow case](link-count-falls-to-zero.md) is left. If *another* node gives a file its second name between this node's lookup and its removal of the first, the kernel counts from one to none. The next lookup mends that.

**Test.** `a_link_finds_a_source_that_its_own_mount_replaces_while_it_has_another_name`, `a_link_finds_such_a_source_though_a_stat_has_told_of_the_rename_before_it_returns`,
`a_watcher_hears_of_a_files_end_when_its_last_name_goes_and_no_sooner`.

**Cost.** No request, and nothing for a file with one name. For others, replies with the lower count read the remover's kernel stack, until one finds it gone on. If the remover computes without a break, that one reply waits about 0.1 s.

**An independent check** made, replaced and removed 2,092 links of one file from two mounts, while metadata servers were killed and daemons paused. No `link` failed, all 4,184 counts were possible ones, and each mount counted one link at the end.
