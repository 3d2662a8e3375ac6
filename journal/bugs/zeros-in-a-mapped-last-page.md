# A write became zeros under a mapping of the last page

Rank 2. Breaks P32, P34. Fixed.

**How it showed.** On one mount, a process kept storing into the start of a page, one kept asking for the size, and one cut and extended the file within that page. Once in about 12,000 steps the last write read as zeros. ff69997 shows it too.
Beside a loop of `sync_file_range` it took 29 of 19,325 writes, and 3 of 2,161 that another mount made.

**Cause.** The last page can be fetched with bytes beyond the kernel's size, as that grows only after a write's answer. As the kernel begins a write-back it zeroes those bytes. It cuts the request off at its size only later.
If that had grown in between, the zeros came along, and were taken for stores.

**Fix.** While the size grows under a page, zeros beyond the old end are no stores. That lasts until the page is gone. So a write has the kernel grow *before* its answer, and then drops the page once more. Another client's growth is taken by a `stat` of our own, whose end we see.
The same loops then lost none of 18,574 and 2,050.

A write does that only if the file has had pages since it was opened. So in theory its very first page is not covered, if that is fetched, stored into and written back between the answer and the growth.

**Test.** `stores_into_the_last_page_undo_no_write_that_makes_the_file_longer` and `zeros_beyond_the_old_end_are_stores_only_once_the_file_has_grown`.

**Cost.** A write that may make a mapped file longer takes two more notifications. Writes to a file with pages drop theirs one at a time.
