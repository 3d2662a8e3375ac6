# After all disks had stalled, a leader whose own stayed stuck did not hand over

Rank 3. Breaks P7. Fixed.

**How it showed.** In the Raft crate's simulated group, all disks stalled for 40 s. The followers' came back, and the leader's table still took no entries. The group answered no change for another 80 s.
That needs a leader that proposes nothing more, and a dead voter or a surge, either of which stops the checks of consistency.

**Cause.** [A stalled leader hands over](ticks-starve-the-managers.md) only if its stall is three times as long as a commit takes. Its last commit had taken 40 s, and no later one was timed.

**Fix.** A slow commit excuses no table that takes no entries, and no stall of 30 s.

**Test.** `a_leader_whose_disk_stays_stuck_after_all_have_stalled_hands_over`.

**Cost.** If all disks take 15 s or more for a sync, a leader may hand over in vain.
