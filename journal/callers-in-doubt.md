# A caller that the daemon cannot see is refused

**In force** since release 0.6. It replaces what [the self-test's page](self-test.md) says of containers.

**Problem.** The daemon reads from `/proc` what FUSE's requests leave out. Release 0.5 guessed where it could not look, and each guess had a case that lost data or answered wrongly. Eleven of its known issues named programs outside the daemon's container.
A look that failed also passed for "nothing there": [one mapped file's name](bugs/failed-look-passes-for-nothing.md) switched off the guards on io_uring.

## Programs outside the daemon's PID namespace

The kernel gives all their requests the thread id 0.

| option | verdict |
|---|---|
| Serve them, and guess from the order of requests | Release 0.5. Its guesses about truncations, appends, listings, twins and working directories took about 350 lines, by the study's count. |
| Refuse only writable opens and locks | By the study, five known issues would have stayed. |
| Serve a descriptor that a program inside has opened | Not built. A loop device would work, but its kernel thread sends the same requests as root outside, whose long calls would tear. |
| **Give `EACCES` to all but a look at the root, `statfs`, a sync and a close** | Chosen. Those are what binding and unmounting take. |

The first form refused `fsync` too. A reading of the kernel showed that `io_submit` leaves a sync to a kernel thread, which is outside every container, so programs inside would have failed.

**Cost.** A daemon in a container needs the host's process ids to serve the host, and also to back a loop device.

## An unseen write at an outdated size

The kernel sends an append by `RWF_APPEND` as a plain write at its cached size.

| option | verdict |
|---|---|
| Refuse it if it meets data, or if a ring or the descriptor's history shows an append | Release 0.5. A hole, an unreadable ring or a racing `stat` defeated it. |
| Refuse it unless a hint shows a named offset, and compare with the kernel's present size | The first step. A `stat` between the append's offset and its request still hid it. |
| Count every size between the least and the greatest that the kernel may hold | Not built. Without a hint, a lone writer's overwrites would be refused. |
| **The same refusal, at each size that the kernel has held since the inode was last locked** | Chosen. It needs no history of a descriptor. Under `O_APPEND` any other offset shows `RWF_NOAPPEND`, with no look at a ring. |

The first open for writing also rules out older sizes. Otherwise a job that rewrites another node's closed file would be refused on every kernel before 6.10.

**Cost.** Where the ring cannot be read, a write that names such a size gets `EAGAIN`, also after an `fstat`. That open, and an unseen write, take one look at the kernel's size if another node has changed it. Neither was timed.

## A long unseen read

[The proof that no cure exists](bugs/long-read-torn.md) missed that an error ends one long read short, with the part that it has.

| option | verdict |
|---|---|
| `EINTR` twice if the file has changed anywhere since the thread's full request | The study's form. Not built: each reader in order would be interrupted beside any writer. |
| Compare only the previous request's bytes | Not built. A read could show a later write and miss an earlier one. |
| Compare extents alone | Not built. A commit moves bytes without changing them. |
| **Compare the extents of all that the thread has read in a row, and read again only what has moved** | Chosen. |

**Cost.** Each such request is hashed once, which was not timed. A program that reads in order by io_uring, in calls that fill whole requests, gets `EINTR` twice if bytes that it has read are overwritten.

## The self-test

It tried three of nine activities. Three of the rest are hard to try: a 32-bit listing needs a 32-bit program, `sync` would flush the whole node, and io_uring may be switched off.
The first two now go by the call's number, which no kernel changes. The third is turned round: the daemon looks for a plain read, and guards all others. The test tries the seven that are left, and passes on Linux 6.1 and 7.3.
