# Refusing a splice

**In force.** A fetch for `sendfile` gives `EINVAL` only where another node's cut meets a change by its own node.

## The problem

On Linux 6.5 to 7.3.0, `sendfile`, `splice` and `copy_file_range` read from the inode's pages. The kernel fills a short fetch up with zeros, so a fetch that found a cut waited until the kernel had the smaller size.
But an append leaves the kernel at the end that it had named, and no size is taken during an allocation or a truncation. So calls [gave zeros](bugs/sendfile-gives-zeros-beside-appends.md), [stalled appends](bugs/sendfile-stalls-a-rotated-log.md), or gave `EINTR`.

## The options

The trial appends every millisecond on the sending node, and cuts every 50 ms on another. These are dev builds at a load of 85 to 140 on 32 cores.

| option | calls | with zeros | slowest append | outcome |
|---|---|---|---|---|
| Release 0.5 | 257 in 12 s | 1 | 2.0 s | |
| Refuse every fetch | | | | A study (a model) found that it breaks overlayfs's copy-up. |
| Refuse while the node has the file open for writing | | | 0.2 s, by that study | It fails servers with no fallback, and fsx must leave out two calls. |
| Refuse where an own change passes another node's cut (0d1c529a) | 6,026 in 3 × 30 s | 1 | 5.9 s | Four fetches still gave up. |
| **The same, and a second probe may join the first** (39d6c647) | 7,355 in 3 × 30 s | 1 | 0.04 s | Chosen. No call was refused. |

The daemon needs no record of who has cut the file. A change that has been made leaves the file at least as long as the end that it named. If a later read finds less, another node has cut it.
The kernel asks again after a failed read-ahead, and the append has returned by then. So programs seldom see the refusal.

## Wrong guesses

- The refusal alone was to end the stalls. But the next append may never reach the daemon: the kernel first waits for the page at its own end, which the fetch holds. The fetch waited for a probe's lock, and that probe for the fetch's pages.
- The refusal was to replace the wait for the size. A node that only reads needs that wait, and must not be refused. So the code has grown.
- A node's own cuts put zeros into 35 of 6,103 calls, as the kernel zeroes the cut page in the pipe. A drop of that page before every smaller size (3405340d) hung the mount: each probe left a drop waiting for a fetch, until all 512 threads did.
  Now only a truncation makes that drop. Own cuts then gave zeros in none of 5,563 calls. In that last run 2 of 9,237 calls beside another node's cuts had zeros, and no fetch gave up. Every call of that run once paused for 1 s, the cutter's too.

## What is left

[A recent store](bugs/sendfile-misses-stores.md), [a page in a pipe beside another node's cut](bugs/sendfile-gives-zeros-after-a-cut.md), and [`EINTR` beside a truncation that waits for a silent client](bugs/own-cut-stalls-sendfile.md).
