# A mount of a subdirectory gave `ESTALE` for every path once that was moved

Rank 2. Breaks P22. Fixed.

**How it showed.** Another client moved the directory of a `subdir` mount to another parent. No path on that mount worked any more. Nor did
relative paths in a directory that had left such a mount, or gone under another mount.

**Cause.** The cure of [moved-directory-parent](moved-directory-parent.md) walked to the new place from a mount point, and there was no way.

**Fix.** It walks from the file system's root, which it opens by its file handle in a private copy of the mount.

**Test.** `a_mounted_subdirectory_works_on_when_it_is_moved_and_so_does_what_leaves_it`.

**Cost.** A copy of the mount for each try at a move.
