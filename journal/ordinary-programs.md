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
