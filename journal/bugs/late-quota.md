# `EDQUOT` can come only at `close`

No bug, on a later reading (model-labelled): P35 lets `fsync` or `close` report a failed write, and nothing that was confirmed is lost. [The semantics](../../docs/use/semantics.md) describe it, and a plain test holds it to that. It was listed as follows.

Rank 4. Breaks P56. Open for writers on several nodes. One case on a single node is fixed. A reader of release 0.4's journal (a model) listed it.

**How it shows.** Two nodes write one user's files near the limit. Each `write` of the first succeeds, the second commits, and the first one's `close` gives `EDQUOT` and drops its uncommitted writes.

**Cause.** A shard tells each writer what the quota has left, and [sets nothing aside](open-files-share-their-room.md). A cure needs room that is granted to a client and recalled from it, or a commit for every write under a quota. Neither was tried.

**On one node.** The simulator showed the same in 5 of 80 tries, where an `open` crossed the commit of another file. The shard's figure was from before that commit, and the client took it for a later one.
An open now deducts all that its node has committed under a quota since the open began. By reading, an open that is answered from the cache can still have an older figure.
Six threads that filled a file each showed no late error in 40 tries.

**Test.** `an_open_that_crosses_another_files_commit_counts_on_none_of_its_room`, which failed without the fix, and `threads_of_one_node_are_refused_by_the_writes_that_do_not_fit`.
`a_writer_whose_room_another_node_has_taken_is_refused_at_its_close_and_the_limit_holds` has the staging of the former expected failure. It requires `EDQUOT` from the `close`, a commit that is dropped whole, and files that fit the limit.

**Cost.** The deduction includes other accounts' bytes. So near a limit, a file's first write can take a commit that it did not need.
