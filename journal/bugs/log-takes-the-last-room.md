# A wedged server's log took the room that it needed to drop its table

Rank 3. Breaks P67. Ended: only release 0.2 wedged a disk so, and its clusters are no longer served. Another program can still take the last 40 KiB.

**How it showed.** Three servers were [wedged by the release before](wedged-log-needs-its-files-deleted.md), and upgraded with 2, 1 and 2 MiB free. Two recovered. The third had nothing free, and was still so after eight minutes.

**Cause.** The log allocates 2 MiB ahead of what it writes. Dropping a table takes a write too, and was not begun with less than 1 MiB free.

**Fix.** A full disk's log allocates nothing ahead. In the next run, a member that was wedged with 2 MiB free kept 1.5 MiB of it, and recovered.
A table is dropped with about 40 KiB free, since that takes only a few pages. With that wait taken out altogether, wedged members with 512 and 72 KiB free recovered.

A member with less waits for room. A wedged member that its group needs takes entries to its last byte, so a large deletion can bring it there; 300,000 files took about 20 MiB of log. Two cures were built, and failed:

- Dropping the table whatever is free. On a small disk that freed the table's room with 8 KiB left. With nothing left, the drop could not be written, and its thread hung.
- A floor of 256 KiB, under which a follower takes no entries. Three wedged servers were left with 0, 1 and 1 MiB, and 200,000 files were to be deleted.
  The floor held, but the deletion stopped there. Both of the two were needed, so neither could drop its table, and none had recovered after two minutes.

A server could only go on by deleting its log and table outright, and so forgetting its votes. That is an empty disk, and is left to the operator.
Nothing is lost, and the member's groups go on if their other members have room.

**Test.** `a_full_disks_log_takes_no_more_room_than_it_writes` and `a_member_with_less_than_a_step_free_comes_to_replace_its_table`. `a_member_with_nothing_free_waits_for_a_few_pages_and_then_replaces_its_table` has the rest, and the wait is its expected failure.

**Cost.** On a full disk each sync of the log also syncs the file's size.
