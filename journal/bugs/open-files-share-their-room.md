# A writer of several open files learns of its quota only at `close`

Rank 3. Breaks P56. Open.

**How it showed.** One thread wrote 2 to 9 MiB in turn to three open files, under a limit of 24 MiB. In 82 fills, 63 closes gave `EDQUOT`, and the unflushed writes of those files were dropped. ff69997 does it too.

**Cause.** Each file is told all of its shard's allowance, and no room is set aside for unflushed bytes.

**Fix.** None has been tried. A client would have to count room by account, and not by file.

**Test.** `a_writer_of_two_files_is_refused_by_the_write_that_does_not_fit`, in the simulator, is expected to fail.

**Cost.** None.
