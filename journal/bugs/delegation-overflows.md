# A node's readers outgrew their delegation

Rank 4. Open. The cure below was speed work, and was [taken out again](../after-release-0.4.md) with its tests.

**How it showed.** With 72,000 shared `flock`s on a file, one more may cost twice what it does on a quiet file. It cost 1.4 to 3.1 times as much, in six runs.

**Cause.** A delegation holds 1,022 locks, so that they fit in one request. A node with more handed them back, and got no delegation while it had any lock. A lock and an unlock then took two syncs, against the quiet file's one.

| option | why not, or why |
|---|---|
| No limit, and a return in many requests | After one rival the node is back at two syncs. |
| One logged lock that stands for all of a node's readers | It is a second mechanism, with its own rules for a conversion. |
| **Each owner's locks are either logged or delegated** | A new reader asks for a new shared delegation, so the shard logs readers by the page. The shard needs no change. |

Only the last was built.

**A second bug showed at once.** Concurrent calls all passed the count before any had set its lock. The shard refused the overfull return, and lock calls on the file then gave `EINVAL`. That race had been there once for each file, and now came with each page, so it failed every run. The count is now checked again as the lock is set.

**We had guessed that this would be enough.** But a close returned the delegation only when the kernel's release came, and the next open sometimes came first. So either file cost 0.1 or 1 ms, by chance. A shared `flock` delegation now outlasts the close by a second.

Six runs of each development build, at a load of about 280:

| build | a lock and an unlock on the crowded file, ms | times the quiet file's |
|---|---|---|
| Readers go on under a new delegation | 0.23 to 2.98 | 0.9, 1.0, 1.3, **5.6, 7.1, 8.3** |
| And it outlasts the close | 0.10 to 0.14 | 1.4 to 1.7 |
| And its timer does not wake at each call | 0.07 to 0.11 | 1.2 to 1.3 |

**Test.** `a_reader_that_opens_a_file_over_and_over_asks_once_and_its_last_lock_counts_exactly`, `a_nodes_thousands_of_readers_are_logged_by_the_page_and_each_keeps_writers_out`, and `calls_that_wait_together_put_no_more_under_a_delegation_than_it_can_hand_back`.

**Cost.** An exclusive `flock` within a second of another node's last reader pays a recall, and fails until the eviction if that node has just gone silent. A new netCDF-4 file took 2.4 requests, against 2.3 without the last two changes, in one run each.

## An independent check

**An unmount held up a shard's locks.** A session that closed within a second of a reader's close still had its delegation, and a shard takes no lock request for up to 3 s after such an end.
Another mount's `LOCK_NB` call took 2.6 to 2.7 s, in five of five trials. A client now returns lingering delegations before it closes, and the call took at most 0.02 s in ten.

No conflicting locks were found. All runs were of development builds on a busy machine.

| tried | result |
|---|---|
| The three tests above, that of the idle exclusive delegation and that of the unmount, each without its cure | Each failed. |
| 24 seeds of a new story, `delegations::contest`: two nodes, crowds of 1,100 readers, conversions, both families, and each metadata server killed | All passed. It fails if a logged owner may convert beside a shared delegation. The suite runs one seed. |
| Two real mounts and one of release 0.3 for 150 s, with crowds of 1,200, four servers killed and four paused | Of 18,473 holds, 613 exclusive, none overlapped wrongly. A counter under the lock lost no step. |
| 100 new seeds of the simulator, and `shoal-check upgrade` and `system-calls` | All passed. |

The real mounts, `upgrade` and 40 of the seeds ran before the unmount's cure. Not tried: the eviction of a node with over 1,022 readers, and the cost of lingering at full scale.
By reading, a full delegation cannot be unlocked while its shard is at its limit of four million locks: each call gives `ENOLCK` until there is room.
