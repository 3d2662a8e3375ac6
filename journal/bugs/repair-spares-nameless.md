# A damaged file without a name kept the cluster unhealthy

Rank 3. Breaks P70. Fixed. The fix takes level 5.

**How it showed.** It was a known issue of release 0.4. `fsck` went on failing after a repair if a kept or open file had lost objects.

**Cause.** The repair dealt with a damaged file by its names, and such a file has none.

**Fix.** The repair [writes objects off](../../docs/design/backup.md#written-off-objects), whatever refers to them.

**Test.** `a_repair_ends_the_alarm_for_immutable_kept_and_nameless_files_too`. It fails if write-offs pass over files without links.

**Cost.** None.
