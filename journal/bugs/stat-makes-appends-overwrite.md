# A `stat` made appends by `RWF_APPEND` overwrite another node's records

Rank 1. Breaks P13, P29. Fixed.

**How it showed.** An independent tester that kept a record (a model) had two nodes open a log, append by `pwritev2`, sync and close, beside a `stat`. With no fault, 53 of 155,612 synced records were gone. After an eviction, 22 of 30 logs lost records.

**Cause.** A file's only writer spared itself the look at a call's flags if the offset was not the size last sent to the kernel. That was a guess: the kernel can hold an older size, since it discards a reply that a write has overtaken. The check of unseen writes likewise took a sole writer's kernel to have the true size.

**Fix.** The guess is gone. The look is spared only for a write at the file's true end, or for a `write` or `pwrite`, which have no flags. An unseen write at the kernel's size is checked for a sole writer too.

**Test.** `appends_by_flag_after_an_eviction_overwrite_nothing_though_others_look_at_the_size` and `an_append_by_flag_through_io_uring_after_an_eviction_overwrites_nothing`. Both failed without the fix.

**Cost.** Each write of a sole writer that is not at the file's end takes a look at its thread's registers.
