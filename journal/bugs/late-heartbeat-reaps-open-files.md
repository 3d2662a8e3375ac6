# A late heartbeat let shards reap the open files of a mount that was never evicted

Rank 1. Breaks P13, P23, P73. Fixed.

**How it showed.** An independent tester of the core (a model) found it in a record of requests under random faults. A mount was paused for 43 s, beginning while its relay was paused or the managers were down. It kept its session, and up to 24 of its 24 open files without a name gave `ESTALE`.

**Cause.** A shard keeps such a file for 45 s after the last report of it, since a mount that is silent for so long has been evicted. But the managers dated a heartbeat by its arrival. One that had waited at the relay began the 30 s anew, and the shards were told that no eviction was late.

**Fix.** Such a heartbeat still puts the eviction off. But only one from a relay that has reported without a break for 3 s shows that the eviction is not late. Until then the shards reap nothing.
To drop the heartbeats that have waited was not built: the relay may have vouched for them.

**Test.** `an_unlinked_file_is_kept_for_a_silent_client_whose_last_heartbeat_reaches_the_managers_late`, which failed without the fix.

**Cost.** After a change of the managers' leader, space comes back up to 8 s later.
