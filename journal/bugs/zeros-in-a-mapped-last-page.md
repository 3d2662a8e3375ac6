# A write became zeros under a mapping of the last page

Rank 2. Breaks P32, P34. Fixed.

**How it showed.** On one mount, a process kept storing into the start of a page, one kept asking for the size, and one cut and extended the file within that page. Once in about 12,000 steps the last write read as zeros. ff69997 shows it too.
Beside a loop of `sync_file_range` it took 29 of 19,325 writes, and 3 of 2,161 that another mount made.

**Cause.** The last page can be fetched with bytes beyond the kernel's size, as that grows only after a write's answer. As the kernel begins a write-back it zeroes those bytes. It cuts the request off at its size only later.
If that had grown in between, the zeros came along, and were taken for stores.

**The first fix.** While the size grows under a page, zeros beyond the old end are no stores. That lasts until the page is gone. So a write has the kernel grow *before* its answer, and then drops the page once more. Another client's growth is taken by a `stat` of our own, whose end we see.
The same loops then lost none of 18,574 and 2,050.

At first a write did that only if the file had had pages. But the very first can be fetched, stored into and written back between the answer and the growth: that took 5 of 3,130 writes on a busy machine.
So the kernel now grows first whenever the node has opened the file for reading and writing, and such an open waits for a growth that is under way. The same loop then lost none of 11,201.
That growth at first took its turn with other changes of the size. It waits for a page that is being fetched, and a first fetch for its turn at another node's size: the two stood for a second in 49 of 85 races. Without pages it now takes no turn.

**The present fix.** Only the daemon changes the size of a file's [twin](../twins.md), and it gives a fetch no bytes beyond that size. The original has zeros there too, so the kernel's zeros are no stores. The first fix is deleted.

**Test.** `stores_into_the_last_page_undo_no_write_that_makes_the_file_longer` and `the_first_store_into_a_file_undoes_no_write_that_makes_it_longer`.

**Cost.** A write that makes a mapped file longer takes up to four notifications.
