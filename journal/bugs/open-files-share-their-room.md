# A writer of several open files learned of its quota only at `close`

Rank 3. Breaks P56. Fixed.

**How it showed.** One thread wrote 2 to 9 MiB in turn to three open files, under a limit of 24 MiB. In 82 fills, 63 closes gave `EDQUOT`, and the unflushed writes of those files were dropped. ff69997 does it too.

**Cause.** Each file was told all of its shard's allowance, and no room is set aside for unflushed bytes.

**Fix.** A client counts what it writes under a quota by owner, and all that owner's open files draw on the one count. A write that finds no room first commits the others, and then gets its own answer.
The same load then made 279 fills, and every `EDQUOT` came from a `write`.

Room is still only a hint, so [`close` must be checked](../../docs/use/quotas.md) where writers race for the last of it: other nodes, other threads in other files, or files of different owners under one group's or project's limit.
By reading, an `open` that crosses the commit of another file can also count on that file's room, until its own first commit.

**Test.** `a_writer_of_two_files_is_refused_by_the_write_that_does_not_fit`, in the simulator, which failed before.

**Cost.** The allowance of one shard now bounds the unflushed bytes of all an owner's files on a node, so commits come sooner near a limit. A write that passes it waits for the commits of those files.
