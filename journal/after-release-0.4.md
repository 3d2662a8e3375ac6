# What became of the work after release 0.4

**In force in part.** What it took out is still out. The code that it kept for levels 3 and 4 went with [level 6](level-6.md).

Release 0.4 is commit a1be90ae. The work that followed it mixed fixes, features and speed work, and failed CI for [one flaky test](bugs/flaky-request-counts.md). Testers then showed dozens of bugs in 0.4, so release 0.5 takes only fixes.

## What stayed, and what went

Commit 6de98403 has all of that work. To pick only its fixes was the other option, but they were interleaved with the rest. Reverting one of these commits brings its part back:

| commit | takes out |
|---|---|
| 9316b743 | Several networks, the jobs of PBS, LSF and Flux, and the mount option `fsid` |
| 15beb599 | Speed work: lone messages from a mount's own thread, fewer looks at callers, large reads outside the arena, batched scans, smaller consistency slices, pings after a rest, a slow server's right of way with its limit of 0.7 s, and lingering and paged delegations |
| aa746d81 | Kept files that give way by owner |

These fixes stayed: [a repair that gave up data](bugs/repair-gives-up-data.md), [repaired files that read as zeros](bugs/repaired-file-reads-zeros.md), [a drain that never ended](narrowing.md), [a migration through a read-only mount](bugs/migrate-through-read-only-bind.md), and a metadata server's growing memory.
The drain's cure rests on a feature, the narrowing of placement groups, so that stayed too.

The journal's pages and measured results stayed as they were written. **Those that name a commit after a1be90ae measured a build with the speed work,** and do not hold for release 0.5.

## Level 5

That work had added to level 4, which release 0.4 had closed. The additions that stayed are in level 5. Release 0.5 serves levels 4 and 5, and refuses mounts of 0.3.

Clients, tools and relays no longer ask whether level 4 is active, and send nothing in the forms of level 3. Three parts stay until release 0.4 goes:

- **Reading those forms.** A server or mount of 0.4 sends them until it has a map of level 4.
- **The shards' care for mappers of 0.3.** During an upgrade, a relay of 0.4 can still pass such a mount on to a shard of 0.5. Without that care the mount would lose stores in silence.
- **The servers' checks before they store what level 4 added.** A server can start between the two phases of that switch, when another may still be rolled back.

The fix for `old-library-shows-rdev` went: only the preload library of 0.3 showed that bug, and 0.5 does not serve it.

**The bugs of a cluster that mixes 0.3 and 0.4 are not cured by this.** A site on 0.3 still has to pass through 0.4, whose code cannot change. [The changelog](earlier-releases.md#upgrade-from-03) tells how to avoid them.

## Tests that the cures have left weaker

Independent readers (models) compared the changed tests with the old ones. These are not yet as strict:

| test | what it no longer shows |
|---|---|
| Those that call `evict` in `posix/eviction.rs` | What a mount does just after it wakes. It now learns of its eviction first. |
| The simulator's judge of shared files | [A wrong eviction by the file's shard alone](bugs/judge-asks-the-wrong-shard.md). |
| `a_sync_tells_of_no_evicted_writer_once_…` | [The takeover of a delegated lock](bugs/fsync-hides-a-dead-delegate.md), which now gives an error. |
| `what_was_written_while_servers_were_paused_regains_its_copies` | A pool of six servers, where [that write now waits](bugs/write-beside-full-disks-keeps-one-parity.md). |

Four tests stay as the cures left them, and others now show what they gave up:

- The judge of `shoal-check` has no proof of an eviction. `a_sync_fails_only_if_the_paused_writer_has_indeed_been_evicted` has one, in the simulator.
- `on_a_full_metadata_disk_a_create_waits_…` allows [a late first `ENOSPC`](bugs/first-enospc-comes-late.md), which has an expected failure.
- `packs_survive_faults_…` plants its packs before the faults. `a_pack_that_was_written_while_servers_died_is_emptied` writes one amid faults.
- `these_seeds_reach_every_mark` leaves one mark to the test of launches, which requires it under faults and checks every byte.

`a_scan_through_a_mount_…` cannot forbid all listings again, since [long directories are now read from one](bugs/scan-misses-renamed-name.md). It allows none for small directories, and fewer for the whole tree than a crawl takes.

## The checkpoint through two deaths

At 0d5cb814, 403,200 ranks on 19,200 clients wrote 4 KiB each, on one machine with six metadata and six object servers. A metadata server was killed after about 141,000 files, and an object server after about 276,000. Other clients read all files back, with no error. The slowest close took 6.0 s. This was one run.
