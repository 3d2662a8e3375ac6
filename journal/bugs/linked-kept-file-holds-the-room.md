# A kept file with two names held its room

Rank 2. Breaks P118. Fixed, and in no release. Found by an independent tester of the fixes to undelete (a model).

**How it showed.** One name of each file was removed, the disks filled, and the other names were removed. The next write gave `ENOSPC` after 62 s, while the files were still kept.

**Cause.** The search for room had passed over the first deletions, whose files then had names. Those [kept the files](undelete-loses-a-linked-file.md) when the later deletions gave way.

**Fix.** A pass that has dropped anything is followed by another at once.

**Test.** `a_file_gives_way_though_it_still_had_a_name_when_its_first_deletion_was_judged`.

**Cost.** One more reading of the shard's deletions.
