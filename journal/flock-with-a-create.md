# A create brings the right to `flock`

**In force** from level 6 on.

**The problem.** HDF5 takes a `flock` on each new file, before it writes. That was a logged request, so a netCDF-4 rank waited for three syncs where any other waits for two. At full scale its slowest close was 8.3 and 11.5 s, against 4.9 to 7.5 for other plain mounts ([one run](where-the-time-goes.md)).
Release 0.4 had a [delegation](real-programs.md#delegations) with the create. Release 0.5 took that out, because a silent creator [was said to hold a lock that it never took](bugs/silent-delegate-holds-free-locks.md).

**The decision.** A silent creator may cost others time, and never a wrong answer. Its rival is told that the lock is *ending*, which clients since 0.5 already wait for, and a signal ends that wait.

| where the right is kept | what speaks against it | built |
|---|---|---|
| A row, as other delegations have | Every create pays a row, its deletion and two indexes. To ask only after an earlier `flock` misses a job's first checkpoint. | in 0.4 |
| Nowhere: the right lasts for a lease | A creator that is cut off could not disclose its lock, and would share it with a rival. | no |
| It follows from being the registered creator | A registration ends in seven places, some while the lock is held, and at once at an eviction. One place that was missed would let two holders in. Mounts of 0.5 would seem to have the right. | no |
| **A field of the inode** | A few bytes in the create's entry. Nothing lists the files of a session. | chosen |

With a field of its own, a way out that forgets the right costs a recall, and nothing else. The closing commit clears the field in the inode that it stores anyway.
Only a create with `O_RDWR` asks. So `fopen` with `"w"`, a shell's lock file and `flock(1)` are as they were, and their rivals still get a prompt answer.

**An evicted creator** may not know of its eviction. Other delegates decide for 2.7 s after a request. A create can queue for longer than that in a loaded checkpoint, just when one more request costs most, so a creator has 9 s.
The shard notes one time for each session, in memory. A new leader takes every ended creator to have made its file just before the election.
The end of such a right raises the shard's barrier, as the end of an evicted holder's lock does.

**The unlock.** The kernel does not tell a `close` that it is the last, so the commit of a locked file cannot return the right. A message does, at the release. It has no answer, and the shard logs all such messages together, four times a second at most.

**Counts,** as the shards counted them. `shoal bench checkpoint --like mount --calls netcdf4` ran 420 ranks on 20 clients, twice. No time was measured, as the machine was busy.

| for each rank | before (8eb27889) | after |
|---|---|---|
| Logged requests: create, `flock`, commit | 3 | 2 |
| Lookups, in the first and the second round | 0.14, 1.06 | 0.14, 1.05 |
| All messages until the last close, in those rounds | 4.25, 5.16 | 3.40, 4.25 |
| The same with Fortran's calls | 2.24, 3.15 | 2.35, 3.24 |

The real library on a real mount sends one lookup of the name, the create and the commit. `netcdf4_calls_cost_what_the_librarys_do_for_a_new_file_and_an_old_one` holds the changes to that, and the kernel model to the real mount.
The later build has other changes too. Fortran's requests by verb were the same in both, and its tenth of a message more was not traced.

**What failed.** A recall of a creator's right first marked the file as contended, as other recalls do. The 21 ranks of a node that read a fresh input then sent 21 locks instead of one. And the planner at first dropped the return from the logged commit, so a rival waited for a creator that had closed its file. The simulator's stories caught both.

**Deleted.** The delegation that a truncation could bring, the row for a create, and a client's upgrade of a shared delegation. A change of mode now returns the delegation. The shard still takes upgrades from mounts of 0.5.
Shared delegations stay, as a node's ranks share one request for their locks on a common input.

**Costs.**

- A `flock` with `LOCK_NB` waits for a silent creator's eviction, also if that creator does hold the lock. Release 0.5 gave `EAGAIN` after 1.5 s.
- A file that is made with `O_RDWR`, and has nothing to commit at its close, has its inode stored once more. Its return goes with the next deregistrations.
- A library's `try_lock` that is refused a `flock` asks once more, to tell a holder from a silent creator.

**Not done.** To overwrite an old netCDF-4 file still takes a request for the `flock`. A truncation could set the same field, but the file's readers may hold locks by then.
