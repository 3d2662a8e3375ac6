# `mount -t shoal` succeeded without mounting

Rank 2. Breaks P59. Fixed.

**How it showed.** It exited 0 over another cluster's mount, over a writable one when asked for `ro`, and over a dead one.

**Cause.** Any Shoal mount on the directory counted as done.

**Fix.** A mount that is there counts only if it has the configuration, the subdirectory and the restrictions that are asked for,
and answers. Options that the kernel's table does not show, such as `kernel_cache`, were compared only [later](mount-helper-ignores-options.md).

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** `mount -a` may wait a minute for a mount that does not answer, and then fails.
