# An unseen write with `RWF_NOAPPEND` was appended

Rank 2. Breaks P33. Refused in 0.6, but at exactly an outdated size. Found by an independent tester of the clients (a model).

**What is left today.** An io_uring write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, names exactly a size that another node has outdated. It is appended if the daemon cannot read the ring, or if the ring also holds an append. The request then equals an append, which P29 forbids to refuse.
The expected failure is `a_write_that_declines_to_append_at_an_outdated_size_is_not_appended_though_its_ring_is_hidden`.

**Containers are no trigger any more,** since a caller that the daemon cannot see is refused. [At any other offset the write is refused too](../callers-in-doubt.md#an-unseen-write-at-an-outdated-size): an offset that the kernel has not held as its size shows the flag, whether or not the ring can be read.

## In release 0.5

The tests that are named below are those of that release.

**How it showed.** A program rewrote a log's header through io_uring, on a descriptor with `O_APPEND`. The write succeeded, and its bytes were at the log's end.

**Cause.** `fuse_write_flags` sends only the descriptor's flags, and the daemon went by those.

| cure | outcome |
|---|---|
| Write at the offset that the ring names | Not built. The entry may be an old one, and an append would then overwrite data. |
| Refuse each append whose offset is not the kernel's size | Not built. A `stat` can change that size while an append is on its way, as `an_append_by_flag_from_outside_the_daemons_container_overwrites_nothing_beside_a_stat` shows. A shared log's plain appends would fail. |
| **Refuse it if the ring or the batch shows the flag too** | Chosen. |

**Fix.** Such a write gives `EOPNOTSUPP` and changes nothing, as on every file system before Linux 6.9. `pwritev2` takes the flag as before.

**Tests.** `a_write_through_io_uring_that_declines_to_append_is_not_appended` and `a_write_that_declines_to_append_is_not_appended_beside_another_of_its_batch` failed without the fix.

**Left in 0.5.** The write was still appended for a caller outside the daemon's container, which had an expected failure. By reading, so it was for a ring that the daemon cannot read or whose entry is reused, and [at the kernel's outdated size](noappend-at-an-old-size.md) if the ring also holds an append.

**Cost.** An unseen append to a file that others change takes a look at its program's rings.
