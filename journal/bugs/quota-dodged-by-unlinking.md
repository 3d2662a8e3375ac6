# Open, unlinked files counted for nothing

Rank 2. Breaks P55. Fixed.

**How it showed.** A user wrote, unlinked and kept open 25 files, and so held 150 MiB under a limit of 8. A first fix had clients report such files, and left three ways: an unlink on another node, a write
between an unlink and its report, and `O_PATH` with a brief open every 20 s.

**Cause.** A file stopped counting with its last name. Opens are not logged, and it is kept for 45 s for readers that nobody knows of, which a user who makes room must not have to wait for.

**Fix.** A file counts until it is reaped, so the limit rests on no report. A change that needs the room of unlinked files waits for [a census](../../docs/design/quotas.md#deleted-files) of the clients that may have them open, after
which the others are reaped at once. Extended attributes count beyond the first 4 KiB of an inode.

**Test.** `an_open_file_counts_though_another_mount_has_unlinked_it` was the expected failure. There are also `an_o_path_descriptor_keeps_no_bytes_past_a_quota`, four stories, and the simulator's `quotas`.

**Cost.** Two tables, a record, two queries and a message, at level 3. A session's first open on each shard waits for a sync of the log. At a limit, a change that needs what was just deleted takes three more rounds. It waits
for the eviction of a dead client that may have the file open, and for 45 s if a mount of release 0.2 may, or if the file's shard has had its leader for less than that since before level 3. A census [also searches each kernel](held-file-goes-for-a-quota.md).
If a create's answer is overtaken by an unlink and a census, the file is created again. Attributes that were last set below level 3 count for nothing.
