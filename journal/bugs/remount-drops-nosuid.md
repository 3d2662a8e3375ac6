# A remount dropped `nosuid` and `nodev`

Rank 1. Breaks P52. Fixed.

**How it showed.** With the guide's line in fstab, a remount to `ro` and back let nobody run a setuid program as root.

**Cause.** The kernel clears every flag that a remount does not give again, and mount(8) took the flags from fstab.

**Fix.** The helper passes the flags that the mount has, and no others. It refuses an argument that it does not know, behind which
options were lost. The package also installs it as `mount.fuse.shoal`, which mount(8) looks for when fstab has no line.

**Test.** `the_helper_drops_no_restriction_and_succeeds_only_with_the_mount_that_was_asked_for`.

**Cost.** None.
