# An exclusive create of an old name gave `EROFS` on a read-only mount

Rank 3. Breaks P24. Fixed.

**How it showed.** It was a listed departure. Through a read-only bind mount, `open` with `O_CREAT | O_EXCL` of a name that another mount had made gave `EROFS`. ext4 gives `EEXIST`.

**Cause.** The lookup before such a create is [answered "absent" without asking](../like-mount.md#the-lookup-before-a-create), since the create will tell. On a read-only mount the kernel sends no create.

**Fix.** The daemon answers so only if the thread's table of mounts shows this file system, and nowhere as read-only. Otherwise it asks the shard.

A security module that forbids the create still gives its own refusal for a name that exists. Both errors apply then, and POSIX allows either. Only the lookup would tell, and it doubles the time of a plain mount's checkpoint.

**Test.** `an_exclusive_create_on_a_read_only_mount_finds_that_its_name_exists`.

**Cost.** Each exclusive create through the kernel reads `/proc/TID/mountinfo`. Where any mount of the file system is read-only, or after a `chroot` into the middle of a mount, it costs a lookup too.
