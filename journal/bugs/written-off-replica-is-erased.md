# A member that returned after a vouch erased the last copy of what was written off

Rank 1. Breaks P141. Fixed.

**How it showed.** A model found it by reading `agrees_with`. In a story, the only current member was called lost, and came back after the group had gone on without it. It dropped its log and its table.

**Cause.** The vouch counted as leave to destroy. A later leader's entries or snapshot replaced such changes in the same way, and so did a vouch for a log that had lost its table.

**Fix.** In each of those cases the server first keeps its log and its table in `discarded/`, by hard links. On a full disk it does not follow until it has room for that.

**Test.** `a_member_that_was_written_off_keeps_a_copy_before_it_follows_and_waits_for_room_for_that`, and on a real disk `a_kept_copy_outlasts_the_replica_and_a_server_starts_on_it`. The log without a table has no test of its copy.

**Cost.** Up to 64 MiB for each group at once, and in time the size of the table, until an operator deletes the folder. A member that merely missed a harmless vouch can keep a copy too. No tool merges a copy into the tree.
