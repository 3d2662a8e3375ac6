# Undelete brought back an older file of a name

Rank 2. Breaks P11 and P114. Fixed from level 5 on. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** Names were replaced by renames from other directories and then removed, while metadata servers were killed. 31 of 8,568 came back with the replaced file, and the command exited 0.

**Cause.** Each inode's shard dated its deletion when it applied the step, which a failover could put after the name's next deletion on another shard. The walk sorted by those dates.

**Fix.** A deletion has a rank: the directory's number of stripes, and the version of the name's stripe, which the plan reads at the same instant as the name. That alone ranked a delayed rename too early, if its name had meanwhile had another file and got the first back. So the name's leader now votes against such a rename.

**Test.** `a_delayed_rename_ranks_after_all_that_has_happened_to_its_name_meanwhile`, `the_deletions_of_a_name_rank_as_they_happened_on_whichever_shards`, and `the_latest_file_of_a_name_is_told_by_its_rank_and_not_by_a_clock`.

**Cost.** About ten bytes in a deletion, and no request. A rename onto another shard's name takes one more attempt if that shard fails over.

**Rejected.** The coordinator's clock. Two changes of one name can have different coordinators. Resting the plan on the version: a busy directory would outdate every rename.
