# An `open` beside another client's close read what was older than its node's `stat`

Rank 2. Breaks P30. Fixed.

**How it showed.** In the simulator. An `open` had its answer and stood still. Another client wrote and closed, and a `stat` on the first found those bytes. The descriptor then read none.

**Cause.** A `stat` tells only files that are open of a later version.

**Fix.** A session notes the versions that it hears of while opens are under way. An open that has been overtaken asks again. So does a descriptor that joins a new session.

**Test.** `an_open_that_a_stat_overtakes_reads_what_that_has_found`.

**Cost.** One more `stat` for such an open, and for any that lasts while its node looks at over 4,096 files.
