# A user within a small quota can end the keeping of everybody's deleted files

Rank 4. Breaks P113, within the limits that P117 and P118 state. Given up. The author of undelete (a model) listed it as a cost of the design.

**How it shows.** In the simulator, a user with a quota of 2 MiB writes and deletes one file 120 times, on five disks of 40 MiB. Every write succeeds. Another user's kept file is then gone.

**Cause.** Kept files count against no quota, and on full disks the oldest go first, whoever owns them.

**Tried.** [Cuts by owner](../undelete.md#giving-way) saved the other user's files. They were taken out again: they changed a closed level of formats, and their last resort dropped all kept files for a write that an outage had held up.
To charge kept files would break P56, by which what is deleted can be used again at once.

**Test.** Expected to fail: `a_user_who_stays_within_a_small_quota_takes_nobodys_kept_files`.

A first form of that test had disks of 16 MiB, and two of its writes gave `ENOSPC`. A full disk counts as full until it has 16 MiB free, which such a disk never has.
