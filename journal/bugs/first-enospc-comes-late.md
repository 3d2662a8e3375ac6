# A shard's first `ENOSPC` comes 80 s late where a project keeps deleted files

Rank 4. Open, within the wait that P118 states. An independent reader of the changed tests (a model) found it.

**How it shows.** A metadata disk fills, and some project has `--keep-deleted`. For 80 s the shard's creates wait, even if nothing is kept, and then give `ENOSPC`. Later creates are refused at once.

**Cause.** Other shards may keep files on the same disk, and a shard cannot see those. So it waits as long as they may take to give way.

**A cure, not tried.** The shard could ask the others, by a new message.

**Test.** Expected to fail: `on_a_full_metadata_disk_a_create_is_refused_at_once_if_nothing_is_kept`.
