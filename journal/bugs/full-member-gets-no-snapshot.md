# A member whose disk stayed full never learned of the deletions

Rank 2. Breaks P62, P67. Fixed.

**How it showed.** In a story, one member of three had a full disk. It took no entries, as it should, but nor was it sent the snapshot that was to free it.

**Cause.** It ignored every append. So its leader took the entries to be on their way, and never saw that the log no longer reached back to it.

**Fix.** It refuses an append that does not follow on from its log, which takes no room. A member that drops its table for room now also drops the committed part of its log, which would take the room of the same rows.

**Test.** In `crates/base/raft/tests/groups/room.rs`: `a_member_that_stays_full_is_sent_a_snapshot_which_is_without_what_was_deleted` and `a_table_that_is_dropped_for_room_takes_the_committed_log_along`.

**Cost.** The leader sends a full member its next entries again with each heartbeat, for up to 30 s.
