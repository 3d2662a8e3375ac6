# `shoal migrate` and `undelete` failed between releases, with misleading reasons

Rank 4. Breaks P71. Fixed, and in no release.

**How it showed.** It was a lead from earlier testing (by a model). On a mount of 0.4 the new `undelete` asked for "a mount of release 0.4". On a new mount the old commands spoke of missing rights.

**Cause.** [A cure](migrate-through-read-only-bind.md) had added a call that the old daemon does not know, and that the old commands do not make.

**Fix.** The new commands pass over the old daemon's answer, since the kernel has done the check by then. The new daemon refuses the old commands with `EOPNOTSUPP`, at which the old `undelete` asks for a mount of its own release.

**Test.** `the_new_commands_remove_undelete_and_migrate_through_a_mount_of_the_release_before`.

**Cost.** None.
