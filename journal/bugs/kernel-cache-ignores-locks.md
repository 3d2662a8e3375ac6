# A mount with `kernel_cache` wrote from old pages

Rank 1. Breaks P13, P42. Fixed.

**How it showed.** With one mount on `kernel_cache`, 10 of 10 SQLite databases lost a committed row. No fault.

**Cause.** Its writers went through pages that no lock refreshed.

**Fix.** The option implies `ro`. The kernel does not ask before a remount, so the daemon refuses changes too, with `EPERM`.

**Test.** `a_kernel_that_may_cache_changes_nothing_even_after_a_remount`.

**Cost.** Such a mount can no longer be written, even if it says `rw`.
