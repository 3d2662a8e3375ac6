# A pool's sixth server spoils the last backup

Rank 4 by the letter of P151, but a restore then loses file data. Fixed, and in no release.

**How it showed.** An independent tester of the new fixes (a model) backed up a cluster of five object servers, added a sixth, and restored. All 60 unchanged files gave `EIO`, in one run. `status` had been healthy, though it said that the backup was not whole.

**Cause.** [Every object with one parity is now rewritten](growth-in-steps-keeps-one-parity.md), and a backup retains old objects only up to 5% of the disks.

**Fix.** No rewrite by a server frees what the last backup needs. That covers a second parity, a narrowing drain, and the emptying of sparse packs, which had the same fault in release 0.4.
From level 5 on the servers commit with a mode of their own, and a shard always retains what that replaces. A server begins no rewrite once three quarters of the shard's share of the bound are used, and `status` asks for a new backup.
But while a third of its disk is free, a server goes on with rewrites for safety or for a drain.
Below level 5 no shard retains beyond its share, so each server keeps to an estimate that assumes the worst. A server that restarts forgets its own count, and goes by the shards' last reports.
After a restore the old files are rewritten once more, which can reach that wait. `shoal local up` then mounts all the same.

**Tried first.** The shards refused every rewrite at the bound. The tester's cluster, a quarter full, then kept its single parity and stayed unhealthy, and `shoal local up` failed. Undoing the parity cure was not tried: two lost servers would lose data.

**Test.** `a_backup_stays_whole_when_its_pool_gets_a_sixth_server`. In the simulator, `a_backup_is_restored_whole_though_rewrites_have_reached_its_bound`, `rewrites_go_on_with_each_new_backup_however_little_it_retains`
and `at_its_bound_a_backup_stays_whole_and_sparse_packs_wait_for_the_next`.

**Cost.** Until the next backup, retained objects can fill the disks to two thirds. On fuller disks old files keep their single parity until then, and the cluster is not healthy. Old sparse packs keep their room for as long. `--retain 0` gives the earlier behaviour.
A migration, or a client's compaction of a file that it writes, can still use up the bound, and `status` says so.
