# Three kinds of long read could mix two writes

Rank 2. Breaks P39. Fixed in 0.6, but for an unseen vector of tiny pieces.

The proof below is wrong: [a long unseen read now ends short](../callers-in-doubt.md#a-long-unseen-read), which `a_long_read_through_io_uring_shows_one_write` tests.
A request of under 340 KiB is still taken for a whole call, or every small read in order could be interrupted. Its expected failure is `a_read_of_tiny_pieces_through_io_uring_shows_one_write`. The rest of this page tells of release 0.5 and its tests.

**How it showed.** The developer of [an earlier fix](long-read-is-torn.md) (a model) listed them. Each tears every time if a page of its buffer comes from a paused mount, and the file is overwritten meanwhile.

| read | cause | fix |
|---|---|---|
| A vector of over 256 tiny pieces | To spare small reads a look into `/proc`, it was made only in a file that had changed since its open. | That shortcut is gone. |
| One that stalls for over 45 s | Its snapshot expired, or lost its objects, and was taken anew. | The snapshot lasts while its thread is in the call. It is taken anew only if the file has not changed. Otherwise the read ends short, with the part that it has. |
| Over 1 MiB by io_uring or a 32-bit program, or from outside the daemon's namespace of process ids | Nothing shows the call's length. | None. |

**Why the third has no cure.** `fuse_direct_io` sends a call's pieces one after another, with no mark on the last, and a read holds no lock that a barrier could wait for.
So one read of 2 MiB sends the same requests as two reads of 1 MiB. If a write returns between them, P39 wants the old bytes for the one, and P30 the new bytes for the other.
A refusal would serve both, but would fail every such program that reads a file in order beside a writer. A ring's entry shows the length, but it may be an earlier call's, and is not there for the other callers.

**Test.** `a_read_of_tiny_pieces_shows_no_part_of_the_first_write_since_its_open`, `a_read_that_stalls_for_longer_than_the_readers_grace_shows_one_write` and `a_snapshot_whose_objects_are_collected_gives_none_of_a_later_write`.
The expected failure is `a_long_read_through_io_uring_shows_one_write`.

**Cost.** Every read of 256 bytes or more that ends within its file now takes a look into `/proc`, unless the preload library serves it. That was not timed.
