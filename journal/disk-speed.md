# An object server as fast as its disk

**In force,** but a server [has four network threads again](streams.md).

## The problem

1 TB/s under 8+2 takes 4.2 GB/s from each of 300 servers. From the customer's measurements of c160246, one
took 1.1: its only writer wrote 4 MiB, synced, and only then went on, and 59% of its CPU was the page cache.
The aim is 85% of what fio gets from the same disk, for at most 0.5 CPU-seconds a GB.

## Several batches in flight

| Option | |
|---|---|
| Several writes into one segment | Batches end out of order, so a start could no longer say that only the last may be torn. And ext4 lets one direct write at a time extend a file. Not built. |
| io_uring | Sites turn it off, and a blocked thread for each 4 MiB costs little. Not built. |
| **A segment for each batch in flight** | The rule for recovery stays as it was, file by file. |

A second batch starts only once it is full, so a trickle of small puts still shares syncs and one segment.
Two puts of one fragment can now be in flight at once. The first to be synced stays, and the other is punched.

## Direct I/O without a copy

Direct I/O wants memory that is aligned as the file is. The first version copied each batch into an aligned
buffer, and that copy was the largest item in the profile: 24%, against 20% for receiving the bytes.

A payload follows a head whose length the receiver does not know beforehand, so it cannot be received to *begin*
on a page. But it can be made to *end* on one, since the frame's length comes first. So large frames are now placed that way,
and a record has its padding before the fragment and no longer behind it. The two then agree on every page but the
first, and only that one is copied. It costs no space, and copying fell to 3% of the profile.

The first try moved the frame while the small frames before it were still in the buffer. The test of payloads
of every size hung, and the benchmark, whose frames were all large, had noticed nothing.

Checksums were the next 18%: the library used only the vectors that every x86 has. Blocks are now summed by one
that picks AVX2 at run time.

Reads still go through the page cache, but find nothing there that was only written. A program that reads its
checkpoint straight back now waits for the disks.

## Measured

`cargo run --release -p shoal-object --example one_server -- DIR --fragments 8192 --bytes 1048576`, over loopback, on a
quiet virtual machine (AMD EPYC, ext4 on a virtio disk). The CPU is all of the server's process, receiving included.

| | GB/s | CPU-seconds a GB | Puts of 12,000 bytes a second (one run) |
|---|---|---|---|
| one batch, page cache (be0a455) | 0.27, 1.15, 1.39 | 3.65, 0.91, 0.77 | 33,000 |
| eight batches, direct (A below) | 3.63, 3.66, 3.62 | 0.55, 0.56, 0.53 | 112,000 |

The 0.27 was that machine's first run, and is not explained.

That still missed the limit on CPU. Three changes were tried on d423a60, each on top of the last. On another such
machine, three rounds of 12 GiB, in turn with fio:

| | GB/s | CPU-seconds a GB |
|---|---|---|
| fio, direct, 8 jobs, `fdatasync` after each 4 MiB | 1.94, 1.59, 1.56 | |
| fio, direct, `libaio` at depth 32, one sync at the end | 2.01, 1.52, 1.98 | |
| A: a further batch from 1 MiB on, four network threads | 3.60, 2.63, 2.77 | 0.63, 0.58, 0.56 |
| B: only full batches | 3.23, 3.08, 2.50 | 0.56, 0.55, 0.56 |
| **C: two network threads** (kept) | 3.56, 2.81, 2.56 | 0.485, 0.506, 0.494 |
| D: four batches in flight | 2.91, 2.62, 2.52 | 0.48, 0.51, 0.52 |

So the limit on CPU is met in the median, with no margin. In B, 23% of it was the kernel's copy from the socket, 12% the
frame's checksum, 9% the blocks', and about 17% waking threads. Keeping freed memory from the kernel changed nothing (0.54).

Every variant beat fio, which says more of this virtual disk than of the server; we did not find out why. **4.2 GB/s was
never seen**, and no real disk or network was tried. Whether two threads can receive that much is open.

## Two tests that were wrong

The tests of mending took the growth of a server's files for the sign that rot had been mended, which held
while all fragments shared one segment. Now a segment whose fragments have all been mended is removed, and
`scrub_mends_rot_that_nobody_has_read` waited in vain. Both now look for the very bytes that they flipped.

## From 12 servers to 48

Each server had a virtual machine of one core, whose disk was capped at 16 MiB/s. There were three relays, and two clients for every
three servers, each with three ranks of 128 MiB (`shoal bench bandwidth`). Every byte was read back. Under 8+2 the disks allow 154 MiB/s on 12, and 614 on 48.

| MiB/s written | 12 servers | 48 | of linear |
|---|---|---|---|
| 9bf99ff | 138 | 390, 376, 374 | 69% |
| a larger window of credit | | 301, 302 | |
| slow is thrice the upper decile | | 433 | |
| **both** | 146 | **528, 564** | **91%, 97%** |

The disks held equal shares, and filled at 72% of their cap. Every relay's window stood at its floor of 16 MiB, with a line behind it. That was
the whole story, we thought, and made the floor grow with the disks. It got *slower*.

The kernel's counters showed why, where the sizes of the files had hidden it: each disk wrote 575 MiB to keep 320. A server counted as slow at three times
the median answer. Among many busy servers that are all well, queues differ by chance, and if their waits are exponential one in eight is that long.
An object has ten, so most were written twice, out of the 64 rewrites that a client starts with. The narrow window had only kept the queues short
enough to hide some of that. With twelve servers every object is on nearly all, so their queues move together, and our test of saturation had twelve.

Now the yardstick is the upper decile of the *other* servers' answers. A server that has stopped is gone around as soon as before on an idle cluster, and later on a busy one.
