# A preloaded retry fails for a loss that has been reported

Rank 4. Breaks P35. Open.

**How it showed.** An independent tester of the newest fixes (a model) saved a file again after `close` had reported its loss. With the preload library, `shoal_open` or `creat`, `fsync` gave `EIO` 10 of 10 times, though the new bytes were saved.

**Cause,** by reading. The mount takes every open that it has not seen come by name for a gateway's `open_by_handle_at`. It sees neither a handoff nor `creat` so.

**Fix.** None is in this release. The mount could trust those two.

**Test.** None.
