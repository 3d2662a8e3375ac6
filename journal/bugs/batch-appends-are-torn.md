# Two equally long appends of one `io_submit` were torn

Rank 2 (model-labelled). Breaks P29. Fixed. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it showed.** Each batch had two records of 30,000 bytes, one of them in 300 buffers. Beside another node's appends, about 100 of 600 were torn. After another node's truncation they landed at the old size.

**Cause.** [An earlier cure](aio-append-gives-eagain.md) shortened a write that cannot go on to the length of the request. Two equal writes then disagreed, and the call counted as unseen.

**Fix.** The writes may also agree on their whole lengths. The tester's script then had 600 whole records.

**Test.** `appends_of_one_length_find_the_end_though_only_one_has_many_buffers` fails without the fix. No tester has attacked it.

**Cost.** None.
