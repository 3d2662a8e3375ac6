# A `stat` missed synced bytes beside a truncation

Rank 2. Breaks P30. Partly fixed.

**How it showed.** 185 of 300 `stat`s gave an old size, beside an `ftruncate` through a descriptor whose opening thread had ended.

**Cause.** Linux 7.3 then caps the answer at its own size. To put that right the daemon needed a descriptor, and looked only among the caller's and the openers'.

**Fix.** It opens the inode by its number, which needs nobody's descriptor.

A cure without capabilities seems possible, and is not built: the daemon would show itself the inode under a private name in the mount's root, as it does for a preloaded create, and open that with `O_PATH`.

**Test.** `a_stat_finds_that_end_also_if_no_living_thread_has_opened_the_file`.
Expected to fail: `a_stat_finds_that_end_though_the_daemon_may_open_no_inode_by_its_number`.

**Cost.** That takes `CAP_DAC_READ_SEARCH`. A daemon without it is as before.
