# Managers with slow disks logged their clock and nothing else

Rank 3. Breaks P7. Fixed.

**How it showed.** In the simulator, the managers' disks took 0.9 s or more for a sync. No session was opened, `shoal status` got no answer, and a dead server was never marked down.
After a first fix, real processes with syncs of 2.5 or 5 s still served no new mount, where ff69997 did after 8 and 16 s.

**Cause.** The clock and the shards' commits are each logged once a second, so a slow log is never idle. That had four effects.

- One of the two was always due before any record.
- A leader that had waited a second for its log took itself to have been away, and meanwhile answered no status.
- A proxy gives up after 3 s, and its repeat waited behind those entries again, though the session had been logged.
- A leader whose write had waited 3 s handed over to a follower that was as slow. Elections take long on such disks.

**Fix.** A review lies between any two such entries of a kind. While it waits for its log, the leader goes on looking and answers for the status. A repeat of what is logged is answered at once.
A stalled leader hands over only if commits take under a third of its stall. On real processes with syncs of 1.1, 2.5, 5 and 8 s, a new mount was then served after 7, 13, 26 and 33 s.

**Test.** `managers_whose_disks_are_slow_still_open_sessions_and_notice_a_death`, in the simulator's `past`.

**Cost.** A new session waits for up to five syncs, where it waited for two.
