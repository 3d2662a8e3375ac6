# `EDQUOT` can come only at `close`

No bug, on a later reading (model-labelled): P35 lets `fsync` or `close` report a failed write, and nothing that was confirmed is lost. [The semantics](../../docs/use/semantics.md) describe it, and its test still asks for more. It was listed as follows.

Rank 4. Breaks P56. Open for writers on several nodes. One case on a single node is fixed. A reader of release 0.4's journal (a model) listed it.

**How it shows.** Two nodes write one user's files near the limit. Each `write` of the first succeeds, the second commits, and the first one's `close` gives `EDQUOT` and drops its uncommitted writes.

**Cause.** A shard tells each writer what the quota has left, and [sets nothing aside](open-files-share-their-room.md). A cure needs room that is granted to a client and recalled from it, or a commit for every write under a quota. Neither was tried.

**On one node.** The simulator showed the same in 5 of 80 tries, where an `open` crossed the commit of another file. The shard's figure was from before that commit, and the client took it for a later one.
An open now deducts all that its node has committed under a quota since the open began. By reading, an open that is answered from the cache can still have an older figure.
Six threads that filled a file each showed no late error in 40 tries.

**Test.** `an_open_that_crosses_another_files_commit_counts_on_none_of_its_room`, which failed without the fix, and `threads_of_one_node_are_refused_by_the_writes_that_do_not_fit`.
Expected to fail: `writers_on_two_nodes_are_refused_by_the_write_that_does_not_fit`.

**Cost.** The deduction includes other accounts' bytes. So near a limit, a file's first write can take a commit that it did not need.
