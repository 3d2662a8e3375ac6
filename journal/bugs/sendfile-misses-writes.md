# `sendfile` gives short or old bytes

Rank 2. Breaks P5, P28, P30. Partly fixed.

**How it showed.** `sendfile`, `splice` and `copy_file_range` stopped short on a descriptor that had just been opened, beside another node's append or, with `single_user`, after its `close`. Through a descriptor that stayed open for writing they gave old bytes.

**Cause.** They go by the kernel's size and pages, on direct descriptors too. An `open` could put the size right only through some program's descriptor, and there may be none.

**Fix.** The daemon opens the inode by its number (`open_by_handle_at`). So an `open`, `stat`, `fsync` or lock leaves the size and the pages right.

From level 3 on, a mount that has pages of a file that is open to read and write tells its shard so twice a second. Every write lock tells of such mounts. A write under it is committed, and returns only once they have put their size and pages right.
So do an `fsync`, a `close` and a truncation.

What is left is a descriptor through which no page has been fetched yet, a daemon that stands still for over a second, and half a second after the first fetch, a failover, or a truncation on a mount that has such pages too. The kernel then answers from what it has (`filemap_splice_read`, `generic_copy_file_checks`), and no request reaches the daemon.
A daemon that stands still allows no cure: either the writer waits for ever, or the old bytes are given. To wait in every `ftruncate` was tried, and failed: a kernel takes no size during its own, so two waited for each other in 28 of 35 calls.

The first use allows no cure in which a write that extends the file does not wait for every node that has it open to read and write:

- Such a descriptor tells nothing of what it will be used for, and at the kernel's end of the file `filemap_splice_read` returns without a request. So the kernel's size must have grown by the time that the write returns.
- It cannot be kept too large in advance. `SEEK_END` returns the kernel's size (`fuse_file_llseek`), and a `sendfile` may follow at once. And a fetch beyond the true end is filled up with zeros,
  which pass for the file's if any other reply has come meanwhile (`fuse_read_update_size`).
- Only that node's daemon can change the size, and only a wait tells the writer that it has.

That was built, by telling the shard at the `open`, and the first `sendfile` was then whole. It was not kept. Every write to a file that two nodes have open was then committed and woke all the others, against
[the contract](../../docs/use/parallel-io.md) that writers of disjoint records make nobody commit. Four mounts made 1,004 writes of 4 KiB in 6 s, in place of 117,997, on a very busy machine. The work grows with the square of the nodes.
To wait only in writes that extend the file would not spare ranks that fill a new one.

**Test.** `sendfile_reaches_the_bytes_that_its_open_had_a_writer_commit`, `sendfile_reaches_the_end_of_a_file_that_only_a_mapping_has_kept_open`, `a_sync_waits_until_others_have_dropped_their_pages_and_for_a_silent_one_only_once`,
`no_write_lock_outlasts_the_coming_of_anothers_pages_and_each_later_one_tells_of_them`,
and `sendfile_through_a_writers_descriptor_gives_what_a_read_would`, whose first case is expected to fail.

**Cost.** Opening by number takes `CAP_DAC_READ_SEARCH`, and a look at the mount's root. A daemon without it borrows an opener's descriptor, as before.
While another node has such pages, each write takes a commit and that node's drop: some 40 ms on a very busy machine. The first fetch has the file's writers commit.
Each truncation takes one more round trip. An `fsync` or `close` after a change takes one more round trip, unless its mount has made the file and nobody else has asked about it. It waits for other nodes' drops, and a second for a silent one.
Those nodes lose the changed pages at each foreign commit. Two new queries and a new recall, at level 3.
