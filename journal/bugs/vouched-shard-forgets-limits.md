# After a vouch, a shard ignored quotas and kept no deleted files

Rank 1. Breaks P55, P113 and P141. Fixed. Found by an independent tester of the operator's tools (a model).

**How it showed.** A shard other than 0 started on disks from before `shoal setquota` and `--keep-deleted 7d`. After the vouch and the repair, the commands showed both settings. But 40 MiB passed a limit of 4 MiB, and a deleted file was not kept.

**Cause.** The quota master told all settings only when it was new itself, or the cluster grew. A shard that knows no limit never asks.
Reading showed two more cases, and tests confirmed both. The old disks can hold an allowance that was recalled since. And if shard 0 goes back to before a project's first retention time, it alone keeps no files, while `shoal project` shows another shard's time.

**Fix.** While a repair is due, each leader joins the master again, and a join has every account counted. The master recalls allowances that add up to more than is free. The repair gives the master the retention times that it has forgotten.

**Test.** `a_shard_that_has_gone_back_learns_the_limits_and_retention_times_again`, `…_spends_no_allowance_that_it_had_given_up` and `a_repair_gives_the_quota_master_a_retention_time_that_only_the_other_shards_know`.

**Cost.** A count of all accounts for each election while a repair is due or the managers are away. A repair asks each shard about each project that keeps no files.

**Left.** The count waits for a shard that is down, and the old settings hold meanwhile. If shard 0 goes back to a shorter retention time, that time holds everywhere, like any other change that the vouch gives up.

**Rejected.** Counting whenever the master hears of a new leader. That news is a hint, and can be lost.
