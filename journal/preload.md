# Past the kernel's directory lock, with a real descriptor

**In force in part:** for `stat`, reads and the walk of an `open`. Since release 0.6 [the kernel makes every create](socket-makes-nothing.md), and the daemon hands no file over.

**The problem.** Through FUSE a create is a lookup and then a create, both under the directory's
lock. Counted at the servers: 2 requests, and with 20 ranks on a mount, 1 in flight. With the
library it is 1 request (C's `open` and `fopen`, and Fortran's `open`), and 20 in flight.
`docs/use/preload.md` says how; this page says why.

## What the program gets back

The usual interception library hands out a make-believe descriptor and replaces every function that
takes one. It cannot replace what the C library calls inside itself, a raw system call, or what a
child does after `exec`. We chose the opposite: the daemon creates the file, and the program then
*fetches* it through the kernel, with an `open` that lacks `O_CREAT` and so takes the lock only
shared. Just the calls that take a path are replaced.

The fetch is not free. To see its price, a throwaway build returned `/dev/null` in its place, which
is the most that a make-believe descriptor could gain. Operations a second, medians of 3, on an
otherwise idle machine (AMD EPYC virtual cores, about 30 µs a context switch): 32 processes on 8
mounts in one directory three levels down, 4 metadata servers, all on 16 cores. The load is a small
C program with mdtest's four phases.

| | create | stat | open + close | unlink |
|---|---|---|---|---|
| the mount alone | 3,952 | 27,606 | 16,601 | 3,186 |
| preloaded | 11,292 | 55,783 | 20,787 | 12,032 |
| preloaded, names relative to the working directory | 12,937 | 53,895 | 27,510 | 12,070 |
| no real descriptor | 15,002 | 51,351 | 43,016 | 12,217 |

So exactness costs a quarter of the creates and half of the opens, on one machine where no network
hides it. The third row shows that over a third of that loss is the kernel's walk to the directory.

- **Wrong guess:** that the walk could hide behind the wait for the shard. `475a756` did it
  meanwhile: 11,596 creates against 11,000, and 21,866 opens against 21,038, with ranges that
  overlap. The cost is CPU for wake-ups, not waiting. `c50e023` took it out.
- So the walk has to be skipped. A thread now keeps the directory open after 32 opens in a row
  there, which makes its fetch that of the third row. It keeps the mount busy, which is why it is
  not done at once.
- Not built: fetching by a magic name in the root. It saves as much, but `/proc/self/fd`, `lsof` and
  `/proc/self/maps` would show the wrong name.

## Who is asking

A socket has two holes that the mount has not. `SO_PEERCRED` names the user, but not whether that
user can reach the mount at all, or only a subtree bound into a container, or only read-only; and
a directory named in a message could be any guessed inode number. Having the program *write a nonce
to an attribute through the mount* closes both, since the kernel makes all its usual checks before
the daemon hears of it. An abstract socket was ruled out by the first benchmark script that we
read: it runs the job in a network namespace of its own.

## mdtest against the peers, at first

Unmodified mdtest 4.1 (`-F -P -N 1`), 32 ranks in one directory, rank r on mount r mod 8, so stat,
read and removal each come from another client than the create. Everything on cores 0-15 of one
machine with one disk, within eight minutes; Shoal's and MooseFS's runs took turns. **The machine's
other 16 cores and its disk were busy with other work** (load 40 to 145), which hurts most the one
system that syncs. Medians of 3, in operations a second, at `c50e023`: before the open directory.

| empty files | create | stat | read | remove | when a create returns, it is |
|---|---|---|---|---|---|
| Shoal, mount alone | 4,024 | 28,552 | 12,040 | 3,457 | synced on 2 of 3 servers |
| Shoal, preloaded | 10,260 | 51,539 | 15,860 | 11,312 | the same |
| Shoal, preloaded, mounts with `-o threads=1` | 12,273 | 66,223 | 19,470 | 12,317 | the same |
| MooseFS 3.0 | 13,261 | 23,722 | 21,333 | 14,236 | in one server's memory |
| GlusterFS 10 | 2,145 | 6,277 | 6,306 | 2,334 | on 3 servers, not synced |
| CephFS 16 | 1,478 | 3,013 | 3,041 | 1,054 | in one server's memory |

| 3,901 bytes | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 3,111 | 30,379 | 13,009 | 3,170 |
| Shoal, preloaded | 5,112 | 47,781 | 14,440 | 11,212 |
| MooseFS | 3,523 | 25,928 | 15,261 | 12,871 |
| GlusterFS | 1,407 | 7,369 | 7,411 | 2,765 |
| CephFS | 1,223 | 1,589 | 2,458 | 996 |

(The peers' durability is from the customer's notes, not measured here.)

**Both targets were missed in that run.** Preloaded creates were 2.5 times the mount's, not 3; and
Shoal was far ahead of CephFS and GlusterFS in every phase, but behind MooseFS in create, read and
remove of empty files. With 32 ranks that each wait for their answer, a rate is a latency, and ours
includes a sync on a disk that three replicas and other work share.

