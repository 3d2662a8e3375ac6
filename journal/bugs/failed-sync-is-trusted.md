# A server trusted the page cache after a failed sync

Rank 1. Breaks P13. Fixed.

**How it showed.** One write of a lone metadata server's disk failed. 24 files were then saved, and the disk was mounted afresh. In 3 of a study's 3 runs the shard stopped.

**Cause.** The server restarts after a failed sync. Linux keeps the unwritten pages in its cache and calls them clean, so the start read the batch, and appended behind a hole in the disk. The next reboot cut the log there.
Managers have the same log. The object store had the same trust if it ended before it had tidied up: it found a fragment in the cache and acknowledged the repeated put, or punched records on the word of an unwritten page of its index.

**Fix.** A start syncs each such file and drops it from the cache before it reads it (`shoal_datadir::reload`). RocksDB was left alone, by reasoning and with no trial: it has no log of its own here, names a file only after its sync, and writes a new manifest at each start. [A later trial](rocksdb-after-failed-sync.md) agrees.

On Linux 7.3, ext4 gave `EIO` for newly allocated blocks whose write had failed, until it was mounted afresh. The log then takes the way of a bad sector: it is set aside, and put back once it reads.

**Test.** `entries_that_are_logged_after_a_failed_sync_survive_a_reboot`, on a real ext4. For the object store, on a disk in memory, `a_put_that_is_repeated_after_a_failed_sync_and_a_restart_survives_a_reboot` and
`an_index_whose_sync_has_failed_claims_no_deleted_fragment_after_a_reboot`.

**Cost.** A start takes a sync for each file of the log, and reads the log and the index from the disk, as after a reboot. A running server pays nothing.
