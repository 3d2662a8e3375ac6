# `sendfile` sent zeros before a record

Rank 2. Breaks P27. Fixed from level 6 on, for a node that neither writes nor maps the file. A tester (a model) found it.

**How it showed.** Two nodes took turns to add records by `pwrite`, and a third followed by `fstat` and `sendfile`. With no fault, 8 of 4,401 calls sent zeros for the earlier record, and 21 of 5,898 in release 0.5. All zeros lay beyond the size that the `fstat` had told.

**Cause.** A fetch of pages showed the latest version that the client knew, and the kernel can be given that version's size. Such a version [may lack an earlier write](../one-instant.md). [The cure of `read`](follower-reads-zeros.md) had not reached fetches.

**Fix.** If the file has changed since the open, a splice's fetch asks the writers as a `read` does. Then none of 5,565 calls sent zeros.

**Left.** The kernel holds the pages during a fetch, so a fetch must not wait for a writer that may be waiting for those. That rules out page faults, and nodes that write or map the file. On a node with an idle write-only descriptor, 2 of 4,319 calls still sent zeros. Mappings were not tried.

**Test.** `sendfile_that_follows_two_mounts_records_sends_no_zeros_for_an_earlier_one`, which failed without the fix. It runs the race, and does not stage it.

**Cost.** None for a file that has not changed since the open. Otherwise a fetch reads its bytes twice, and takes the requests of a `read`.
