# A member without its table hid a move from one on an old disk

Rank 2. Breaks P13. Fixed.

**How it showed.** 10 of 10 files were gone after an old disk, a lost table with an old map, and a lagging member, with no managers.

**Cause.** The membership is in the table. So a borrower reported its log's end but not the moves in that log, and the old disk asked too few.

**Fix.** A borrower says that it is one. Its answer counts only if a sound member's log is as long as its own. Resetting the floor at news of a move would have left a race between that news and a request for a vote.

**Test.** `a_member_without_its_table_is_no_witness_to_the_moves_in_its_log`.

**Cost.** A member that restarts while a borrower has the longest log waits until that has its table. So does an empty member beside any borrower.
