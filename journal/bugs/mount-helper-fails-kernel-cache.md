# `mount -t shoal -o kernel_cache=N` mounted, and said that it had failed

Rank 2. Breaks P59. Fixed.

**How it showed.** The helper exited 32 with "it is mounted already, and not rw", and left the mount there. A remount then showed it as `rw`, though it refused writes.

**Cause.** Two cures met. `kernel_cache` came to imply `ro`, and the helper came to [compare the mount](mount-helper-false-success.md) with what was asked for. mount(8) asks for `rw` by default.

**Fix.** The helper takes `kernel_cache` for `ro`.

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** None.
