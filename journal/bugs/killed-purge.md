# A killed purge had removed files that its record lacked

Rank 4. Breaks P124. Fixed.

**How it showed.** The developer of [the cure for `SIGTERM`](stopped-purge-leaves-no-record.md) (a model) listed it as left. The test shows it.

**Cause.** A path was recorded after its removal.

**Fix.** With `--record` the purge rehearses a batch, records and syncs the paths that pass, and then removes them. If one stays after all, a line `# stays: PATH` takes it back. So a kill can leave a few paths too many, and none too few.

To cut such lines out was rejected, since others may append to the same log. A child that outlives the command would not outlive a kill of its group, or a crash.

**Test.** `a_purge_that_is_killed_has_recorded_every_file_that_it_removed`.

**Cost.** With `--record`, one more change for each file, and a sync for each batch. Printed paths still follow their removals.