With the open directory, Shoal and MooseFS were run twice more. The first time a whole test suite
shared their cores, and every figure of Shoal's fell by half, `stat` too (5,454 creates against the
mount's 2,971 and MooseFS's 11,679). The second, at load 20 to 37, is the best that we have:

| empty files | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 4,551 | 32,259 | 15,837 | 4,108 |
| Shoal, preloaded | 14,317 | 61,262 | 20,806 | 15,000 |
| Shoal, preloaded, mounts with `-o threads=1` | 13,523 | 63,142 | 24,738 | 15,230 |
| MooseFS | 14,087 | 29,586 | 22,820 | 15,058 |

Creates are now 3.1 times the mount's (3.1 to 3.6 in the three turns). Against MooseFS, `stat` is
twice as fast, create and remove are level, and **read is 9% behind**. What limits it is the fetch:
an open and close is five messages to the daemon, and the kernel may cache nothing.

Earlier, on the idle machine, with the C program in mdtest's place and 3 metadata servers, both held, though
creates only just:

| | create | stat | open + close | unlink |
|---|---|---|---|---|
| Shoal, mount alone | 3,716 | 26,281 | 17,103 | 3,266 |
| Shoal, preloaded | 12,250 | 59,277 | 22,727 | 14,051 |
| Shoal, preloaded, mounts with `-o threads=1` | 13,564 | 67,718 | 30,117 | 15,237 |
| MooseFS | 12,116 | 24,604 | 18,346 | 12,764 |

One thread wins because a thread that is already awake takes the next request. It is not the
default, as it costs a mount about a fifth of its bandwidth.

## mdtest against the peers, once a lone change was faster

The same load at `035d137`, after the work on [the latency of a lone change](latency.md), with 3
metadata servers. All four systems were up together and took turns, three times over. Each cell has
the three turns in order, in thousands a second. Other work shared the machine and its disk.

