# `sendfile` gives short or old bytes

Rank 2. Breaks P5, P28, P30. Given up.

That goes for what is left, below. The rest is fixed.

**How it showed.** `sendfile`, `splice` and `copy_file_range` stopped short on a descriptor that had just been opened, beside another node's append or, with `single_user`, after its `close`. Through a descriptor that stayed open for writing they gave old bytes.

**Cause.** They go by the kernel's size and pages, on direct descriptors too. An `open` could put the size right only through some program's descriptor, and there may be none.

**Fix.** The daemon opens the inode by its number (`open_by_handle_at`). So an `open`, `stat`, `fsync` or lock leaves the size and the pages right. The preload library makes an `fstat` before each of the three calls, if the descriptor is open to read and write.

From level 3 on, a mount that has pages of a file that is open to read and write tells its shard so twice a second. Every write lock tells of such mounts. A write under it is committed, and returns only once they have put their size and pages right.
So do an `fsync`, a `close` and a truncation. The first fetch of a page waits until the kernel has the file's size, which `filemap_splice_read` reads again afterwards. A new leader listens for such mounts for a second before it answers a writer.

Linux's commit 10bd6b329652 passes `sendfile` and `splice` on as reads, which cures both; 6.12.124 has it, and 7.3.0 lacks it. `O_DIRECT` does the same. Neither helps `copy_file_range`.
The test asks the kernel which kind it is.

What is left is for programs without the preload library. In each case the kernel answers from what it has, and no request reaches the daemon.

1. **A call at or beyond the end that the kernel knows, before any page has been fetched,** finds nothing. Only a cure in which every write that extends the file waits for every node that has it open to read and write is possible:
   - Such a descriptor tells nothing of what it will be used for, and at the kernel's end of the file `filemap_splice_read` and `generic_copy_file_checks` return without a request. So the kernel's size must have grown by the time that the write returns.
   - It cannot be kept too large in advance. `SEEK_END` returns the kernel's size (`fuse_file_llseek`), and a `sendfile` may follow at once. And a fetch beyond the true end is filled up with zeros,
     which pass for the file's if any other reply has come meanwhile (`fuse_read_update_size`).
   - Only that node's daemon can change the size, and only a wait tells the writer that it has. The bytes must be committed by then, or the fetch would have to [wait for their writer](mappers-wait-for-each-other.md).

   That was built, by telling the shard at the `open`, and it cured this. It was undone for a worse bug: it breaks P10. Beside a descriptor that another node had opened earlier and never used, a writer was killed after half of an overwrite. The 512 KiB stayed in the file, where without the cure none do.
   It also breaks [the contract](../../docs/use/jobs.md) that writers of disjoint records make nobody commit: 48 mounts made 2,964 writes of 4 KiB in 5 s, in place of 579,676.
   To wait only where a writer commits anyhow would leave the case of a `write`. It was not built: each node would ask about each such file four times a second, so one idle file on 20,000 nodes would take more than its shard has.
2. **A daemon that stands still or is cut off for over a second** allows no cure: either the writer waits for ever, or the old bytes are given.
3. **A truncation that crosses another node's change, if both nodes have such pages,** may show late, and so may that change: by up to half a second. A kernel takes no size during its own `ftruncate` (`FUSE_I_SIZE_UNSTABLE`), so of two that cross, one must return before the other's kernel has its size.
   To wait regardless was built: two waited for each other until they were passed over, in 28 of 35 calls. For the same reason a first fetch waits only a second for the size. Beside an `ftruncate` on its own mount it then gave the old size in 19 of 143 calls, and beside a `write` in 1 of 151.

By reading, a program that links the Rust library makes its own announcements (`File::announce`). If it makes none, its writes show within half a second of their commit.

**Test.** `sendfile_reaches_the_bytes_that_its_open_had_a_writer_commit`, `sendfile_reaches_the_end_of_a_file_that_only_a_mapping_has_kept_open`, `a_sync_waits_until_others_have_dropped_their_pages_and_for_a_silent_one_only_once`,
`no_write_lock_outlasts_the_coming_of_anothers_pages_and_each_later_one_tells_of_them`, `the_first_sendfile_through_a_writers_descriptor_reaches_the_end_that_another_mount_has_made`, `a_cut_by_a_mount_that_has_pages_too_shows_in_sendfile_when_it_returns`,
`a_new_leader_answers_no_writer_before_the_mappers_have_had_time_to_speak`, `sendfile_and_its_like_reach_what_another_mount_has_appended`, and `sendfile_through_a_writers_descriptor_gives_what_a_read_would`, whose first case is expected to fail.

**Cost.** Opening by number takes `CAP_DAC_READ_SEARCH`, and a look at the mount's root. A daemon without it borrows an opener's descriptor, as before.
While another node has such pages, each write or truncation takes a commit and that node's drop: some 40 ms on a very busy machine. The first fetch has the file's writers commit.
Each truncation takes one more round trip. An `fsync` or `close` after a change takes one more round trip, unless its mount has made the file and nobody else has asked about it. It waits for other nodes' drops, and a second for a silent one.
Those nodes lose the changed pages at each foreign commit. After an election, new write locks and those calls wait until the leader is a second old: in 14 failovers 0 to 0.3 s longer than a `chmod`. The `close` of a new file waited no longer. A leader that knows of such pages hands no cache locks over, so its successor's changes wait 1.1 s.
A preloaded call of the three takes one more system call, and a `stat` where it is owed. Two new queries and a new recall, at level 3.
