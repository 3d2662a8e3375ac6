# A read across two large segments can start again without end

Rank 3. Breaks P7. Open. Found by a developer (a model), as the cost of [an earlier fix](torn-read-across-segments.md).

**How it shows.** Against a fake shard that takes a commit after each answer, a read of two bytes did not end in 120 s. No real cluster has shown more than slower reads.

**Cause.** Each segment fills an answer, and the read needs all answers to be of one version of the file.

**Fix.** None was built. Comparing the segments' own versions would not help where the writer changes those segments. A full cure needs the shard to hold commits back for such a reader, or to answer from a snapshot.

**Test.** `a_read_across_large_segments_ends_beside_a_writer_that_keeps_syncing` is expected to fail.
