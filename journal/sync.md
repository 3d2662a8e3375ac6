# How the daemon hears of `sync` and `syncfs`

**In force.**

**The problem.** The daemon keeps an open file's writes for up to 30 s. Linux up to 7.3 tells a mount of the type `fuse` nothing of `sync` or `syncfs`, so
[both succeeded and saved nothing](bugs/stopped-mount-drops-writes-kill.md).

**The choice** depends on the kernel. A mount with `kernel_cache` is read-only, and stays `fuse`.

| kernel | type | how the daemon hears |
|---|---|---|
| offers `FUSE_HAS_SYNCFS` (none at hand, so never run) | `fuse.shoal` | `FUSE_SYNCFS` |
| 6.18 to 7.3 | `fuseblk.shoal` | `FUSE_SYNCFS` |
| before 6.18 | `fuseblk.shoal` | a write to the file behind its loop device |

## What was tried

| way | outcome |
|---|---|
| A dirty page of a file as a tripwire | On 7.3 `syncfs` returned in under 10 ms while a small server took 2 s. FUSE sets `SB_I_NO_DATA_INTEGRITY`. |
| A dirty inode | FUSE dirties one only with `writeback_cache`, under which the kernel ignores other clients' sizes. |
| `fuseblk` alone | `syncfs` waits. But the last `umount` waits for `FUSE_DESTROY`, past `SIGKILL`. Release 0.3 gave up here. |
| `fuseblk`, and the daemon holds a clone of the mount | No `umount` is the last. In the study of the known bugs, `umount -l` of a paused small server took 0.03 s, against 2.02 s. |
| The same on Linux 6.1 | **We had guessed that every kernel passes the calls on to `fuseblk`. It came only with 6.18,** and both tests lost their file on 6.1. |
| A dirty page of the *block device* | `sync_filesystem` ends in `sync_blockdev`, which waits and reports errors. `sync` does the same for every device. Both tests pass on 6.1. |

The daemon dirties that page again *before* it saves. A later `sync` then finds either a dirty page or a write whose saving has not begun.
The kernel's own write-back trips the wire too, which only makes a commit come early.

## What `fuseblk` brought with it

- **The source must be a block device,** and commands find the cluster by the source. A symlink to the device would have changed what `findmnt` shows. So one thread mounts from an empty
  root of its own, where the config's path is the device's node. That also serves containers, whose `/dev` gets no new nodes. `fsconfig` was no use, as it takes 256 bytes at most.
- **The clone goes when the mount leaves the daemon's table of mounts.** A `stat` of the mount point would be cheaper than that table, but could make an `umount` fail with `EBUSY`.
  A child process drops the clone, since a killed daemon's own thread would wait for `FUSE_DESTROY` for ever.
- **The major is 7.** A connection's name in `fusectl` is no longer its minor, and its cache's name ends in `-fuseblk`. `umount -f` removes that cache at once, which fooled our check for unsaved mappings until a test showed it.
- **A remount now syncs.** Before 6.18 the daemon remounts to have names dropped, also during a census for which a commit may wait. So it no longer waits for the remount's end.

## Cost

One loop device and one thread for each mount. Before 6.18 it also takes a private mount, its threads and a watchdog. No read or write pays anything.
300 mounts started together in 8.1 s, against 7.2 s with release 0.3, and stopped in 0.6 s, against 0.3 s. No device was left. That is one run of each, of dev builds on a very busy machine.

Every `sync` on a node waits for its Shoal mounts, also for a paused daemon.

## An independent check

On 6.1, three calls of `syncfs` waited out a pause of all object servers, and both open files outlasted a kill. Three kinds of line in `fstab` mounted, and left no device or process.
The daemon was killed with its watchdogs at four moments. Three left nothing, and [one hung every `sync`](bugs/killed-daemon-hangs-sync.md).
`syncfs` [passed over an earlier loss](bugs/syncfs-passes-over-a-loss.md), and on 6.12 [overlapping calls miss a failure](bugs/overlapping-syncfs-misses-the-error.md).
On 7.3 a paused daemon's mount and a dead one's could be unmounted. A job whose namespace has the last copy of a mount cannot end while that mount's daemon is paused.
