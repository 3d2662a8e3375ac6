# Removing a checkpoint, and purging what nobody uses

**In force in part.** The shard still judges each file at its removal. Only a caller with `CAP_SYS_ADMIN` removes over the socket, and others [go through the kernel](socket-makes-nothing.md#a-purge-through-the-kernel). For `CAP_SYS_ADMIN` the shards now [drain a directory](draining.md) by themselves.

**Problem.** `rm -rf` of 400,000 files takes minutes, because the kernel allows one unlink at a time in a directory. And the purge that we
documented, `find -atime | xargs rm`, judged a file long before it removed it, and could not see that it was open.

## How a user's command gets past the kernel

| way | why not, or why |
|---|---|
| A client of the command's own | It needs the key, which users may not read. |
| An extended attribute that carries names | The kernel holds the directory's lock meanwhile, and one errno cannot tell of each name. |
| An `ioctl` on the directory | No lock, and room for answers. But the kernel lets it through a read-only bind mount. |
| The daemon walks the tree by itself | Its memory and time would then be a user's to fill. |
| **The preload library's socket** | The kernel already vouches for its user and mount, and the daemon follows no symlink there. So root's purge cannot be led out of a user's tree. |

One request has 256 names, and a user 2,048 under way. What the daemon declines, `shoal rm` then leaves to the kernel.

## What limits a removal

400,000 files took 10 s, where 5 are wanted, and no thread was busy. One or two runs of each, on a busy machine with 8 metadata servers:

| | s |
|---|---|
| In the order of the listing | 10.1, 9.4 |
| **Sorted by name** | 8.8, 8.6 |
| In the order of the listing, and the relay sends each reply at once | 9.1 |
| Sorted, and the relay sends each reply at once | 7.2 |
| Sorted, and no message lingers anywhere | 6.4 |

It is bound by round trips. A listing comes in pages of 1,024 names from one shard, and a session has 224 slots on each, so only two or three shards worked at a time.
Sorting mixes them. That was our whole guess, and in a first pair of runs, under the profiler, it gained nothing. The other part is that a relay lets replies linger in proportion
to the requests that it has under way, even if all are one client's. Every checkpoint's timing rests on that rule, so we left it, and the 5 s are missed.

## Unlinking in batches

Since level 4 one change unlinks up to 256 names of a stripe, all or none, and a user may have 4,096 names under way. [The scan](scan.md) gives names a stripe at a time, so they are no longer sorted.
To tell each name's outcome would have needed a new kind of stored reply. So a batch that is refused is tried name by name, and one name whose lock a silent client holds delays its batch for a lease.

A checkpoint of 400,000 empty files, made by 200 clients, went in 14.1 s where it had been made in 7.6, and in 15.8 s where it had been made in 17.0. That was on three servers at a load average of over 100 on 32 cores, with a build at `opt-level` 1.
The daemon took 4 µs a name. The servers took 110 to 150, compaction of what had just been made included. So it is not shown that removal is as fast as making, and the batches' gain by itself was not measured.
In 21,000 small directories, 421,000 names took 29 s.

## How a shard knows that a file is not open

Opens are not logged, and a client opens from its cache with no request. Every 10 s it reports what it has open.

| option | |
|---|---|
| Log opens | A sync for each open of analysis. |
| Remember every file that was opened or reported in the last 45 s | A cost on every open for a nightly job, and blind to opens from the cache. |
| Ask all clients | We had just removed the last broadcast. |
| **Watch the candidates** | The shard recalls a file's cache lock, and notes any open or report of it. After the 45 s in which a client reports or is evicted, it may go. |

The watch costs an open one lookup in a table that is nearly always empty. The price is that a purge takes 45 s at least. Watches overlap, so it is paid once.
A watch lives in the leader's memory; after a failover the command begins another, as often as it takes. It once gave up with `EAGAIN` at the third, after 137 s, in two runs with over a dozen faults in 150 s. A handover loses watches too, so a purge ends only once a shard keeps its leader for 45 s. The three times are checked in the record that unlinks.

**Wrong guess.** A file whose inode is on another shard was at first tried only once, since that shard's refusal looks like a lost race. A story showed a removal
lose to the rehearsal just before it. It is now tried five times.

**Left.** Removing one hard link moves the file's change time, so its other names stay until they are old again. Directories and symlinks are not purged.
