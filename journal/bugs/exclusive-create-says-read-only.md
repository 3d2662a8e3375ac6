# An exclusive create of an old name gave `EROFS` on a read-only mount

Rank 3. Breaks P24. Fixed.

**How it showed.** It was a listed departure. Through a read-only bind mount, `open` with `O_CREAT | O_EXCL` of a name that another mount had made gave `EROFS`. ext4 gives `EEXIST`.

**Cause.** The lookup before such a create is [answered "absent" without asking](../like-mount.md#the-lookup-before-a-create), since the create will tell. On a read-only mount the kernel sends no create.

**Fix.** The daemon answers so only if the thread's table of mounts shows this file system, and nowhere as read-only. Otherwise it asks the shard.
A first cure read the table at every create, which doubled a create's time among 2,100 mounts. Now the daemon keeps that of its own namespace until the kernel tells of a change, and for a second at most.
It does not see a read-only mount that is in no table of the thread's, and is reached by a passed descriptor.

A security module that forbids the create still gives its own refusal for a name that exists. Both errors apply then, and POSIX allows either. Only the lookup would tell, and it doubles the time of a plain mount's checkpoint.

**Test.** `an_exclusive_create_on_a_read_only_mount_finds_that_its_name_exists`, `exclusive_creates_read_a_long_table_of_mounts_again_only_when_it_may_have_changed`.

**Cost.** In another mount namespace than the daemon's, each exclusive create through the kernel reads up to 32 KiB of `/proc/TID/mountinfo`. It costs a lookup too if the table is longer,
or after a `chroot` into the middle of a mount there. So it does wherever a mount of the file system is read-only.
