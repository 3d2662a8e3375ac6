# A repair wrote off a file of which every block could be read

Rank 1. Breaks P13, P66. Fixed. Found by an independent tester of the suspected bugs (a model).

**How it showed.** One bit rotted on each of three disks, in different rows of one object. All 256 blocks could be read one by one before `fsck --repair`, and none after it. A read of the whole file gave `EIO` even before.

**Cause.** Readers, rebuilds and `fsck` all judged whole fragments. Three damaged fragments were too many, though no row had more than one bad block.

**Fix.** A reader halves its range until each part can be decoded. A server mends its damaged fragment row by row when too few others are whole. It does so before it answers `fsck`'s second look, and gives no answer if it cannot tell.

**Test.** `an_object_is_read_while_no_row_has_more_bad_blocks_than_parity`, and the simulator's `rot_in_three_rows_is_read_around_and_mended` and `fsck_calls_no_object_missing_that_can_be_read_row_by_row`.
`the_good_blocks_of_written_off_objects_outlive_a_growth_and_a_restart` expected all twelve of its objects to be written off, though two could be mended. It now expects as many as cannot be read.

**Cost.** Such a mending takes a few requests for each bad block.

**A first try** gave `fsck` no answer while a source had just died and was still up in the map, so `fsck --repair --without` blamed a sound server. The server now waits up to 15 s for the map.
