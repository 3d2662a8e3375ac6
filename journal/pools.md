# Pools and migration

**In force.** But a pool now [takes no write with fewer copies](no-weak-writes.md) than it promises.

## The problem

Release 0.3 spreads every file over all object servers, and ignores `setstripe -p`. By the studies of release 0.3, every site of Shoal's size that has disks also has flash in front of them.

## The design, and what was weighed against it

The options in the right column were judged by reading the code. None was built or measured.

| Chosen | Instead of |
|---|---|
| A server reports its pool, and the map keeps it in the server's `Standing`. A group's pool is that of its owners. | A label on `Node` and on `Group`: two facts that could disagree, and a field in every founder. |
| A name is 12 characters in one `u64`. | Numbers from a table at the managers: smaller inodes, but one more thing to allocate and to back up. `Layout` grows from 8 to 32 bytes in memory. Its encoding is unchanged without pools. |
| The planner runs once for each pool, and each pool has its own parity. | One parity for the cluster, which a pool of three servers cannot give. Bytes therefore never spill into a weaker pool. |
| A log with bytes for two pools is sealed into two objects. | Sealing at each change of pool, which would make an object of each of netCDF's header updates. |
| A migration leaves the layout, and compactions keep bytes in their pool. | Setting the layout, which moves the change time, and so postpones the purge. |
| The mount migrates, in a second session. | The mount's own session: each commit of a local writer gives up the session's other uncommitted objects of the file, so a migration would starve. A session of the command's own would need the client key. |
| `Query::Migrate` gives the owner a capability. | An open for writing, which a read-only file and a running program both refuse. |

Two things were not in the study. A mount of release 0.3 cannot decode a map with an optional field, so relays and `rpc` now leave those out for it. And a full pool of flash would have made kept deleted files give way while the disks had room.

## What was checked

`testing/sim/src/pools.rs` has two clients migrate one file back and forth beside a writer that overwrites and truncates it. Servers of each role are killed, paused or cut off meanwhile. Each read must equal a version that is no older than the last acknowledged one. Six seeds passed, and the suite keeps two.

One run on a busy machine, with `--pools flash=6,disk=12`:

- A mount of release 0.3 read and wrote files, before and after a migration and a change of the map.
- A backup was made, 401 files were migrated, and the backup was restored over a minute later. The file that was compared was whole, and on flash again. `fsck` found no missing object.
- With 70 MB on each flash server, the fifth file of 40 MiB lay in both pools and the sixth on disk. No write failed, and a migration to flash gave `ENOSPC`.

The speed of a migration, and the cost of the larger `Layout` to a create, were not measured.

## Left undone

- Credit, the client's window and the lenders of hot fragments are shared by all pools.
- A pool cannot be removed, since its groups have no heirs outside it.
- A migration forms packs only when it has to wait for credit.

## An independent check

Seven writers overwrote, truncated, rewrote and mapped their files for 150 s, on four mounts, one of them of release 0.3. Three loops migrated the files back and forth, while servers were killed or paused 22 times. Each read had exactly one right answer. All 18,213 reads gave it, beside 165 runs of `shoal migrate`. After the fix below, so did all 15,888, beside 154 runs. Descriptors and private mappings that had been idle since a migration 150 s earlier read the right bytes.

Also tried without a fault: another user, a root without `CAP_FOWNER`, a setuid file, an owner over quota, bad segment numbers, six writers spilling at once, and a mount killed during a migration. The objects that those migrations left behind were collected.

| Found | Outcome |
|---|---|
| Nothing bounded a mount's migrations. 16 threads on one segment took the mount to 756 MB, and left 256 objects to collect. | They now take turns: 211 MB, and the 16 old objects. |
| A migration that ran out of attempts gave `ESTALE`, which the command takes for a removed file. This was found by reading, and not reproduced. | It gives `EAGAIN`. |
| A manager of release 0.3 cannot decode the report of a server that names a pool, and counts it as down. | Below level 4 a server that the map has names no pool. A call is encoded before its peer's release is known, so `rpc` could not leave the field out. |
| An owner can migrate through a read-only bind mount, since the kernel takes `getxattr` for a read. | A `removexattr` comes before each step, and the kernel refuses that. Root's undelete goes the same way. Reading the caller's mounts from `/proc` would have shut out containers. |
| A mount of release 0.3 put bytes meant for a pool of eight servers into a pool of two. | Its map shows weaker pools as full. It also takes all parity from the first group, which is padded for it. Refusing such mounts would have broken the upgrade's promise. |

Not tried: evicting the second session, the preload library, and a pool whose servers are all drained or lost.
