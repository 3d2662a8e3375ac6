# A write became zeros under a mapping of the last page

Rank 2. Breaks P32, P34. Open.

**How it showed.** On one mount, a process kept storing into the start of a page, one kept asking for the size, and one cut and extended the file within that page. Once in about 12,000 steps the last write read as zeros. ff69997 shows it too.

**Cause.** Not traced. It seems that the kernel zeroes the page beyond its old size when the page already has the new bytes, and the next write-back takes those zeros for stores.

**Fix.** One such way is closed: after a write-back that ends within a page, the rest of that page counts as zeros. Whether that was the way is not known.

**Test.** `stores_into_the_last_page_undo_no_write_that_makes_the_file_longer` reports it if it shows.

**Cost.** None that was seen.
