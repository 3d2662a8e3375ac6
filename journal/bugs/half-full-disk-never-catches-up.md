# A server on an old, half-full disk filled it and never caught up

Rank 1. Breaks P12. Fixed.

**How it showed.** A metadata server came back on a disk from half a minute before, with 350 of 1,000 MiB free. It filled the disk, and had not caught up after 100 s.

**Cause.** All its replicas staged a second copy at once, and replaced rows were freed only when space was short.

**Fix.** Once half of the disk is used, one group stages at a time, and waits for replaced rows to be freed. If its snapshot still does not fit, it drops its old table, keeps its log's end, and borrows the leader's table.

The simulator found a bug in the first form of this. The borrowed table could be older than the leader's log, so the member was sent a snapshot again, and dropped its table again, for ever.
It now asks the leader first, a leader keeps its log for a borrower, and a loan that the log has left behind is renewed.

**Test.** In `crates/base/raft/tests/groups/room.rs`: `a_member_with_no_room_for_two_tables_drops_the_old_and_catches_up` and `a_table_that_is_borrowed_slowly_from_a_busy_group_is_not_dropped_again`.
The second still passes if the borrower's pin alone is taken out; seed 7,000,337 showed the endless dropping.
The simulator catches the planted bug `keep-the-old-table`.

**Cost.** On a disk that is over half full, each further group waits up to a second for its turn. A member that has dropped its table rejoins as after a restart, so it must hear from both the others.
