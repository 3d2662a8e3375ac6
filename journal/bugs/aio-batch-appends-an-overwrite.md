# Most of an overwrite was appended, if its batch had an append too

Rank 1. Breaks P5, P13 and P33. Fixed. Found by an independent tester of the clients (a model).

**How it showed.** One `io_submit` overwrote a data file, and added a record to a log by `RWF_APPEND`. All but the first request of the overwrite went to the data file's end. Every call succeeded.

**Cause.** Both writes could explain the first request, so the call counted as unseen. Under `O_DSYNC`, or with small pieces, the daemon then looked again at each request. It asked which write *begins* there, and only the append could.

**Fix.** A request that lies inside a write of the batch stays unseen, so the true write is never ruled out. Writes to other files are left out first, or they would make a log's append unseen.

**Test.** `no_part_of_a_long_overwrite_is_taken_for_an_append_of_the_same_batch` failed without the fix.

**Cost.** As first built, the fix [slowed batches over many files](aio-batch-over-many-files.md), and [refused some appends](aio-append-gives-eagain.md).
