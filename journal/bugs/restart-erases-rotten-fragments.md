# A restart erased a fragment for one rotten bit

Rank 1. Breaks P13, P66. Fixed. Found by an independent tester of the suspected bugs (a model).

**How it showed.** One bit rotted on each of three disks, in different rows of one object. All 256 blocks of the file could be read. After the three servers had restarted in turn, 64 could.

**Cause.** A start checks the last batches of an unsealed log file, and took any fragment there that failed a checksum for a torn write.

**Fix.** Log files only grow, so a torn write leaves a hole, and rot leaves none. A fragment without a hole stays as damaged, and is mended. Of two records of one fragment, a start keeps the one with fewer bad blocks, where it kept the later.

**Test.** `every_start_keeps_the_good_blocks_of_a_rotten_fragment_and_knows_it_for_damaged`, `of_two_records_of_a_fragment_a_start_keeps_the_sound_one`, and the simulator's `rot_in_three_rows_outlasts_restarts_and_is_mended`.

**Cost.** A log file with such a fragment is searched at each start, until the fragment is mended.

**Left.** A fragment whose 64-byte label rots is not found, unless the index or the log file's table of contents has it.
