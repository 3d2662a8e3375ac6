# `mount -t shoal` succeeded over a mount with other options

Rank 2. Breaks P59. Fixed.

**How it showed.** The developer of [the last cure](mount-helper-false-success.md) (a model) listed it as left. In the test, `ro` passes over a mount that hides changes for 5 s.

**Cause.** The helper went by the kernel's table, which omits the daemon's own options.

**Fix.** The daemon shows those in an extended attribute, and the helper has `shoal mount` compare them. A mount of 0.4 cannot tell, and passes with a warning.

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** An unknown option now fails over an existing mount too.
