# A write with `RWF_NOAPPEND` at the kernel's outdated size was appended

Rank 2. Breaks P33. Fixed for `io_submit`, and refused where the ring can be read. Found by an independent tester of the newest fixes (a model).

**How it showed.** 6 of 700 random batches of `io_submit` left wrong bytes. In each, another node had appended, and a write with `RWF_NOAPPEND` named the file's former end. It succeeded, and its bytes were at the new end.

**Cause.** An append of the same batch could explain the request too, so the write was unseen. [The refusal of such writes](ring-noappend-appends.md) spared every request at the kernel's size, since all appends have that offset, and a ring's entry may be an old one.

**Fix.** A write that is shorter than the request is ruled out, which settles some batches. A batch is never old, so the rest give `EOPNOTSUPP` at the kernel's size too. So does a ring's write, unless another entry of its rings could be an append of that length.

Ruling out the longer writes as well would settle most batches. It was not built: a bad address cuts a request short, and its bytes would then go where another write's belong.

**Tests.** `a_write_that_declines_to_append_at_an_outdated_size_is_not_appended` and `a_write_through_io_uring_that_declines_to_append_at_an_outdated_size_is_not_appended` failed without the fix.

**Cost.** A plain append gives `EOPNOTSUPP` too, if its batch has a write with `RWF_NOAPPEND` at the kernel's size that is at least as long.
