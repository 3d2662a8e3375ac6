# A server that returned after a vouch, and had lost its seat, erased the last copy

Rank 1. Breaks P141. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** Two members of a shard started on old disks, and the current one was down. The operator vouched, and drained the lost server. When that server returned, it freed its space and kept nothing in `discarded/`.

**Cause.** [The earlier cure](written-off-replica-is-erased.md) covered two of the three places where a replica empties itself. The third is a member that learns of its removal.

**Fix.** That member now follows the same rule: if a vouch lies between its log and the term of the member that answers, it first keeps a copy. The term of the removal would not do, since a member that was removed just before the vouch can also hold the last copy.

**Test.** `a_member_that_was_written_off_and_has_lost_its_seat_keeps_a_copy_before_it_frees_its_space`, with the removal after the vouch and before it. It failed without the fix.

**Cost.** A server that missed a harmless vouch keeps a copy too, until an operator deletes it. On a full disk such a member keeps its replica until there is room for the copy.
