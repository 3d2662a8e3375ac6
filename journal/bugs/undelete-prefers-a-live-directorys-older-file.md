# Undelete preferred an older directory's file

Rank 2. Breaks P114. Fixed. From release 0.6 on the command fails where only wall clocks tell. Found by an independent tester of the fixes to undelete (a model).

**How it showed.** A user set a directory aside, made and removed another of its name, and put the first back. A file had been deleted in both. The older one came back.

**Cause.** The walk took the directory that has the name now for the latest. A first fix trusted that order if the ids showed that the directories were made in it. That proves too little: the older directory may come back by a rename, and lose its file last.

**Fix.** A directory's deletion has the last id that its shard had given out. The walk trusts the order only if each directory was made after the *removal* of the one before, as after `rm -r` and `mkdir`. Otherwise the servers' wall clocks decide between two directories, and [ranks](undelete-picks-an-older-file.md) within one.

**Test.** `the_latest_file_comes_back_though_an_older_directory_has_the_name_again`, and `the_latest_file_comes_back_though_two_directories_have_swapped_twice`. Both leave 30 s between the deletions, since the simulator's wall clocks differ.

**Cost.** One byte in each deletion, and about nine in a directory's. Where a new directory is made first and then renamed into a removed one's place, wall clocks now decide, and did not before.

**No order.** Of two directories that exist at once, each may lose a file by one entry in another shard's log. Neither entry refers to the other, and both logs are the same in either order. So no log can tell the later, unless every unlink in a keeping project passes one shard.
So the command restores the file that the clocks choose, names the other, and exits 1. A second undelete brings the other file.
`of_two_files_that_no_log_orders_one_comes_back_and_the_other_is_named` replaces the expected failure. Restoring neither file was weighed, but no command could then get at either.

**Rejected.** Ages by the shards' retention clocks. Each failover takes seconds off those, so they would be wrong more often than wall clocks are.
