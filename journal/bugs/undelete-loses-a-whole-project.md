# `rm -r` of a project's top directory could not be undone

Rank 1. Breaks P113 and P114. Fixed from level 5 on. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** A project kept deleted files for a week, and the directory above it was in no project. After `rm -r` of its top, none of 20 files came back.

**Cause.** A name was kept only if its directory's project kept. The top's name was the only way to the id under which the files' deletions were stored. The same went for any directory further up, and for a file that had been moved out.

**Fix.** A name is kept for the longer time of its directory's and its inode's project. While any project keeps deleted files, every removed directory stays for the longest time of all, and comes back when something below it does.

A new shard now also gets the retention times along with its limits. It used to keep nothing until the quota master's next round, which a shard that was down could hold up.

**Test.** `a_project_comes_back_with_the_directories_above_it_and_no_others`, `a_new_shard_knows_the_retention_times_as_soon_as_it_takes_changes`, and the seeded `undelete_brings_back_what_a_model_does`.

**Cost.** Nothing where no project keeps deleted files. Otherwise three rows for each `rmdir` anywhere. An unlink in another project reads the inode, which is a round trip if that lies on another shard. Neither was timed.

**Rejected.** Keeping a directory only if something is kept below it. That takes a mark on each stripe, or a question to every shard at each `rmdir`.
