# Undelete, and the calls that programs expect

**In force in part.** Undelete and the calls stand. The cuts by owner under "Giving way" were [taken out before release 0.5](after-release-0.4.md#what-stayed-and-what-went).

## The problem

A user who removed the wrong directory could not get it back. `O_TMPFILE`, two modes of `fallocate`, birth times, `chattr +i` and file handles all failed. A cure may not cost a create more than a comparison.

Only the chosen options were built. The others were rejected by reading the code, so they have no numbers.

## Undelete

| question | rejected | chosen |
|---|---|---|
| Where a deleted file goes | A trash directory makes each unlink a transaction across shards. | One more step on the inode's shard. |
| How kept files give way to a quota | Charging them needs an index by account, and a new kind of round. | They count for nothing once nobody has them open. A user can so park bytes beyond a quota, until a disk fills. |
| How they give way to a full disk | A threshold such as 90% keeps nothing on a disk that others have filled. Dropping all at once loses a week for one burst. | Retention shrinks while a disk is full, and writers wait. [Cuts by owner](#giving-way) were built, and taken out again. |
| How deletions are found | By time alone, one user's undelete reads the whole project's deletions. | By directory. The price is a listing of each live directory below the path. |
| Which names are kept | Only a file's last name would lose a tree's hard links. | All. |
| Who may restore | Anybody who may write in the directory could read what another deleted on purpose. | The owner, the deleter and root. |
| A directory of the same name | Merging into any hands the files to whoever made it. | Only into one that is as private. |

One run on a busy machine, with a debug build and three metadata servers, restored a directory of 10 files in 0.06 s, and one of 20,000 in 1.06 s. `shoal rm -r` had taken 1.2 s for the larger.

In one trial, kept files filled 66% of eight object disks of 64 MiB. Four new files of 60 MiB were then all written and read back; one of them waited 10.8 s for room.

A mistake: the first version scanned for retention times twice a second on every shard. The story that counts a small file's scans found that. A shard now scans only once it has kept a file.

## Giving way

The cuts by owner that this section describes were in no release. They changed the formats of level 4 after release 0.4 had closed it, and were a new feature in a release of fixes, so they were taken out.
Their last resort had also dropped all kept files for a write that an outage had held up.

With shrinking retention, one user who wrote and deleted emptied everybody's kept files, as the oldest went first. That user's own files were young, and so kept their room for a grace period of 45 s.

| option | verdict |
|---|---|
| Each shard drops the files of its own largest keeper | Not built. A shard without the churner's files would drop a modest user's. |
| A ceiling that falls with time from the disks' size, with no messages | Not built. It is either slow to reach the largest keeper, or passes all others before the room shows. |
| Kept files count against quotas | Not built. It protects nobody where no quotas are set. |
| **The quota master sums by owner, and halves the largest sum.** A census frees the room. | Chosen. It costs a kept name one more row and the update of a sum, and a create nothing. |

On three disks of 128 MiB, one user had five kept files of 2 MiB, and another wrote and deleted. This is one run of each debug build, side by side on a busy machine.

| | shrinking retention | cuts by owner |
|---|---|---|
| 24 files of 32 MiB: the writes that waited | 47, 48 and 49 s | 5.3, 8.3, 5.7, 5.3 and 7.8 s |
| 10 batches of 160 files of 300 KiB: the batches that waited | 42 and 38 s | 8 and 7 s |
| The first user's files that were left, after each of these | none | all |

The waits are more frequent, because a cut frees half and not all. What is left of a wait was not traced; the object servers pause 2 s between sweeps, and the map must then tell of the room.
When live files filled the disks, `ENOSPC` came after 19 s.

Cuts do not look at which disk is full. So a full metadata disk, or one object server that stays full, still empties all kept files in the end.

## Birth times

An optional field in every new inode would cost about 14 bytes and an allocation at each encoding. But a new file's access time is its birth time, so the field is set only when the access time first moves.
Files from before level 4 must then be told apart. The time of the upgrade would have to travel in the map, which mounts of release 0.3 decode, or cost each client a request.
So a new regular file has a mark in `device`, which it does not otherwise use, and which takes one byte either way. Release 0.3's preload library shows that mark as `st_rdev`.

## The immutable flag

`Access` cannot gain an optional field: it is the first field of structs that have their own, and the two markers could not be told apart. The flag is in `Attr`.
To ask for it would cost an unlink across shards a round trip. So the step checks the flag, and only a plan that has failed once asks.

## File handles

A handle holds the kernel's number for an inode. A moved directory's second number was a counter, which on another mount would have meant another directory. It now has the directory's id in its low 50 bits.

## An independent check

Somebody who had not written the code tried it as root and as three users, on a debug build and a busy machine.

| found | cure |
|---|---|
| In a user namespace, anybody could open a directory by a made-up second number. The open failed, but the kernel had by then detached root's mounts below the directory, and `getcwd` failed for all who worked in it. | Such a caller gets only the number that the kernel has already, or would get anyway. A privileged caller can still have that effect. |
| Kept files refused writes: 4 of 24 files of 32 MiB, each deleted after it was written, got `ENOSPC` on three disks of 128 MiB. A file that expires within its grace period keeps its room for up to 45 s, and the shard had writers wait for 15 s. | The wait includes the grace period. |
| A user could delete root's setuid program from a shared directory and bring it back later, or their own setgid program after leaving its group. | Only one who could set the bits restores such a file. |
| Root could undelete through a read-only mount. | The command refuses. |

These held:

- Seventeen ways to change an immutable file or directory, through the kernel, the preload library and a mount of release 0.3; also `shoal rm -r`, `shoal purge` and a split.
- Quotas of bytes and inodes, against a large undelete and against `O_TMPFILE`.
- Kept files in packs, and an unnamed file, after 100 s.
- Seven servers killed in 50 s, amid 24 trees that two mounts restored at once, 659 unnamed files, and 2,007 writes and calls of `fallocate` that were compared with a model. Every byte was right, and `fsck` was clean.

Not tried then: [an NFS gateway](site.md#nfs), a full metadata disk, a backup with kept files, and servers of release 0.3.
