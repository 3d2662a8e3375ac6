# A second restore stopped the managers if a mount was left running

Rank 4. Breaks P154. Fixed.

**How it showed.** An independent tester of the restore (a model) restored one backup again, and left a mount running. The managers stopped as on old disks.

**Cause.** Sessions leapt by a fixed 2⁴⁴, so those of the first restore could lie beyond the second restore's last session.

**Fix.** From level 5 on, the entry `RestoreBeyond` names the last session, which the leader takes from the clock.

**Test.** `each_restore_goes_on_beyond_the_sessions_of_all_earlier_ones`.

**Cost.** A new entry. A backup from level 4 is restored at level 4, and keeps the fixed leap.
