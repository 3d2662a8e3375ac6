# The journal

One page for each design decision: the problem, what was tried, the figures, and the mistakes. Pages
tell of the code as it was at the time. [docs/](../docs/design/architecture.md) tells how it is now.

Two designs have since been replaced whole. The rules by which a reader found a live writer, in [locks and leases](locks.md), gave way to
[write locks](write-locks.md). [Invitations](invitations.md) and [passes](crowds.md) gave way to [credit](credit.md). Older pages also have the
names of their time: a *deputy* is now a manager proxy, the *pulse* the heartbeat thread, *upkeep* the renewal of leases, a Raft group's *burst* a surge,
an object server's *segment* a log file, and `shoal check` is `shoal-check`. 906e34e renamed the types.

| about | pages |
|---|---|
| Bugs | [one page for each, the worst first](bugs/README.md), [leads](leads.md), [those that came with the first bugs](first-leads.md), [limits that were written down in place of a cure](limits.md) |
| Where we began | [what others have built](prior-art.md), [the baseline](baseline.md), [the load generator](load-generator.md) |
| The checkpoint's creates | [splitting a directory](splitting.md), [hot spots](hot-spots.md), [relays](relays.md), [the store in a burst](bursts.md), [the last hundred](tail.md), [a mount's](serial-creates.md), [19,200 mounts'](like-mount.md), [those at full scale](mounts-at-scale.md), [the late ones](stragglers.md), [four settings](sizing.md) |
| Its closes | [what one costs](closes.md), [data waits for an invitation](invitations.md), [turns at the object servers](crowds.md), [bytes off the metadata servers](packing.md), [packs after all](packs.md) |
| Load | [classes, fair queueing and credit](credit.md), [floods of changes](floods.md) |
| Names and caches | [changes across shards](transactions.md), [locks and leases](locks.md), [write locks](write-locks.md), [the client's cache](client-cache.md), [analysis jobs](analysis.md), [known answers and shared questions](known-answers.md), [what an eviction takes](eviction.md), [file locks by the hundred thousand](file-locks.md) |
| Ways in | [the mount](mount.md), [its departures in names](departures.md), [the page cache and old kernels](old-kernels.md), [readers in the page cache](readers.md), [the preload library, and mdtest](preload.md), [a lone change's latency](latency.md), [local users](local-users.md), [ACLs](acls.md) |
| Replicas | [the log and the table](store.md), [coming back on an old disk](rejoin.md), [a damaged table](damage.md), [comparing digests](divergence.md), [a full disk](full-metadata.md) |
| Failover | [noticing the dead](connections.md), [timeouts](timeouts.md), [what a silent death costs](failover.md), [a storm on one disk](one-disk.md), [elections with no fault](starving.md), [links that half work](partial-faults.md), [slow metadata servers](slow-metadata-servers.md) |
| Managers | [what they decide](managers.md), [opening a crowd's sessions](deputies.md), [working without them](absence.md) |
| File data | [writing and reading](data-path.md), [storing extents](extents.md), [slow servers](slow-servers.md), [fragments on a disk](object-store.md), [repair](repair.md), [more losses than the redundancy covers](outages.md), [a loss of power in a checkpoint](power-loss.md), [7,200 disks](petabytes.md), [as fast as the disk](disk-speed.md) |
| Running it | [installing and watching](operations.md), [upgrades](upgrades.md), [removing and purging](purge.md), [quotas](quotas.md), [keys and TLS](authentication.md), [checksums on frames](frames.md) |
| Finding bugs | [the simulator](simulator.md), [its main job](main-job.md), [checks that can fail](checks-that-can-fail.md), [shared files against their contract](model-check.md), [faults on real processes](fault-harness.md), [fuzzing](fuzzing.md), [reading the code](review.md), [and again](second-reading.md), [other people's suites](outside-suites.md), [the soak](soak.md), [the check of write locks and credit](final-check.md), [its loose ends](loose-ends.md), [the last check](last-round-check.md) |
| The sum | [what it all cost the checkpoint](full-scale-again.md) |
| Earlier results | [performance](performance-runs.md), [full scale before write locks](full-scale-first.md), [and before packs](full-scale-second.md), [bytes at half scale](bytes-at-half-scale.md), [xfstests](xfstests.md), [fault runs](fault-runs.md), [reliability at 6a5fffc](reliability-at-6a5fffc.md), [and at 269e184](reliability-at-269e184.md), [10,000 seeds at b33fa286](seeds-at-b33fa286.md), [bugs planted and found](bugs-found.md) |
