# A purge's record said that removed files stayed

Rank 4. Breaks P124. Fixed, and in no release.

**How it showed.** An independent tester of the tools' fixes (a model) ran two purges of overlapping trees into one record.

**Cause.** [A path was taken back](killed-purge.md) also where its removal found no such name, because the other purge had come first.

**Fix.** Such a path stays in the record.

**Test.** `a_file_that_another_purge_has_taken_is_not_said_to_stay`.

**Cost.** A path can be recorded twice, or for a file that was renamed at that moment.
