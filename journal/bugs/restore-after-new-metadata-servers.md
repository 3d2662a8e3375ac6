# A backup needs the metadata servers that have been removed since

Rank 4. Breaks P153. Open.

**How it showed.** An independent tester of the operator's tools (a model) replaced two of three metadata servers after a backup. Every `shoal restore` succeeded, and no shard got a leader until the removed servers were restored too.

**Cause.** A restore loads a shard only on the members that the backup names.

**Fix.** None was tried yet. `shoal restore` could at least name the servers that it needs.

**Test.** `a_backup_is_restored_on_metadata_servers_that_have_replaced_its_own`, an expected failure.

**Cost.** None.
