# A writer of several open files learned of its quota only at `close`

Rank 3. Breaks P56. Fixed for one node.

**How it showed.** One thread wrote 2 to 9 MiB in turn to three open files, under a limit of 24 MiB. In 82 fills, 63 closes gave `EDQUOT`, and the unflushed writes of those files were dropped. ff69997 does it too.

**Cause.** Each file was told all of its shard's allowance, and no room is set aside for unflushed bytes.

**Fix.** A client counts what it writes under a quota by owner, and all that owner's open files draw on the one count. A write that finds no room first commits the others, and then gets its own answer.
The same load then made 279 fills, and every `EDQUOT` came from a `write`.
The first cure waited for those commits without its file's gate. After 10 s, a reader then took a long write for abandoned and saw it in part. Now it waits with the gate.

Room is still only a hint, so [`close` must be checked](../../docs/use/quotas.md) where writers race for the last of it, on other nodes or as threads in other files. That was never promised otherwise.
By reading, an `open` that crosses the commit of another file can also count on that file's room, until its own first commit.

That left a lone writer of files with different owners under one group's or project's limit. From level 4 on, replies to opens and commits tell what is left of each of the file's accounts, and the client keeps a count for each account.
A write that finds no room commits only the files of the account that is short. To tell only the least of the three would have been simpler, but a user at a limit would then force the commits of a whole group. At level 3 the count is by owner.

**Test.** `a_writer_of_two_files_is_refused_by_the_write_that_does_not_fit`, in the simulator, which failed before, and `a_long_write_that_waits_for_another_files_commit_is_not_seen_in_part`.
For groups, `a_writer_of_two_owners_files_is_refused_by_the_write_that_does_not_fit_their_group` and `a_user_at_its_own_limit_commits_no_file_of_another_in_its_group`.

**Cost.** The allowance of one shard now bounds the unflushed bytes of all an account's files on a node, so commits come sooner near a limit. A write that passes it waits for the commits of those files, and so does whoever wants its file meanwhile.
