# Reports of unlinked files could fill a leader's memory

Rank 3. Breaks P76. Fixed.

**How it showed.** By reading. Each open or report of an unlinked file added 24 bytes to a queue, for 45 s. One request can name 1,024 files, so a client with the key could add gigabytes.

**Cause.** A file's earlier place in the queue was left to run out.

**Fix.** A file has one place.

**Test.** `reports_of_an_unlinked_file_take_no_memory`.

**Cost.** The queue is a tree.
