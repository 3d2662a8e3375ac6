# `status` could be healthy while a copy was being reported missing

Rank 4. Breaks P70. Fixed. Found by a developer (a model), by reading. No run has shown it.

**Cause.** A writer that leaves a copy out tells another server, which tells the owner and then forgets. One status could take the owner's report from before that, and the other's from after.

**Fix.** The other server counts the copy as lacking in its next two reports too.

**Test.** `a_missing_copy_counts_until_its_owner_has_had_a_turn_to_report_it`.

**Cost.** A cluster can be healthy two heartbeats later.
