# A read across two large segments could start again without end

Rank 3. Breaks P7. Fixed at level 5.

**How it showed.** A developer (a model) found it, as the cost of [an earlier fix](torn-read-across-segments.md). Against a fake shard that takes a commit after each answer, a read of two bytes did not end in 120 s. No real cluster has shown more than slower reads.

**Cause.** Each segment fills an answer, and the read needs all answers to be of one version of the file.

**Fix.** Once two answers differ in version, the client sends the new `Query::Extents`. The shard answers that in one piece, with just the extents within the read.

Below level 5, or if those take over 16 MiB, the read starts again as before. It now gives `ETIMEDOUT` after 120 s of that.

**Test.** `a_read_across_large_segments_ends_beside_a_writer_that_keeps_syncing` for the client, and `the_extents_of_a_read_come_in_one_answer_unless_no_frame_holds_them` for the shard.

**Cost.** A new query at level 5. Its answer is not cached.