**On all 32 cores** (Xeon virtual cores; load average 21 to 34, most of it the benchmark's own):

| empty files | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 5.9, 6.3, 5.8 | 49.7, 48.1, 44.9 | 27.3, 28.9, 27.0 | 5.5, 5.8, 5.1 |
| Shoal, preloaded | 14.5, 18.7, 20.9 | 85.2, 82.2, 107.1 | 39.6, 43.7, 46.6 | 14.2, 18.9, 20.9 |
| MooseFS | 14.8, 14.8, 14.0 | 28.8, 26.4, 25.5 | 25.4, 25.3, 23.8 | 16.1, 16.6, 16.3 |
| GlusterFS | 3.7, 3.7, 3.5 | 10.9, 10.8, 10.2 | 10.7, 10.4, 9.6 | 4.2, 4.1, 3.6 |
| CephFS | 1.5, 1.5, 1.5 | 2.9, 2.9, 2.8 | 2.5, 2.9, 2.9 | 1.1, 1.0, 1.1 |

| 3,901 bytes | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 5.3, 5.2, 5.9 | 55.1, 50.9, 51.5 | 30.9, 30.1, 28.5 | 5.8, 5.4, 5.1 |
| Shoal, preloaded | 8.8, 9.8, 9.6 | 102.1, 111.6, 88.7 | 44.1, 45.5, 39.1 | 20.3, 21.9, 16.9 |
| MooseFS | 4.7, 4.8, 4.1 | 32.2, 29.2, 23.6 | 23.1, 23.4, 18.6 | 18.9, 17.6, 14.3 |
| GlusterFS | 2.6, 2.4, 2.2 | 9.6, 10.5, 8.3 | 9.0, 9.6, 7.9 | 3.9, 3.7, 3.4 |
| CephFS | 1.3, 1.3, 1.2 | 1.6, 1.6, 1.4 | 2.4, 2.5, 2.6 | 1.0, 1.1, 0.9 |

By the medians, every aim is met. Preloaded creates are 3.2 times the mount's, and ahead of all three
peers in every phase. The mount alone is 3.9 times CephFS in creates and more in the rest, and leads
in creating 3,901-byte files; that holds in each turn. **The preloaded aims do not hold in each turn:**
the ratio was 2.5, 2.97 and 3.6, and in the first turn MooseFS was ahead in create and remove. Three
turns just before, against MooseFS alone, gave 3.2, 3.3 and 3.3, and the lead in every phase.

**On cores 0-15**, as in the earlier runs (load average 16 to 47). This run came first:

| empty files | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 5.9, 7.1, 5.8 | 38.5, 43.4, 38.2 | 22.4, 25.8, 22.2 | 5.2, 5.3, 5.0 |
| Shoal, preloaded | 14.3, 17.3, 15.4 | 67.2, 86.1, 74.6 | 34.2, 41.6, 35.1 | 15.5, 17.6, 14.2 |
| MooseFS | 14.2, 14.3, 13.8 | 27.5, 29.3, 29.0 | 22.7, 26.4, 23.0 | 13.6, 16.6, 15.0 |
| GlusterFS | 2.3, 2.9, 2.8 | 8.1, 8.9, 9.0 | 5.2, 8.7, 7.5 | 2.1, 3.3, 2.8 |
| CephFS | 0.8, 1.5, 1.2 | 2.1, 2.7, 2.4 | 1.7, 2.4, 2.4 | 0.5, 1.0, 0.9 |

| 3,901 bytes | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 3.1, 5.1, 4.9 | 21.0, 38.0, 38.5 | 16.8, 15.5, 20.8 | 4.0, 4.6, 4.9 |
| Shoal, preloaded | 7.4, 7.9, 7.9 | 70.3, 79.9, 39.4 | 26.7, 30.0, 25.1 | 12.2, 13.5, 16.9 |
| MooseFS | 3.9, 4.0, 4.4 | 30.9, 22.9, 29.2 | 19.4, 16.2, 17.2 | 15.7, 12.5, 16.0 |
| GlusterFS | 1.3, 1.8, 2.0 | 5.8, 7.5, 9.3 | 5.2, 6.0, 7.9 | 1.7, 2.4, 2.9 |
| CephFS | 1.2, 1.1, 1.3 | 1.3, 1.5, 1.7 | 2.2, 2.1, 2.9 | 1.2, 1.0, 1.2 |

**Here the ratio is missed: 2.4, 2.4 and 2.7.** Against MooseFS, the lead in empty creates is 1 to 21%,
remove is level (and behind by the median at 3,901 bytes), and the mount alone lost the first turn of
3,901-byte creates. With 32 changes in flight, 16 cores are most of the limit, while the mount alone,
with 8, is limited by latency and gained more from the same work. Switching off the look-ahead of
`queue.rs` should slow the mount by a sixth and about restore the ratio. We kept the faster mount.

## Once more, with the machine to itself

Both runs above shared the machine, and disagreed. So we made one more, of five turns, at
9ef4463, on all 32 cores with nothing else running. Empty files, in thousands a second:

| | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 6.5, 6.0, 6.2, 6.7, 5.8 | 46 to 57 | 24 to 33 | 4.5 to 6.0 |
| Shoal, preloaded | 21.7, 21.4, 19.4, 19.4, 18.7 | 83 to 112 | 35 to 52 | 17.5 to 22.5 |
| MooseFS | 12.4 to 13.7 | 23 to 27 | 21 to 26 | 14.1 to 16.3 |
| GlusterFS | 3.2 to 3.6 | 9.2 to 10.5 | 8.7 to 9.5 | 3.3 to 4.0 |
| CephFS | 1.2 to 1.5 | 2.0 to 2.8 | 2.2 to 2.9 | 0.9 to 1.1 |

Preloaded, Shoal's worst turn is ahead of every peer's best, in every phase. Its creates were 3.3, 3.6,
3.1, 2.9 and 3.3 times the mount's.

## Again at 503e8a8

Three turns of all four systems, on all 32 cores, in thousands a second. Other work shared the machine and its
disk (load average 37 to 137, falling), and most figures sank from turn to turn, so compare within a turn.

| empty files | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 6.2, 5.6, 4.3 | 52.7, 43.4, 29.2 | 32.7, 24.0, 18.4 | 6.0, 5.1, 4.1 |
| Shoal, preloaded | 20.0, 16.0, 12.8 | 92.8, 70.8, 69.8 | 44.3, 32.7, 34.4 | 18.2, 12.2, 11.8 |
| MooseFS | 14.3, 12.1, 10.4 | 29.4, 22.6, 20.8 | 22.4, 20.2, 17.8 | 13.5, 14.1, 12.0 |
| GlusterFS | 1.8, 2.1, 1.7 | 5.7, 5.8, 5.1 | 5.8, 5.8, 5.0 | 2.1, 2.1, 1.9 |
| CephFS | 1.5, 1.2, 1.1 | 2.9, 2.4, 2.3 | 3.0, 2.1, 2.4 | 1.0, 0.8, 0.7 |

| 3,901 bytes | create | stat | read | remove |
|---|---|---|---|---|
| Shoal, mount alone | 4.4, 3.5, 3.5 | 42.9, 42.7, 31.9 | 25.0, 20.4, 16.6 | 5.1, 4.3, 3.7 |
| Shoal, preloaded | 7.8, 7.1, 7.2 | 80.4, 63.0, 66.7 | 34.7, 22.2, 30.0 | 14.6, 10.4, 13.2 |
| MooseFS | 3.9, 3.5, 3.2 | 26.7, 21.5, 22.1 | 19.7, 15.9, 17.1 | 14.4, 12.6, 12.5 |
| GlusterFS | 1.3, 1.0, 1.1 | 5.7, 4.8, 4.8 | 4.6, 4.2, 4.6 | 1.8, 1.5, 1.7 |
| CephFS | 1.1, 0.9, 0.9 | 1.4, 1.0, 1.1 | 2.4, 2.1, 2.2 | 0.8, 0.7, 0.8 |

The mount alone is at least 3.7 times CephFS in every phase of every turn. In creating 3,901-byte files it led
MooseFS by 11%, 0.1% and 10%: **the second turn is a tie**. Preloaded, it led by 2.0 to 2.3 times. Preloaded
creates of empty files were 3.2, 2.9 and 3.0 times the mount's. **MooseFS removed faster** than the preloaded Shoal
in three of six runs, and than the mount alone in all.
