# `sendfile` can miss a store that was just made

Rank 2. Breaks P32, P33. Given up.

It came with [the twin](../twins.md), and shows only on kernels without commit 10bd6b329652, which passes `splice` on as a read. Linux 6.12.124 has that commit, and 7.3.0 lacks it.

**How it shows.** A program stores into a mapping and sends that page, again and again, with no other call between. `sendfile` soon gives the store before the last. Nothing is lost. So it goes with `splice` and `copy_file_range`.

**Cause.** `fuse_splice_read` uses the pages of the file's own inode, and the mapping those of its twin. No request tells the daemon of a store, or of a `sendfile` whose pages are there.

**What is done.** A fetch for `sendfile` has the twin written back first. If the twin has those pages, the copy goes after 2 ms, and before any `msync`, `fsync`, `stat`, `open`, `close` or lock returns.
A fetch for the twin drops the copy too. The preload library makes an `fstat` before the three calls, if the descriptor is open to read and write. `O_DIRECT` takes no copy.

**Why no more.** By reading: a copy that is dropped with its reply is gone before its reader wakes, and that one asks again. To drop the twin's page in its place would tell of the next store,
but a `cp` of a file would then lose what a job was [putting into it](read-into-mapping.md).
No other request can come between: `filemap_splice_read` asks nothing about pages that it has, and `fuse_page_mkwrite` nothing about a store. `fuse_splice_read` uses the twin only for a descriptor without `FOPEN_DIRECT_IO`, whose reads would then come from the kernel's cache too.
[The refusal of release 0.6](../splices.md) does not reach this: no other node takes part, and the call that goes wrong sends no request. Only to refuse the call before it would help.

**Tried in vain, for 0.6** (00ac3570). A study would refuse that earlier call whenever the node has the file open for writing, which takes two calls from fsx. The narrowest form that we found refuses it only while its pages are mapped.
The fetch has the twin written back, and evicts its pages by `POSIX_FADV_DONTNEED`, which spares mapped and pinned ones. If all are gone, the next store must fetch its page, and so drops the copy. If one stays, the fetch gives `EINVAL`.

| 300 calls of `sendfile`, one run each, dev build on a busy machine | without | with |
|---|---|---|
| A store before each, in a mapping that stays | 298 stale | all `EINVAL` |
| A store before each, in a mapping that has ended | all right | all right |
| A writable mapping that only loads | all right | all `EINVAL` |
| A read-only mapping of an `O_RDWR` descriptor | all right | all `EINVAL` |
| fsx, 3,000 operations | passed in under 40 s | had not ended after 100 s; not traced |

So the trial ended the stale bytes, but it refused 600 calls that were right. A program that keeps an index mapped and sends from it would fail for good. No request tells a mapping that will store from one that will not, so the refusal cannot be narrowed by that.
To refuse only where the fetch finds unsaved stores was not built. By reading, the kernel asks again and then finds none, and a store after a clean fetch is still missed.

**Test.** `sendfile_gives_what_has_been_stored`, whose last case is expected to fail.

**Cost.** A slow `sendfile` of pages that are mapped to be stored into fetches them more than once.
