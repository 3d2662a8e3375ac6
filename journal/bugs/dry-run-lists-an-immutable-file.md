# A purge's dry run listed an immutable file

Rank 4. Breaks P124. Fixed. Found by an independent tester of undelete, quotas and scans (a model), by reading.

**Cause.** Only the step that unlinks a file looks at its flag, and a rehearsal has no such step. So `--dry-run` named a file that the purge could not remove.

**Fix.** A rehearsal reads the inode.

**Test.** `a_rehearsal_spares_an_immutable_file_as_the_purge_does`.

**Cost.** In a dry run, one more round trip for a file that is not on its name's shard.
