# A second reading

**A record of a review,** of an earlier release. [The open bugs](bugs/open.md) have what is still wrong.

**The problem.** Eviction, extents, former owners, digests, standing down and the mount's guards were each written and tested by one
person, as were the changes to the tests that judge them. So somebody who wrote none of it read it, asking of each argument
what it takes for granted. This is [the first review](review.md)'s method, in less time: nearly all of it was reading.

## What was found

| finding | what it could cost | cure, and the test that failed without it |
|---|---|---|
| The managers renewed a session's lease for 20 s up to the moment at which they evicted it, at 60 s without a relay | The lease exists to end *before* the locks pass on. Its holder could go on changing guarded files on a shard that was cut off from the managers | They answer `Expiring` once a new lease would outlast the session. `the_managers_renew_no_lease_past_the_eviction_of_a_client_that_reaches_only_them` |
| A relay's answer renewed the lease from the *latest* heartbeat, not from the one that it answered | The same, for a client that is paused with an answer in its socket, and beats again before it reads it | The answer repeats the time of its heartbeat, and the lease has one field less. No test: the simulator hands a woken process its messages before its timers, so our story passed without the cure |
| An unlock of 65,536 ranges was known to be one entry's work. But an entry has many unlocks | No bound at all, short of the shard's four million locks | An entry has a budget for them. An unlock beyond it is left whole to a later entry. `owners_that_each_end_many_locks_at_once_are_spread_over_several_entries` |
| A user's locks were charged to nobody | The daemon's memory, and `ENOLCK` for all users of the cluster once a shard was full | 262,144 ranges for each user. Ending a whole lock is never refused. `locks_beyond_a_budget_are_refused_and_whole_ones_can_always_be_ended`, in the library |
| After a kill that took the watchdog too, `shoal local start` waited 180 s for the daemon and gave up | A mount that only an operator could free | It aborts the connection of a dying daemon, and `shoal-check` those of its own mounts before its namespaces end. `a_daemon_that_is_killed_with_its_watchdog_can_be_started_again` |

The first two have one root: the lease's proof was written for one way of being evicted, and for answers that come in time.

**Why not `umount -f`?** It takes an idle mount out of the tree, and programs would then write to the directory beneath. Nor may
the harness force every Shoal mount that it sees: its namespace has copies of the machine's own, and a connection is shared by all copies.

