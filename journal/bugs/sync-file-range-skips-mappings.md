# `sync_file_range` does not reach a mapping's pages

Rank 4 (model-labelled). Breaks P32, P33. Given up.

**How it shows.** It was suspected by reading, and a developer (a model) staged it. After a store and a `sync_file_range`, another node reads the old byte.

**Cause.** The call writes back the pages of the descriptor's inode. A mapping's pages belong to the [twin](../twins.md).

**Why no cure exists.** `sync_file_range` works on `file->f_mapping` and calls no file operation, so with no dirty page there the daemon hears nothing. Passthrough does not change `f_mapping`.
Only mappings without a twin would be reached, and those [lose bytes](read-into-mapping.md). The call promises no durability on any file system. `msync` and `fsync` work.

**Test.** `sync_file_range_writes_a_mappings_stores_back` is expected to fail.
