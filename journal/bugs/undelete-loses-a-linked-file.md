# A kept file was lost with its other link

Rank 1. Breaks P113 and P114. Fixed from level 5 on. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** A result had a second link outside its project. The result was removed, and later the link. `shoal undelete` exited 0, and brought back an earlier file of that name.

**Cause.** Only the deletion of an inode's last name kept the inode. The walk then passed over the dead deletion in silence.

**Fix.** The shard counts each inode's deletions, and keeps it while there is one. The walk tries only a name's latest file, and reports a failure, also below level 5.

**Test.** `a_kept_name_keeps_its_file_whichever_name_goes_last_and_no_longer`, and `undelete_brings_back_what_a_model_does`.

**Cost.** One more row for each kept file, and one more read to reap any file on a shard that has had deletions.
