# Does RocksDB trust the page cache after a failed sync?

Suspected at rank 1 (P13) by a model that read the journal for open risks. No bug was found.

**The suspicion.** [The cure for the Raft log](failed-sync-is-trusted.md) left RocksDB out, with no trial.

**The trial.** `a_table_whose_sync_has_failed_claims_nothing_that_a_reboot_takes_away` fails the writes under a real ext4 while a table is flushed. The server restarts, and the disk is mounted afresh. The table then holds what it held before that, and so it does after a further flush.

**Why it holds.** RocksDB refuses all writes after a failed sync, so the server restarts. A manifest names a file only after that file's sync, and each start writes a new manifest.

**Not tried.** A disk that fails only the manifest's sync, and not the flushed file's before it.
