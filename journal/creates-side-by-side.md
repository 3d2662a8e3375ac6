# A plain mount's creates, side by side

**In force,** from level 6 on. It ends looking ahead for creates, of [modelled mounts](like-mount.md). [The mount's design](../docs/design/mount.md#creates-side-by-side) has the rules. Overwrites and the closes of locked files [have since become cheaper](a-mounts-rank.md).

**The problem.** Linux holds a directory's lock over each create, so a node's 21 ranks waited for 21 durable round trips in a row. At full scale plain mounts took 4 to 6 s where libraries took about 2 (a study's figures, of release 0.5).
That study showed the cure: answer the kernel at once, and hold the caller in the permission check that follows. Its trial gave the kernel a stand-in number, and answered wrongly in two places. A file handle held the stand-in, and so meant nothing on another node. And `inotify` reported a create that then failed.

## Which number the kernel gets

A FUSE file handle is the inode's number and its generation, and both are fixed by the reply to the create. A node that opens a handle must give its kernel that very number. A second number for one file would have its own size, pages and inode lock.

| way | verdict |
|---|---|
| A stand-in, exchanged at the edge of `vfs` | The study's. Handles fail elsewhere |
| A stand-in that the inode records, and that every node uses as the file's number | Needs an index from stand-ins to files, and so one more row for each create and unlink. Every request and notification is translated, and mounts of 0.5 would disagree. Not built |
| The parent and the name's hash as the number | A rename or a reuse of the name breaks it. Not built |
| `ESTALE` to the create, and hold the second walk | No stand-in and no event. But that walk may end elsewhere, or be refused, and leave a file that nobody was told of. Not built |
| An id made of the session's id and a counter | No request at all. But 53 bits are free, which 20,000 nodes that mount for each job could use up in a few years. Each session's files would also lie apart in the inode table for good. Not built |
| Serials lent by each file's own shard | A checkpoint's node meets most shards once, so it would ask as often as it creates. Not built |
| **Serials lent by any one shard, good on all** | Built (7cf57208). Ids already name a minter beside their shard, for directories. One request serves 1,024 files, and nothing in `fuse` changes |

**What lent ids cost.**

- An id names its shard, which a split may change under the create. Such a file is made on its id's shard by the transaction that `mkdir` uses, and opened by one more request. The first of a crowd asks whether the directory has split, twice if it is crowded, so only the earliest nodes of an unforeseen checkpoint should meet that. It has not been counted at full scale.
- Each replica reads one absent inode row, so that a faulty client cannot overwrite a file. A seal shows that the id was lent to this session.
- Three places took a serial for a file's age on its shard: a census, a backup's retention, and the client's test whether a recall may have overtaken a create's reply. A census now takes a file of another minter for old, and so may ask more readers. Retention did too, which [spoilt backups](bugs/later-files-spoil-a-backup.md), and now goes by the birth time.
  Raising each shard's serial to the highest that it meets was the first idea. It would have passed one shard's leap after a vouch on to all.
- A lone create keeps the old way, and an id of its shard.

## Watches

The kernel reports the create as soon as it is answered, so the only cure is not to answer early under a watch. `inotify_add_watch` checks a permission, which reaches the daemon. Nothing tells of a watch's end, so the directory stays slow until the kernel forgets it. [Two kinds of watch](bugs/unseen-watch-hears-of-a-failed-create.md) are not seen.

A security module other than SELinux, Landlock and AppArmor may refuse a create after the directory's check. In a crowd such a caller's `O_CREAT` of an old file is then refused too. That is by reading; none was tried.

## Each change

Round trips to the last close of one real mount's 21 ranks, by `posix::crowds::trips`: a proxy adds 100 ms, and the time without it is taken off. Test builds on Linux 7.3, on a machine at a load of 70 to 130, so trust only the counts.

| calls | one by one, in the study | side by side | what brought the last step |
|---|---|---|---|
| exclusive, Fortran, stdio | 23 to 26 | 2 to 4, and no more for 128 ranks | Early answers (cf815316). That includes asking for the mode and the split |
| paths relative to the directory | 44, without the close | 2 to 3 | The queue is seen by the last check of a walk, not by a lookup |
| over files of another node | 23 to 27, to the last open | 4 to 5 | A refused create looks the old file up, outside the lock |
| the same, if those are empty and just made | 26 | 25, then mostly 7 | No cache lock is granted on such a file, so the second try uses what the first has found |
| writing, closing and appending | | 6 | |
| a temporary name and a rename | | 44, then 22 to 27 | The names of queued renames are looked up ahead |
| `mkdir`, `unlink` | | 21 | |
| netCDF-4, while its `flock` is a request | 26 | 4 to 14 | Each unlock commits the files of all ranks that have not closed yet |

With 50 ms added, in a new directory, and with mount and ranks on four busy cores, the slowest of 21 Fortran ranks closed after 399, 365 and 692 ms, where 8eb27889 took 1,430, 1,566 and 1,487. Packets fell from 29 to 9, of which the cold path takes four. In one traced run the 21 creates left in one packet, and so did the commits.

**Gathering closes** was built for netCDF-4. Its 21 ranks sent 40 commits, as the first unlock committed the other files in the midst of their writes. With it they sent 22 and 26 in two runs. Waiting for a fixed time would have slowed a lone rank, so a request waits only while the daemon sees another coming.

**That slowed threads which close under one mutex.** Four Python threads that save with NumPy took 9.5 s for 1,000 files, against release 0.5's 5.4. Probably each close held the interpreter's lock, and so waited 8 ms for others that could not come.
Closes now stop waiting for a second, after three in a row have waited in vain. For 500 files, three times in turn on a busy machine: 3.5 to 3.6 s with 0.5, 5.1 to 5.4 before, and 3.4 to 3.9 now.
The checkpoint on 32 cores showed no cost of that (da1dc8a2 and ae3a5e4f, three turns), but the host withheld up to 304 CPU-seconds from a turn. Fortran's median close was 1.35 s before and 1.27 after, and netCDF-4's 2.38 and 2.31. The worst were 3.47 and 3.09, and 3.04 and 4.54.
In that most disturbed turn a netCDF-4 rank sent up to 5.5 messages, where all others had 4.4 to 4.7. So a starved node may lose its gathering.

**A second reading of that change (model-labelled)** found no loss, wrong answer, deadlock or stranded waiter. In one run, a second mount read back 600 files that threads had closed under one mutex, and 9 crowds of 21 with `flock`.
By reading, three lone closes over 8 ms apart also end the gathering for a real crowd, and for the whole mount, for that second. That costs only commits, and was not counted.

**A wrong guess of ours.** We took the check of the directory's mode under its lock for free, as the walk has just fetched that mode. But a lease runs from its request, so with a round trip of over a second each rank would fetch it again, one after another, and just when a checkpoint is slow. We found that by reading. The check now goes by what its own call has fetched.
