# An unseen write at an outdated size gives `EAGAIN`

Rank 4. Breaks P27. Given up.

[A write in doubt is now refused](../callers-in-doubt.md#an-unseen-write-at-an-outdated-size). So this is the price of every ring that the daemon cannot read, which `a_write_of_a_hidden_ring_that_names_an_outdated_size_is_refused_once` requires. The rest of this page tells of release 0.5 and its tests.

**How it shows.** It is the cost of [an earlier fix](append-by-flag.md), which its developer (a model) recorded. Another mount fills a file that this one knows as empty. A program outside the daemon's namespace of process ids writes at offset 0 through io_uring, and its first try gives `EAGAIN`.

**Cause.** Its request is the same to the byte as that of an append by `RWF_APPEND`, and nothing in `/proc` shows its thread. To serve it would let such appends overwrite saved bytes.

**Tried in vain.** Only a second request tells the two apart, and no reply makes the kernel send one. To [answer with 0 bytes](unseen-append.md) gave the program the same `EAGAIN`.

**Test.** `a_write_from_outside_the_daemons_container_that_names_an_outdated_size_is_not_refused`, an expected failure.

**A ring that went during the look** also caused the refusal, in builds between releases 0.5 and 0.6. The daemon listed a process's rings, and could not read one that another thread had unmapped since. It now passes such a ring over.
`no_write_through_io_uring_is_refused_in_its_own_slice_…` had failed 2 runs of 25 at a load of 130, and then passed 60 of 60. `a_write_at_an_outdated_size_is_not_refused_while_other_rings_come_and_go` stages the race: 5 to 9 of its 100 writes were refused before.
