# Large appends from outside the daemon's container were torn

Rank 2. Breaks P29 and P95. Fixed. Found by an independent tester of the clients (a model).

**How it showed.** Two nodes appended records of 3 MiB, and one daemon had its own namespace of process ids. 1 to 6 of 60 records had the other node's bytes in their midst.

**Cause.** The daemon joined a call's requests by their thread, and the kernel gives all outsiders the number 0. So each request was an append of its own.

**Fix.** An append has its inode locked alone, so its file can name it. It ends as other unseen writes do, by a short request or a barrier. [Other calls that have the inode's lock](outsider-calls-after-append.md) end it too, and so do 10 s without a request.

**Test.** `large_appends_from_outside_the_daemons_container_are_not_torn` found 22 of 48 records whole without the fix.

**Left.** An unseen write under `O_SYNC`, or of pieces under a page, is still torn: see [large-write-in-part](large-write-in-part.md).
