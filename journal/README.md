# The journal

Each page records one design decision: the problem, the options that were tried, their figures, and the mistakes. A page begins with whether its decision is in force, and which part has gone. The rest describes the code as it was at the time. [The design pages](../docs/design/architecture.md) describe the code as it is now.

Each bug has a page too. [The open bugs](bugs/open.md) are listed by component, and [the fixed ones](bugs/README.md) by rank.

## The key decisions of release 0.6

Begin with [where a checkpoint's time goes](where-the-time-goes.md). It has each run at full scale, and shows why these pages did not add up to the target. [The results](../docs/results/README.md) have the release's figures.

| problem | decision | outcome |
|---|---|---|
| Linux lets one create at a time into a directory. | [Answer the kernel early, under a lent id](creates-side-by-side.md), and [bring the right to `flock`](flock-with-a-create.md) | The largest gain: a node's 21 ranks take 2 to 4 round trips, where they took 23 to 26. |
| Each small file was written twice on every replica. | [Leave its bytes in the log](values.md) | Two fifths fewer bytes on the disks, but [a rank's CPU](rank-account.md) is far from the aim. |
| One starved server makes each checkpoint's tail. | [Feed only a quorum, and leave a slow relay](around-a-slow-server.md); [bid for its leads](bids.md), by [one planner](one-planner.md) | Bids shorten the close at full scale, above all in its worst rounds. Starved servers still set the pace. |
| Reads waited for minutes beside a checkpoint. | [Windows in the clients, and threads of their own](reads.md); [datagrams](packets.md) | A read costs less CPU. Its p99 at full scale is still seconds, and datagrams gain nothing in it. |
| Deleting a checkpoint slowed the next. | [Unlinks that recall nothing](unlinks.md), and [shards that drain a directory](draining.md) | Cheaper, but a mount's unlinks still go one at a time. |
| Guesses about callers lost data. | [Refuse callers in doubt](callers-in-doubt.md), [fence a lost lock's user](fence-by-user.md), and [let the socket make no file](socket-makes-nothing.md) | Some setups need [a change](../CHANGELOG.md#changes-that-can-break-a-setup). |
| A vouch or a small pool could lose confirmed data. | [Close a shard that has gone back](closed-shards.md), and [confirm no write with fewer copies](no-weak-writes.md) | Programs wait instead. |
| A centre could not see or slow a job, or learn what had changed. | [Jobs' figures and limits](jobs-and-limits.md), [the change feed](change-feed.md), and [several networks](several-networks.md) | |

## All decisions

| subject | in force, or a record | in force in part | replaced |
|---|---|---|---|
| Starting points | [Prior art](prior-art.md), [the baseline](baseline.md) | [Four settings](sizing.md), [corner cases](corner-cases.md) | |
| A checkpoint's creates | [Widening a directory](widening.md), [paths and forecasts](paths-and-forecasts.md), [where a mount's round trip went](round-trip.md) | [Hot spots](hot-spots.md), [the last hundred creates](tail.md), [a mount's serial creates](serial-creates.md), [19,200 mounts](mounts-at-scale.md), [late mounts](stragglers.md), [splitting a directory](splitting.md), [relays](relays.md), [the store in a burst](bursts.md) | |
| A checkpoint's closes | [The cost of a close](closes.md), [packs](packs.md), [around a slow server](around-a-slow-server.md), [bids for a slow server's leads](bids.md), [one planner](one-planner.md) | [Moving bytes off the metadata servers](packing.md) | |
| Flow control | [The way of a read](reads.md), [fewer packets](packets.md), [floods](floods.md), [work that is put off](put-off-work.md) | [Classes, fair queueing and credit](credit.md) | [Who goes first, and a rank's CPU](who-goes-first.md), [invitations](invitations.md), [turns at the object servers](crowds.md) |
| Names and caches | [Transactions](transactions.md), [what a change costs its shard](change-costs.md), [where a rank's CPU goes](rank-account.md), [analysis jobs](analysis.md), [answers in the process, and coalesced requests](known-answers.md), [a lone change's wake-ups](lone-changes.md) | [The client's cache](client-cache.md), [a lone change's latency](latency.md) | |
| Locks | [Write locks](write-locks.md), [fresh reads](fresh-reads.md), [reads of one instant](one-instant.md), [dating writes](dating-writes.md), [whom a sync tells of a loss](whom-to-tell.md), [mapped and running files](file-uses.md), [file locks](file-locks.md), [a `flock` with the create](flock-with-a-create.md), [open files](open-files.md), [the fence by user](fence-by-user.md) | [Delegations, and what real programs cost](real-programs.md), [eviction](eviction.md), [cache locks and leases](locks.md) | |
| The mount | [Decisions over two ports](vfs.md), [a socket that makes no file](socket-makes-nothing.md), [creates side by side](creates-side-by-side.md), [what a mount's rank costs](a-mounts-rank.md), [`sync` and `syncfs`](sync.md), [a twin inode for mappings](twins.md), [refusing a splice](splices.md), [the self-test](self-test.md), [writes that the daemon cannot see](unseen-writes.md), [refusing callers in doubt](callers-in-doubt.md), [turns for moves](move-turns.md), [local users](local-users.md), [ACLs](acls.md), [an unbound caller](lone-callers.md), [looking ahead](looking-ahead.md), [one stream](streams.md) | [Cheaper crossings](crossings.md), [the preload library](preload.md), [preloaded reads from shared memory](mirrors.md), [departures in names](departures.md), [the first mount](mount.md), [old kernels](old-kernels.md) | [Readers in the page cache](readers.md) |
| Replicas | [The log and the table](store.md), [bytes written once](values.md), [cold reads](cold-reads.md), [rejoining on an old disk](rejoin.md), [five replicas and copysets](five-replicas.md), [catching up](catching-up.md), [the hosts' marks](host-marks.md), [a shard that has gone back](closed-shards.md), [a damaged table](damage.md), [consistency checks](divergence.md), [a full disk](full-metadata.md) | | |
| Failover | [Failure detection](connections.md), [timeouts](timeouts.md), [a storm on one disk](one-disk.md), [elections with no fault](starving.md), [bad links](partial-faults.md), [slow metadata servers](slow-metadata-servers.md), [busy servers](busy-servers.md) | [A failover in a second](failover-in-a-second.md), [the cost of a silent death](failover.md) | |
| Managers | [What managers decide](managers.md), [manager proxies](deputies.md), [working without managers](absence.md) | | |
| File data | [Extents](extents.md), [no write with fewer copies](no-weak-writes.md), [slow object servers](slow-servers.md), [the cache of objects](object-cache.md), [hot fragments](lenders.md), [decoding](decoding.md), [an object server's speed](disk-speed.md), [repair](repair.md), [wide rebuilds](wide-rebuilds.md), [narrowing for a drain](narrowing.md), [full links and fewer connections](full-links.md), [outages](outages.md), [power loss](power-loss.md), [7,200 disks](petabytes.md), [seeks and CPU for a GB](cost-of-a-gb.md) | [Fragments on a disk](object-store.md), [writing and reading](data-path.md) | |
| Operations | [Several networks](several-networks.md), [jobs' figures, and a brake](jobs-and-limits.md), [the change feed](change-feed.md), [killed programs, rootless containers and incremental backups](ordinary-programs.md), [installing and monitoring](operations.md), [upgrades](upgrades.md), [level 6, and the end of levels 3 and 4](level-6.md), [backup and repair](backup.md), [keys and TLS](authentication.md), [checksums on frames](frames.md) | [Level 4 and optional fields](level-4.md), [the work after release 0.4, and level 5](after-release-0.4.md), [jobs, networks, kernels and NFS](site.md) | |
| Space | [Draining a directory](draining.md), [quotas](quotas.md), [soft and default quotas](soft-quotas.md), [pools and migration](pools.md) | [Unlinks by name](unlinks.md), [removing and purging](purge.md), [undelete and Linux's own calls](undelete.md) | |
| An old, large file system | [Listings](listings.md) | [What grew with age](age.md), [scans](scan.md) | |
| Benchmarks | [The load generator](load-generator.md), [modelled mounts](like-mount.md), [real programs' calls, and analysis apart](truthful-benchmark.md), [a scale model with starving servers](scale-model.md) | | |
| Testing | [The simulator](simulator.md), [running the suite side by side](quicker-tests.md), [the simulator's checkpoint](main-job.md), [old leases in the simulator](old-leases-in-the-simulator.md), [checks that can fail](checks-that-can-fail.md), [checking shared files](model-check.md), [the fault harness](fault-harness.md), [loads for missed bugs](loads-for-missed-bugs.md), [fuzzing](fuzzing.md), [the soak](soak.md) | | |

## Reviews

[The first code review](review.md), [the second](second-reading.md), [the check of write locks and credit](final-check.md), [its loose ends](loose-ends.md), [the check of packs, quotas and upgrades](last-round-check.md),
[bugs planted and found](bugs-found.md), [open leads](leads.md), [the first leads](first-leads.md), and [limits that were documented in place of a cure](limits.md).

## Past results

Each page names its commit. [The changelog of releases 0.1 to 0.4](earlier-releases.md) is here too.

| | speed | reliability |
|---|---|---|
| Release 0.6 | [One machine](results/one-machine-0.6.md), [where a checkpoint's time goes](where-the-time-goes.md), [what its cures cost](costs-of-level-6.md) | [The changed tests and scripts](results/changed-tests-0.6.md), [the promise checks](results/promise-checks-0.6.md), [the last checks of the cures](results/last-checks-of-the-cures.md), [the release checks](results/release-checks-0.6.md), [the testers' scripts](results/reproductions-0.6.md) |
| Release 0.5 | [What its cures cost](costs-of-level-5.md) | |
| Release 0.4 | [Full scale](results/full-scale-0.4.md), [one machine](results/one-machine-0.4.md), [everyday programs](results/programs-0.4.md), [an old file system](results/age-0.4.md), [what its cures cost](costs-of-level-4.md) | [The independent checks](results/reliability-0.4.md), [long runs at a1be90ae](results/long-runs-at-a1be90ae.md), [the last runs](results/last-runs-0.4.md) |
| Release 0.3 | [Full scale](results/full-scale-0.3.md), [what its fixes cost](results/costs.md) | [The independent check](results/reliability.md), [the project's own checks](results/release-checks.md), [runs up to 269e184](reliability-at-269e184.md), [10,000 seeds](seeds-at-b33fa286.md) |
| Release 0.2 | [The checkpoint at full scale](results/checkpoint.md), [hard cases](results/hard-cases.md), [one machine](results/one-machine.md), [a short IO500](results/io500.md) | [At 6a5fffc](reliability-at-6a5fffc.md) |
| Earlier commits | [Performance runs](performance-runs.md), [full scale before write locks](full-scale-first.md), [the cost of write locks and credit](full-scale-again.md), [full scale before packs](full-scale-second.md), [bytes at half scale](bytes-at-half-scale.md) | [Fault runs](fault-runs.md), [xfstests](xfstests.md), [other projects' suites](outside-suites.md) |

## Older words

[The glossary](../docs/reference/glossary.md) has today's words.

| a page may say | today |
|---|---|
| census, reader | open-file report, registered session |
| challenge | validation of a session's file locks |
| crossing | a request from the kernel to the daemon, and its reply |
| deputy | manager proxy |
| pulse, upkeep | heartbeat thread, renewal of leases |
| rider | coalesced request |
| a Raft group's burst | surge |
| a study | a trial with patches on an earlier release, which is not in this repository |
| an object server's segment | log file |
| pledge | version marker |
| stand-in, barred, exiled, exposed | replaced disk, quarantined, misplaced, under-protected |
| `shoal check` | `shoal-check` |
