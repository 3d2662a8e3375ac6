# Replacing a dead metadata server filled the others' disks

Rank 1. Breaks P62, P67. Fixed.

**How it showed.** At 85% full, one of four servers died. The others took its replicas, filled to the last byte, and stayed full with every file deleted.

**Cause.** A snapshot was staged whatever the free space, and the managers chose newcomers without a look at it.

**Fix.** The managers prefer a server that seems to have room. A learner stages a snapshot only while that leaves its disk [room to spare](../../docs/design/replication.md#full-disks). Otherwise it drops what it has staged, says that it waits for its disk, and tries again.
The sender renews a snapshot that is not taken up, so that it keeps no deleted rows on its own disk. Rows that were staged before a restart are dropped, which frees disks that the release before had filled.

**Test.** `snapshots_are_staged_in_turn_and_only_a_voters_only_copy_may_make_space_short` in `crates/base/raft/tests/groups/full.rs`, and `a_newcomer_with_no_room_says_so_and_holds_up_nothing` in `room.rs`.
The managers' choice has `the_seats_of_a_server_that_is_gone_go_to_those_that_have_room`.

**Cost.** The shard stays at two copies until there is room; a seat that was not moved on for lack of it was [another bug](seat-on-full-server.md). A snapshot does not tell its size, so each try copies as much as fits; the next follows 15 s later.
