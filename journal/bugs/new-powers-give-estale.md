# A thread's first use of new powers gives `ESTALE` through a descriptor

Rank 4. Breaks P50. Fixed in 0.6, and in no release. A tester (a model) found it.

**How it showed.** A thread used the mount, made a user namespace, and at once used its capabilities on a mapped user's file. `fchown`, `fchmod`, `futimens`, `fsetxattr`, `fremovexattr` and `fgetxattr` each gave `ESTALE`. All worked on ext4, and on the mount after a pause of 1.1 s.

**Cause.** The daemon [trusts what it has read of a thread for a second](../ordinary-programs.md#a-user-namespaces-root). If a refusal turns out to rest on that, it answers `ESTALE`, so that the kernel repeats the call. The kernel repeats only calls that have a path.

**Fix.** The daemon repeats those requests itself, since a refused one has changed nothing.

**Other differences from ext4.** The tester compared 26 calls on files of 16 pairs of ids, under eight sets of capabilities. None of the differences gave a power over a file of an unmapped user.

- Fixed: `chown(-1, -1)` of another mapped user's setuid file gave `EPERM`, in spite of `CAP_FOWNER`.
- Fixed: a shard took `CAP_FSETID` for the right to give one's file to any mapped group. A `chgrp` on a mount was refused all the same. The test is `giving_ones_file_to_a_foreign_group_takes_cap_chown_and_no_other_capability`.
- A write or `chown` clears a setgid bit that has no execute bit beside it, in spite of `CAP_FSETID`.
- With `CAP_CHOWN` alone, a `chown` of another mapped user's setuid or setgid file succeeds, and clears those bits. ext4 refuses it.

**Test.** `the_first_use_of_new_powers_may_be_through_a_descriptor`, and the steps of `a_user_namespaces_root_has_its_powers_over_its_own_files_alone`.
