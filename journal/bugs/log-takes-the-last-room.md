# A wedged server's log took the room that it needed to drop its table

Rank 3. Breaks P67. Partly fixed.

**How it showed.** Three servers were [wedged by the release before](wedged-log-needs-its-files-deleted.md), and upgraded with 2, 1 and 2 MiB free. Two recovered. The third had nothing free, and was still so after eight minutes.

**Cause.** The log allocates 2 MiB ahead of what it writes. Dropping a table takes a write too, and is not begun with less than 1 MiB free.

**Fix.** A full disk's log allocates nothing ahead. In the next run, a member that was wedged with 2 MiB free kept 1.5 MiB of it, and recovered.

What is left: a member that has less than 1 MiB all the same stays full. A wedged member that its group needs takes entries to its last byte, so a large deletion can bring it there; 300,000 files took about 20 MiB of log.
Nothing is lost, and its groups go on if their other members have room. By reading, a floor under which it takes no entries would stop the deletions instead, and a dropped table gives its room back only after a compaction, which takes room too. That was not built.

**Test.** `a_full_disks_log_takes_no_more_room_than_it_writes`. `a_member_with_nothing_free_comes_to_replace_its_table` is expected to fail.

**Cost.** On a full disk each sync of the log also syncs the file's size.
