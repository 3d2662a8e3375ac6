# A purge's record said that removed files stayed

Rank 4. Breaks P124. Fixed, and in no release.

**How it showed.** An independent tester of the tools' fixes (a model) ran two purges of overlapping trees into one record.

**Cause.** [A path was taken back](killed-purge.md) also where its removal found no such name, because the other purge had come first. And the shard took a removal that was just ahead in its log for a use of the file.

**Fix.** Such a path stays in the record. That alone left 246 of 1,000 wrong, so the shard now checks the name before the times.

**Test.** `a_file_that_another_purge_has_taken_is_not_said_to_stay`, and `the_later_of_two_purges_finds_the_name_gone_and_not_in_use`.

**Cost.** A path can be recorded twice, or for a file that was renamed at that moment.
