# While one server grew to six, files were saved with one copy

Rank 2. Breaks P61. Fixed.

**How it showed.** Files that were closed while the old data was being spread could not be read without one server of six.

**Cause.** Groups widened only once nothing was moving, and an object has no more fragments than its group has positions.

**Fix.** The map that first has the new servers makes the groups wide enough for the parity, and raises their epochs.

**Test.** `objects_have_their_parity_from_the_first_map_that_has_the_new_servers`.

**Cost.** Until the moves have ended, such objects are whole copies. A lone server's groups widen as soon as a second server joins, so to replace it, start its drain first.
