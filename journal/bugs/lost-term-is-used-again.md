# A shard that had gone back passed its witness, by using the lost term again

Rank 2. Breaks P12, P13. Fixed.

**How it showed.** Two members came back on old disks while the managers were away. They elected in the very term that they had forgotten, and logged as far again. The returning witness then found nothing amiss.

**Cause.** It knows an entry by its term and index alone.

**Fix.** Before a restarted member elects without the witness, it skips a random count of terms, below 2²⁰. A vouch leaps 2³² now, to stay beyond those.

**Test.** `a_group_that_has_gone_back_is_stopped_by_its_witness_though_it_has_gone_as_far_again`.

**Cost.** Terms take two or three more bytes afterwards.
