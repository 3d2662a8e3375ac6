# `link` gave `ENOENT` while its source was being replaced

Rank 3. Breaks P19. Given up.

**How it showed.** Beside a mount that renamed new files onto the source without a pause, 426 of 435 links failed. On ext4 1.5% do.

**Cause.** The kernel looks the source up, and later names it by its inode, which by then has no name.

**Fix.** The daemon answers `ESTALE`, and the kernel makes the call anew, but only once (`retry_estale`). A source that is held, as by `/proc/self/fd`, is then the same inode, and gives `ENOENT`.
If it is another, and has lost its name too, the daemon links whatever has that name, until that works. It applies `fs.protected_hardlinks` to it.

**Given up** is a source that is replaced in both tries, and the second time by another kind of file. `create_new_entry` (`fs/fuse/dir.c`) gives `EIO` for an answer of another kind than the kernel has found, and the link
would be made by then. Whether to follow a new symlink is not in the request either. ext4 gives `ENOENT` after one replacement of any kind (`vfs_link`).

**Test.** `a_link_finds_a_source_that_is_replaced_now_and_then`, `a_link_finds_a_source_that_is_replaced_without_a_pause`, `a_link_of_a_descriptor_never_takes_the_file_that_has_replaced_its_own`.
Expected to fail: `a_link_finds_a_source_that_keeps_changing_its_kind`, which holds each try up in a paused mount and replaces the source meanwhile.

**Cost.** A link that fails with `ENOENT` is tried twice. One that keeps losing the race keeps trying [for 30 s](link-retries-unbounded.md), with its target's directory locked on its node.
