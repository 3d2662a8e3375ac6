# Repeated pauses of one metadata server lengthened its failovers

Rank 3. Breaks P80. Not reproduced on release 0.5.

**How it showed.** On release 0.3, [two runs](../leads.md) had failovers of 3.6, 5.4 and 7.3 s. Those are the steps of `Links::patience`, by which a session waits longer for each relay that falls silent in a row.

**Trial.** In the simulator, each metadata server of three clusters was paused six times, 5 s apart, while one client made six directories. Those 66 rounds took at most 2.5 s, and did not grow longer.
With real processes, two of four servers were each paused five times in a row, 2 s apart and then 5 s apart, while three mounts made six directories each. Those 20 rounds took at most 2.3 s, and did not grow longer either. Different servers in quick turn were not tried.

**Fix.** None. The longer waits spare servers that are swamped, and end at 7.2 s.
