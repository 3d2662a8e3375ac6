# `mount` took a `single_user` mount for one with limits

Rank 3. Breaks P59. Fixed.

**How it showed.** By reading. Where a directory had a `single_user` mount already, a `mount` without that option succeeded, though no user was then held to a limit.

**Cause.** The helper knew such a mount by its lack of `default_permissions`. [A later fix](moved-directory-parent.md) gave that to every mount.

**Fix.** Such a mount shows `max_read=2147483647` in the table of mounts, which limits nothing, and the helper looks for that too.

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** None.
