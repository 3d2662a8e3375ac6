# A directory that was moved out of a busy parent gave `ESTALE`

Rank 2. Broke P22. Partly fixed.

**How it showed.** A program worked in `runs/one` while twenty ranks on its node created files in `runs`, and another node moved it to `done/one`. Each relative path then stalled for 20 s and gave `ESTALE`,
and `getcwd` was wrong or failed, for as long as the ranks worked.

**Cause.** The daemon has the kernel [follow a move](moved-directory-parent.md) by a lookup. For that `__d_unalias` only *tries* for the old parent's lock, and for the mount's rename lock. Queued creates hand the first from one to the next,
so it is never free.
The guess that queued renames starve the second as badly was wrong: they only delay the move. Beside twenty renaming ranks the first step after each of 20 moves took up to 0.71 s, which is near a watcher's lease, and takes up to 0.16 s with the fix, on a busy machine.

**Fix.** A refused move closes a *gate* (`moved/gates.rs`) until it is done. A path's walk through the old parent waits at it, and so does any walk of a `rename`. A walk holds no lock, so the queues run empty.
The first trial polled, closed after any kind of failure, and did not know of the rename lock. Its limit of 1 s is now 3 s, since the whole queue has to pass in that time.
Stopping every walk would need no look at a stack, but one stuck lock would then slow the whole mount. That was not built.

**An independent check** stopped one shard of twelve, so that a rename into it kept the kernel's rename lock, and then moved a working directory out of the root. Every absolute path on that node waited 3 s at the gate:
12 calls of `stat` passed in 25 s, where release 0.3 made 1,999. Now the gates stop nobody while any call of the client's has had no answer for 3 s. The same run then made 1,968. A fixed rest after a vain wait would be simpler, but a failover would then defeat the next moves.

**Test.** `walks_through_the_old_parent_go_on_while_a_shard_that_is_down_keeps_a_move_from_its_lock`, and
`a_directory_follows_its_move_while_creates_queue_for_its_old_parent`. `a_directory_follows_its_move_while_renames_between_other_directories_queue` passes without the fix too.

**Cost.** No request, and one read of a shared list for each step of a path. While a gate is closed each step reads its thread's stack once more, and those that it stops wait for the calls that had queued before them, 3 s at most.
On a busy machine `getcwd` and a relative `open` were right within 0.1 s of the rename, beside 20 ranks and beside 128. A queue that takes more than 3 s to pass can still defeat the move.
