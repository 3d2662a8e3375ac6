# `shoal undelete` passed Landlock

Rank 1 (model-labelled), as [the socket's hole](preload-socket-passes-sandbox.md) was. Fixed in 0.6. Found by a tester (a model).

**How it showed.** A user's program ran under a Landlock rule that forbade every change. Its `shoal undelete` brought a deleted file back.

**Cause.** The daemon restores names for an `ioctl`, and no security module sees those names.

**Fix.** A user is refused who has `no_new_privs` or a confined SELinux domain. Landlock's rules do not show in `/proc`, but a user can set them only under `no_new_privs`, or in a user namespace, where undelete was refused already.
Root needs `CAP_SYS_ADMIN`, and is not held to a sandbox, as at the socket. The daemon does not look for an AppArmor profile, nor can it see a rule that root has set before it became a user.

**Test.** `a_user_whom_landlock_forbids_to_make_files_undeletes_none`.
