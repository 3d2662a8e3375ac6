# After a `cp` on a gateway, one loss failed every later commit of that file

Rank 3. Breaks P7, P35. Fixed. No release had it. Found by an independent tester of the newest fixes (a model).

**How it showed.** An NFS client had a file open, and somebody copied it with `cp` on the gateway's node. The gateway was evicted with uncommitted writes. The writer was told, and closed the file. Then every later client's `fsync` and `close` gave `EIO`, 45 of 45 in 135 s. After a copy by `dd` they succeeded.

**Cause.** [The cure for mappers that are taken for a gateway](contained-msync-confirms-lost-stores.md) let no descriptor forget a loss while its node was a mapping holder of the file. A splice makes the node one too, though nothing can be stored into its pages. So [the descriptor through which the gateway syncs](gateway-never-commits-a-file-again.md) failed for good.

**Fix.** The sync asks whether the file's twin has had a page, and the file a descriptor that could store into it. Only the twin's pages take stores.

**Test.** `a_gateway_saves_a_file_again_that_was_spliced_on_its_node` fails without the fix.

**What is left.** If a program on the gateway's node has mapped the file, even only to read it, the gateway's descriptor still fails until it is closed. No request tells the daemon which pages a mapping can store into.
