# A server counted as damaged long after it had caught up

Rank 4. Bears on P66. Fixed. Found by a developer (a model), by reading.

**How it showed.** In a test of one server's disk, the disk still said that it had lost data after every group was whole. By reading, members that all say so found no new shard, so one passing fault could hold up a later growth until an operator deleted `damaged/`.

**Cause.** The disk went by the folder's presence, and not by its note that the contents have been replaced.

**Fix.** The disk goes by that note. New damage removes the note.

**Test.** `damage_no_longer_counts_once_every_group_is_whole_again`.

**Cost.** None.
