# A scattered file could not be migrated

Rank 4. Breaks P123. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** `shoal migrate` gave `EINVAL` for a file with 131,072 extents in one segment.

**Cause.** A migration replaced a segment in one commit, which may have only 100,000 ranges. The servers' rewriting of under-protected objects has the same code.

**Fix.** Both replace 8,192 extents at a time. A part that changes under its copy is copied again, twice at most.

**Test.** `a_segment_with_more_extents_than_a_commit_may_have_is_replaced_in_parts`.

**Cost.** More commits for such files.
