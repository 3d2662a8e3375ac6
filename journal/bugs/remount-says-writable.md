# `remount,rw` succeeded on a mount that takes no writes

Rank 4. Fixed.

**How it showed.** An independent tester (a model) remounted a `kernel_cache` mount. It showed `rw`, and a create gave `EPERM`.

**Cause.** The helper changed the kernel's flag without asking the daemon.

**Fix.** It [asks the daemon](mount-helper-ignores-options.md) first. Where fstab has `kernel_cache`, a remount still succeeds and leaves the mount `ro`, since mount(8) passes `rw` whether or not it was asked for.

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** A mount must answer to be made writable.
