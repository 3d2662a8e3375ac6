# After a vouch, undelete brought back an earlier file

Rank 2. Breaks P114. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A job replaced `d/result` 20 times, by renames from another shard. The shard of `d` then started on earlier disks. After the repair the job saved the file again, and it was deleted. `shoal undelete` restored one of the first 20.

**Cause.** A deletion's rank is the version of its name's stripe, but is stored on its inode's shard. The version went back, and the ranks stayed. No release had ranks.

**Fix.** The rank adds the number of serials that the stripe's shard has skipped, which leaps at each vouch and restore.

**Test.** `a_deletion_outranks_those_that_its_directory_has_forgotten`.

**Cost.** One more row is read for each deletion that is kept.
