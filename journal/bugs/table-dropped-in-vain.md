# A follower dropped its table where that could make no room

Rank 3. Breaks P13. Fixed.

**How it showed.** Found by reading the cure of [half-full-disk-never-catches-up](half-full-disk-never-catches-up.md), and in no release. A follower that was behind, on a disk that something else had filled, dropped its table and then could not stage the new one.

**Cause.** It asked only whether a second table fitted.

**Fix.** It keeps the table unless the room of all the server's tables would let staging begin. All count, since several groups may each have to drop theirs before one fits.

**Test.** `a_member_keeps_its_old_table_while_dropping_it_would_make_no_room`, in `crates/base/raft/tests/groups/room.rs`.

**Cost.** None. A snapshot does not tell its size, so a table can still be dropped for one that turns out too large. The leader then has all that it held.
