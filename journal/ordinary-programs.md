# Killed programs, rootless containers and incremental backups

**In force.**

A trial of release 0.5 as a centre's administrator found three ordinary things that failed. The figures of the failures are from that study. Only the chosen designs were built.

## A killed program is let go

With the metadata servers paused, 2 of 2 killed tasks were alive after 60 s, which is when Slurm drains a node. The kernel ends no thread whose request the daemon has read.

| option | verdict |
|---|---|
| Answer at `FUSE_INTERRUPT` | The kernel sends one for each request. Slurm's `SIGTERM` uses it up if the program handles that, and the `close` of an exit need get none. |
| Drop the request's future | Requests count lookups and handles between their waits. Each would have to be made safe to drop. |
| **Look at the thread of a slow request, answer early, and let the work go on** | Chosen. A request that has waited 250 ms has its thread's status read, and again every 250 ms. |

A change that is under way may still apply, so its program waits 45 s, in which nearly every failover ends. After that the change is a *stray*: later calls on its names or its inode wait for it, and so does every unlock on the mount. To wait only with the killed process's own locks would miss `flock LOCK mv a b`, where the lock is the parent's.

Two cases would have added up to over 60 s. An exit closes its files one by one, so a thread that has left a stray waits for no further `close`. Ranks queue on the kernel's lock of a directory, and each would have begun 45 s of its own. So while there is a stray, a dying thread begins no change, and waits 5 s for a `close`.

The kernel drops a signal to a process that is already exiting, so the daemon cannot tell a killed exit from a plain one. Both wait 45 s. Nobody hears an exit's error in either case.

A change counts as under way once the mount has begun it, which may be before it has left the node. A thread in a page fault is not let go, since the mount's records of pages take each answer for delivered.

## A user namespace's root

`apptainer build --fakeroot` was refused its own file of mode 0000. The kernel allowed the call, and the server, which went by ids, refused it.

To act as root on the kernel's word was rejected: another node can change the name or the mode after the kernel's check, and `squash_root` would refuse it. Instead the request carries the thread's five capabilities over files and its namespace's ranges of ids, in an optional field of level 6. A request without them is encoded as before.

The daemon trusts what it has read of a thread for a second, and `unshare` takes less. A look at the namespace in every request would cost every call. So the daemon looks again only after a refusal, and has the kernel repeat the call if the thread has gained powers.

## The device number

After a remount `tar -g` dumped 20 of 20 unchanged files, as the mount took the first free loop device. The cluster's id now picks one of 2,048 devices. Only one mount can have a device, so a node's second mount of the same file system gets another. `fsid=N` is back for a mount that must have its number or fail.

## `find` and `purge`

The scan already fetched each inode, so the new tests and `-printf` cost the servers nothing more. `--exclude` goes by inodes and refuses a path that does not exist: a pattern that matches nothing would have cost the files that it was meant to spare.

## What a tester tried

A model that had written none of this attacked it on real processes, on a busy machine.

| tried | result |
|---|---|
| Programs in 40 kinds of call were killed, with the metadata servers, the object servers or all servers paused | 39 ended at once or after 45 s. Afterwards no lock was left, both mounts agreed, and `fsck` was clean. A program with an unsaved store in a shared mapping was still in `fuse_vma_close` after 75 s, unless only object servers were away. |
| 300 killed ranks in one directory, or at one file | They ended in 56 s at most, [except in `fsync`](bugs/killed-crowd-goes-one-by-one.md). |
| Lock holders were killed in a `rename`, `write`, `ftruncate` or `unlink` while their node was cut off | The next holder's bytes stayed, on both mounts. |
| `tar -g` after the daemon was killed and started, three times; bad and taken values of `fsid` | Nothing unchanged was dumped, and each value was refused clearly. `f_fsid` is 0 on every mount, as FUSE passes none on. |
| About 280 command lines beside GNU find's: odd names, special files, times from 1811 to 11476, time zones, widths and trailing slashes | No file was chosen differently by a new test. Directives that `--help` does not list, arguments that are no UTF-8, and years beyond 9999 are refused. `%.0d` and `%.0m` print a 0, `%Tz` keeps a zone's odd seconds, and a test after `-print` still applies. |
| `--exclude` with symlinks, hard links, relative paths and slashes; files and directories that were moved, swapped or filled during the purge; `--emptied-dirs` with undelete; a mount of 0.5 | All held, [but for a bind mount](bugs/purge-in-a-bind-mount-spares-nothing.md). Undelete brought a directory back with its owner, mode and ACL. |
| Commands of 0.5 on a new mount | [`du` and `find` failed](bugs/old-du-fails-on-a-new-mount.md). |
| The package's 371 links and anchors; 40 runs of `status --wait 0` under load, and one with the managers paused | None was dead. The check gave no false alarm, and exited 1 for the outage. |
