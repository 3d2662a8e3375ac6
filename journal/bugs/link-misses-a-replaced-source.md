# `link` gave `ENOENT` while its source was being replaced

Rank 3. Breaks P19. Partly fixed.

**How it showed.** Beside a mount that renamed new files onto the source without a pause, 426 of 435 links failed. On ext4 1.5% do.

**Cause.** The kernel looks the source up, and later names it by its inode, which by then has no name.

**Fix.** The daemon answers `ESTALE`, and the kernel makes the call anew. It does so only once (`retry_estale`), so the link still fails if the source is replaced in both tries.
The request does not tell a source that was named from one that is held, as by `/proc/self/fd`, for which `ENOENT` is right. A local disk gives the same
error in the same race (`vfs_link`), only in a shorter time.

**Test.** `a_link_finds_a_source_that_is_replaced_now_and_then`. Expected to fail: `a_link_finds_a_source_that_is_replaced_without_a_pause`.

**Cost.** A link that fails with `ENOENT` is tried twice.
