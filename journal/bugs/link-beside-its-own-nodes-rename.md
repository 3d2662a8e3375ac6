# `link` gives `ENOENT` while its own node replaces a source that has another name

Rank 3. Breaks P2. Open.

**How it showed.** Once in [a run under faults](../../docs/results/reliability.md#every-run), seed 309. Then with no fault: one program kept renaming files onto a name, and two others on that mount linked it. Each file had a second name, which stayed.
15 of 845 links gave `ENOENT`, and 17 of 1,172 on ff69997. On a local disk none of 186,162 did.

**Cause.** By reading: the answer to a lookup says that a file has one link (`bare_attributes`). The kernel's own rename counts that down to none, and `vfs_link` then refuses without a request.

**Fix.** None has been tried. A lookup could tell the true count, or two links where it does not know it.

**Test.** Expected to fail: `a_link_finds_a_source_that_its_own_mount_replaces_while_it_has_another_name`.

**Cost.** None.