**Why not split a large unlock?** Between its parts another owner would see half of it. And a lower limit for each owner would
not have bounded the entry. (It was [split after all](loose-ends.md#a-large-unlock), and the test above replaced.)

## The changed tests

Each change to an existing test or judge was compared with what it replaced. One was weaker than it had to be. On a kernel before 6.6,
a read through the page cache that overlapped *any* change was not judged at all, so it could have shown stale bytes in cells that nobody was writing.
Now only the cells of overlapping writes and holes are left out (`a_paged_read_may_be_torn_only_where_a_write_overlaps_it`). A read
that overlaps an append or a truncation is still passed over. One run of `shared-files --count 0` on 6.1 had no wrong answer by the stricter judge, in
64 such reads and sizes. But it broke `Available`: calls on names stalled for over 60 s. The emulator shared a host with a load of 80, and in
a second run its own load was 37 on four cores, so we take that for starvation. It wants a run on an idle machine.

- `--slack 4` in two cluster tests replaces forgiving every breach of `Prompt`. The program's own default is no slack.
- fsx keeps its 45 minutes in all, as 27 ms for each operation, and now also fails after 60 s without one.
- The test of settling now has a leader that lags where it had a shard without one. The old case is the rule that was withdrawn, and the new rule has its own test.
- Our own cure blunted one. The watchdog's test killed its daemon through `shoal local`, which now does the watchdog's work too. It sends the signal itself.

## Suspected, and sound

- **A truncation's compaction beside an open writer.** It abandons nothing, and if the writer abandons *its* object, it is refused as stale.
- **Dropped segments.** Each way into a draft empties a dropped one first, and every edit that drops has raised the version.
- **Two tables given up at once.** It takes a quorum with one digest at one position, a disputed slice is checked again, and no check begins until all voters have caught up.
- **The object index.** No punch precedes the journal's removal, also while the table is rewritten or given up.
- **`/proc/TID/stack` takes the lock that `exec` holds.** But `exec` checks its files before it takes that lock.

## Handovers with locks, and applying ahead of the disk

[Both](slow-metadata-servers.md) were read later. We found no lock that a client trusts and the new leader lacks, and no acknowledged change that a late disk can lose.
With three voters a leader goes ahead only of entries that *both* followers have synced, and with fewer it cannot go ahead at all.

One fault cost time. A split that had waited for handed-over locks woke before the table had dropped them, set the same timer again, and so was planned 8,192 times in one turn.
With 1,000 names that read 8.2 million rows, in 1.6 s from memory, which outlasts the leader's lease. It is now 1,786 rows (`a_split_that_waited_for_handed_over_locks_is_not_planned_over_and_over`).

Seed 110 of `nothing_is_lost_with_a_table_while_another_disk_is_old` was played again with leaders always going ahead, and is the [known case](damage.md).
The member that lost its table was a follower, and had cut its log at 686 in the ordinary way. The absent one's ended at 681, and the old disk's at 657.
Of seeds 0 to 1,999, 110 and 599 end so when leaders always go ahead, and 599 alone as built.

## Packs, eviction and resigning

These were read later still, with every test that had changed since 9bf99ff. **We found no lost data and no wrong answer,** by reading alone.

- **Packs.** A pack dies only when every share has had the verdict that would condemn an object, and a shard's silence is no verdict. Emptying one is an ordinary compaction, which a write or a
  truncation spoils. A key is made from a serial that is never used again. A pack with no manifest passes for dead, but by then at most one fragment is left, of a code that needs two.
- **Eviction.** A new leader of the managers may evict a session whose lease still runs. That is safe only because of the barrier. A shard's own fence never settles, so it frees no file lock and condemns no object.
- **Resigning.** The leader leaves office in the turn in which it says so, and its followers date the vacancy no earlier than that. So cache leases are waited out as before.

The judge's [new excuse](loose-ends.md#fresh-seeds-and-a-silence-that-began-before-its-fault) was needed: on 67fb32b seed 4070258 fails without it. But it was wider than its reason. Any hiccup between a stricken
metadata server and another excused *every* writer, and so did for one writer a held write that arrived after all. Now only a write counts that was between that writer and a metadata server,
and then met a cut. The seed passes by just one such, of 387 ms.

| test | what it no longer checked, and does again |
|---|---|
| the large unlock | that several unlocks in one entry share a budget: `the_unlocks_of_one_entry_share_its_budget` |
| `steady_traffic_goes_straight_to_the_leaders_but_a_burst_does_not` | three leaders. It had gone down to one, when each came to need 16 rounds of its own |
| `a_layout_is_inherited_and_honoured` | that `setstripe` refuses anything at all |
| the fuzzer of fragments | that no decoded piece is too long |

Left: the judge may still blame a reader wrongly if a hiccup runs into a pause or a death, or lies between two servers. That is the safe side. No test has `F_GETLK` meet a half-done unlock.

## Pages, shared requests, preloaded stats and the purge

| finding | what it could cost | cure, and the test that failed without it |
|---|---|---|
| A lock or `fsync` through a *writer's* descriptor dropped no pages. Nor did any call by a second name that the kernel took for another file | A program that locks through one descriptor and reads through another read old bytes under its lock | They drop the pages if the file has a cached reader. `a_sync_or_lock_through_a_writers_descriptor_drops_a_readers_old_pages`, `calls_by_a_name_that_the_kernel_takes_for_another_file_drop_a_readers_old_pages` |
| `shoal rm -r` and `purge` followed the path of their top anew for each batch | Whoever could rename the top could put a symlink there, and root's removal went on in another's tree | The top is held open. `rm_stays_in_a_tree_whose_top_is_exchanged_for_a_symlink` |
| `pthread_cancel` of a thread in `open` aborted a preloaded program: always with the release library, where panics abort, and otherwise if it came while the thread connected | The whole process | Cancellation is put off inside the library, and a release calls on with no handler. `a_cancelled_thread_ends_alone_and_leaves_no_descriptor` |

The last is the likely cause of one failure of `programs_cannot_tell_that_it_is_there` under load, whose message was lost: its cancellation usually comes before the thread connects.
Cargo's tests always unwind, so they never met the library that we ship. We ran that test and the new one against it by hand. The first failed before the cure, and both pass now.

We found nothing wrong in shared queries, in shared changes, in the watch of a purge, or in the caches' checks of ACLs. Two things remain:

- **A `read` across pages of two ages is a weakening.** From Linux 6.6 a read used to show a write whole or not at all. Unlike on ext4, the half can also be seen after the write has returned.
  None of the seven promises forbids it, and [the page cache's section](../docs/use/semantics.md#the-page-cache) tells of it.
- **An `open` that overlaps another client's close** may give the older version, though another thread's `stat` has meanwhile found the newer, while the file was not yet open.
  The next `stat` that reaches the daemon mends that, and one that a preloaded thread answers by itself does not. It was [shown and cured](bugs/open-keeps-an-older-version.md) later.

## Left

Four that were listed here are gone: the [late change](eviction.md#the-barrier-after-all) of an evicted holder, and [three more](loose-ends.md).

- **A lost table beside an old disk can lose acknowledged entries** if the third member is over 64 MiB of log behind. The group then waits, and gives no wrong answer. That is two bad disks, and one is
  promised. The only cure is a log without a bound. The test plays seed 599, and now fails if none of its seeds reaches that wait. It did when resignations dealt the schedules afresh, and so it plays seed 2670 too.
- **The budget for locks is an entry's,** and a replica may apply several in one turn. Our first test measured a turn, and failed with the cure too.
- **A `SIGKILL` to a mount's cgroup, or to `shoal-check` itself,** still takes `umount -f` or the abort file. The watchdog could outlive it only by leaving the cgroup.
