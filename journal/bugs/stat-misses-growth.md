# A `stat` missed synced bytes beside a truncation

Rank 2. Broke P30. Fixed.

**How it showed.** 185 of 300 `stat`s gave an old size, beside an `ftruncate` through a descriptor whose opening thread had ended.

**Cause.** Linux 7.3 then caps the answer at its own size. To put that right the daemon needed a descriptor, and looked only among the caller's and the openers'.

**Fix.** It opens the inode by its number, which needs nobody's descriptor.

That takes `CAP_DAC_READ_SEARCH`, and a daemon without it [refuses a writable mount](../self-test.md).

**Test.** `a_stat_finds_that_end_also_if_no_living_thread_has_opened_the_file`.
`a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it`.

**Cost.** Only root can make a writable mount.
