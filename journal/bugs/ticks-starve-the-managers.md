# Managers with slow disks logged their clock and nothing else

Rank 3. Breaks P7. Partly fixed.

**How it showed.** In the simulator, the managers' disks took 0.9 s or more for a sync. No session was opened, `shoal status` got no answer, and a dead server was never marked down. At 0.6 s sessions were still opened.

**Cause.** The clock and the shards' commits are each logged once a second, before any record. When they took that long, one of them was always due. And a leader that had waited a second for its log took itself
to have been away, so it began to count silences afresh.

**Fix.** A review lies between any two such entries of a kind. The leader goes on looking while it waits for its log.

What is left, with no test yet: on real processes with syncs of 1.0 to 1.2 s, a new mount got no session in two of three trials, and from 2.5 s on in none. With 8 s an `open` had not ended after 150 s.
By reading, the answer waits behind up to three log entries, for longer than `PROXY_TIMEOUT`.

**Test.** `managers_whose_disks_are_slow_still_open_sessions_and_notice_a_death`, in the simulator's `past`.

**Cost.** None. A record may still wait for those two entries.
