# Long appends of one `io_submit` land at a file's old size

Rank 2 (model-labelled). Breaks P27 and P29. Fixed in 0.6. Found by an independent tester of the newest fixes (a model).

[A write in doubt is now refused](../callers-in-doubt.md#an-unseen-write-at-an-outdated-size). `appends_of_two_lengths_and_megabytes_land_at_the_end_or_are_refused` tests that.
So does `an_append_by_flag_is_refused_beside_a_write_of_its_length_at_the_old_end_of_an_emptied_log`, for a case of short writes that a tester found. The rest of this page tells of release 0.5 and its tests.

**How it shows.** Another node empties a log. One batch then has two `RWF_APPEND`s, of 2 and 3 MiB. Both succeed, behind 100,000 zeros, in 5 of 5 runs. Under `O_DSYNC` and beside another appender, such records are also torn.

**Cause.** The daemon cannot tell which of the two a request belongs to, so the call is [unseen](unseen-append.md). The check of an unseen append's place looked only at rings.

**Tried.** That check now reads a batch too. It refuses with `EAGAIN` if the file has grown, or if the appends are short and have many buffers. It did not cure the tester's first case: by reading, a write of several full requests is checked only if it begins inside the file.

**Test.** `appends_of_two_lengths_and_many_buffers_land_at_the_end_or_are_refused` fails without that part. `appends_of_two_lengths_and_megabytes_land_at_the_end_or_are_refused` is expected to fail. No tester has attacked the change.

**Cost.** After another node's truncation, each such append of a batch can give `EAGAIN`.
