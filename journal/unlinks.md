# Unlinks by name

**In force in part.** An unlink recalls nothing from an earlier checkpoint's nodes. The other two changes [were taken out](#what-was-taken-out), so an unlink is two requests again, and **the figures below overstate the gain.** A mount's unlinks still go one at a time, and a lone `rm -r` is no quicker.

## The problem

At full scale 1,920 mounts took 30 s to unlink 403,200 files, at about 2 ms of the servers' CPU each. [By reading](where-the-time-goes.md), each had a lookup, a log entry of its own, and recalls from the file's writer and its reader.

Counting showed that **the recalls were a wrong guess for the most part.** An unlink had 0.09 of them, as most holders' leases have lapsed by the time that their files are reached. They come while the next checkpoint runs, whose requests revive the old locks.
The lookup doubled the requests. It was made ahead for the threads that queue, but the next thread joins the queue alone, so its lookup travelled alone too.

## What was built

| change | what it spares |
|---|---|
| The lookup before an unlink in a row is answered with a *placeholder*: an inode that stands for no file. The shard then decides by name. | The lookup, and its locks. |
| A request that revives a lease carries the releases of the few files that its client has in split directories. With live leases, the second recall in a directory brings the rest back. | The recalls. A client with over 32 such files on a shard keeps them all, so analysis keeps its cache. |
| An unlink waits for half of its shard's share of the deleting clients, for 20 ms at most. | Entries, where the log is not yet busy enough to gather them. |

## Figures

`benchmarks/unlink-cost.py` ran 1,200 modelled mounts on 8 servers on tmpfs, with two deletions of 25,200 files, and without the reaping. It takes the difference of two series, so the figures include what a deletion adds to the checkpoint beside it.
**The machine was busy, at load averages of 90 to 220.** A rank cost three to five times its usual CPU, and equal runs differ by a third and more. Each row is one run.

| for one unlink | CPU, µs | TCP segments | syncs | recalls | a deletion, s |
|---|---|---|---|---|---|
| **120 cleaners, side by side, with idling:** release 0.5 | 647 | 10.5 | 0.78 | 0.19 | 15.1, 7.2 |
| eec2ec36 | 860 | 12.6 | 1.05 | 0.09 | 12.2, 11.8 |
| The first two changes | 457 | 6.7 | 0.73 | 0.01 | 9.0, 9.7 |
| **480 cleaners, in turns on 8 cores with the generator:** release 0.5 | 1,431 | 22.5 | 0.76 | 0.54 | 14.4, 16.8 |
| The first two changes | 306 | 5.9 | 0.34 | 0.00 | 5.5, 7.6 |
| All three | 332 | 6.8 | 0.30 | 0.02 | 7.4, 7.9 |
| The same again | 472 | 5.7 | 0.33 | 0.01 | 9.8, 7.6 |
| `--remove tree` | 134 | 1.7 | 0.04 | 0.08 | 2.0, 1.8 |

Five clusters at once, with 120 cleaners and the reaping, overloaded the machine. They gave 3,129 µs for release 0.5, 3,593 for eec2ec36, 2,304 and 2,443 for the first two changes, and 330 for a tree.

So an unlink costs from a quarter to three quarters of release 0.5's, and a file of a tree a tenth. The first two changes were not measured apart. **The third shows no gain here,** where the cores are saturated and a busy log gathers records anyway. It was meant for servers that keep up, and was never measured on those.

`rm -r` of 5,000 files that `ls -l` had just listed took 19.7 s, against 18.2 for release 0.5, on a disk that others kept busy. Its lookups were cached before too, so each file is one synced change either way.

## What was taken out

**The placeholder (af4f2195) gave wrong answers,** and no exact cure was cheap:

- **A watcher missed events.** The first guard counted on seeing each `inotify_add_watch`, but a check of a cached file reads nothing in `/proc`. To read it would cost every warm `stat`. The second guard looked only for files of several names, and remembered under which names the kernel had held the others. That missed [a file that another node had renamed](bugs/watcher-misses-an-unlink.md).
- **A security module that judges paths saw the placeholder.** If Landlock forbade the unlink of a name that did not exist, a root without `no_new_privs` got `EACCES` and not `ENOENT`. By reading, AppArmor did the same.
- **An audit record had the placeholder's number and owner.**

Without it, each unlink of a name that the node has not cached costs a lookup again. The deletions at [full scale](where-the-time-goes.md) that took 27 to 36 s had the placeholder.

**Shared entries (ddd18dea) showed no gain** in the table above, and could delay an unlink by 20 ms.

## Not built

| design | why not |
|---|---|
| **Unlinks side by side.** Answer the first try with `ESTALE`, hold the caller in its second walk, where it has no lock, and send a node's unlinks together. | A cleaner would need 10 round trips and not 210. But the file is gone before the kernel's second checks. A `chmod`, an `rmdir` or a create of that name on the node, or a remount, would then fail a call that has taken effect. Each needs a cure of its own, and the last has none. |
| A new epoch for each lease that has lapsed | It needs no release, and serves old mounts too. But it voids the locks on paths, which the next checkpoint's walk wants. |
| Locks that end a second after their grant | Analysis would ask twice for each file that it uses again. |
| One recall for all that a session has on a shard | A node has less than one of a checkpoint's files on each of 64 shards. |
| Looking ahead through numbered names | Each lookup would still go to its shard alone. |
| Detaching a tree first | [Its confirmation reads every inode anyway](draining.md), and a drained file already costs under a fifth. |
