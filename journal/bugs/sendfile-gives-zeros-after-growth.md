# `sendfile` and `cp` gave zeros while another node made the file longer

Rank 2. Breaks P33, P40. Fixed. Found by an independent tester who held a record against the promises, and by a second independent tester (both models). Release 0.4 has it too.

**How it showed.** There was no fault and no truncation. One node appended to a log. On another, a `sendfile` raced a `stat` or an `open`, or went through a read-write descriptor.
It gave zeros from an earlier end to the end of that page, in 464 of 63,285 calls. 7 of 149 copies by `cp` kept such zeros.

**Cause.** The daemon had the kernel take the larger size by a `stat`, and dropped the last page afterwards. In between, the zeros that filled that page up passed for the file's.

**Fix.** An inode that has pages grows in the other order. The daemon brings the file's data up to the new size, drops the last page, and then gives the size by a notification, which zeroes nothing.
The kernel discards no notification, so a truncation waits for one that is under way. The first tester's script then gave zeros in none of 31,412 calls, against 94 of 8,615 just before.

**Left,** by reading and not seen. The kernel takes hold of a page and then reads the size, with no lock. A call that loses its core between the two, for as long as the drop and the notification take, can still give the zeros. No request tells of such a call.

**Test.** `sendfile_gives_no_zeros_beside_stats_of_a_file_that_another_mount_makes_longer`, which fails without the fix. Because of that race it needs only one clean round of 199 appends. A story on the simulator's model of the kernel did not show the bug.

**Cost.** A notification in place of a `stat`. A truncation of a file that has such pages waits for a change of its size that is under way.
