# An open that may create emptied a file that had been renamed away

Rank 1. Breaks P2, P4, P13. Fixed.

**How it showed.** An independent tester of the clients (a model) rewrote a file through a symlink from one Shoal mount into another, and got `ESTALE`. Another node then renamed the file. Seconds later the same thread's `open(O_CREAT | O_TRUNC)` of the old name emptied the renamed file: 5 of 5 times, with no fault. On one mount, a rename of the directory during the first open did the same in 47 of 600 tries.

**Cause.** To save a request, the mount [took such a name for absent](../real-programs.md#guesses). If the create then met a file, the daemon noted that file, and had the kernel walk again. If that walk ended early, the note outlived its call, and answered a later lookup.
The kernel walks again only once for all file systems on a path, so two wrong guesses gave `ESTALE`.

**Fix.** The guess is gone: the name is looked up. The note is gone too, at first for regular files, and [then for symlinks](create-follows-a-removed-symlink.md).

**Test.** `a_create_through_a_symlink_into_another_mount_succeeds_and_spares_what_was_renamed_away`, which failed without the fix. `only_the_first_of_a_directorys_new_files_is_looked_up` tested the guess, and went with it.

**Cost.** On a plain mount, each `open(O_CREAT)` without `O_EXCL` takes a lookup before its create. That includes `fopen` and Fortran's `OPEN` in a checkpoint. Ranks that queue for the directory have theirs made while they wait.
