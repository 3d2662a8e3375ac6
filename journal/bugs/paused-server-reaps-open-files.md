# A paused metadata server reaped open files

Rank 1. Breaks P11, P13, P23. Fixed.

**How it showed.** An independent tester of the core (a model) paused a cluster's only metadata server for over 45 s. Nobody was evicted, yet 24 of 24 synced files that were open without a name then gave `ESTALE`.

**Cause.** A grace period ran by the clock, also while the leader could hear no reader. The managers' agent holds graces in such a case, but the woken shard reaped before the agent spoke. Overwritten objects and a purge's watches went by the same clock.
With three replicas the woken leader usually stepped down first, but only by a race.

**Fix.** A leader that has had no serving turn for 3 s ends no grace for the next 15 s. All three kinds of grace ask one function, `Collector::is_due`.

**Test.** `a_leader_that_has_stood_still_gives_readers_time_to_report_before_it_ends_a_grace`, which failed without the fix.

**Cost.** After such a stall, space comes back up to 15 s later.
