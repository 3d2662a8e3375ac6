# A batch over many files was several times slower

Rank 4. Fixed. Found by an independent tester of the newest fixes (a model), in a fix that no release had.

**How it showed.** An `io_submit` with 4 KiB for each of 128 files took 114 to 120 ms, where it had taken 17 to 30.

**Cause.** For each request the daemon read the `fdinfo` of every descriptor in the batch, [to leave out the writes to other files](aio-batch-appends-an-overwrite.md).

**Fix.** It first keeps the writes that can have sent the request. The true write is among them, so if they agree, their files do not matter. Only otherwise are their descriptors looked at.

**Test.** `a_batch_over_many_files_has_its_descriptors_looked_at_only_to_settle_a_doubt` counts the looks. It fails if they come first.

**Cost.** A batch that has both overwrites and appends by flag still takes a look for each append that is as long as the request.
