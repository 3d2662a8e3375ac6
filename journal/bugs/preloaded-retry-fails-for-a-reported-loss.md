# A preloaded retry failed for a loss that had been reported

Rank 4. Breaks P35. Fixed. No release had it.

**How it showed.** An independent tester of the newest fixes (a model) saved a file again after `close` had reported its loss. With the preload library, `shoal_open` or `creat`, `fsync` gave `EIO` 10 of 10 times, though the new bytes were saved.

**Cause.** The mount took every open that it had not seen come by name for a gateway's `open_by_handle_at`. It saw neither a handoff nor `creat` so.

**Fix.** A handoff is no gateway's. Nor is a call that has a path, or whose kernel stack shows the open of one.

**Test.** `a_program_that_saves_again_by_creat_or_preloaded_is_not_taken_for_a_gateway`.

**Cost,** by counting. One look at the kernel stack for each writable open by handle, by `creat`, or by a 32-bit program.
