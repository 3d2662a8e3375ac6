# A process that had lost its lock could still store through a mapping

Rank 1. Breaks P45. Fixed.

**How it showed.** It mapped a counter, stored a stale value and called `msync`. That wiped its successor's update, with no error.

**Cause.** The fence goes by the calling thread, and pages are written back in nobody's name.

**Fix.** A descriptor that can be mapped to store is marked if a fenced process opens it. One from before the eviction is marked if its
opener is fenced, or a holder of a lost lock has the file open; that is looked into when a page is first fetched or written back. While a
marked descriptor is open, each write-back of its file fails. The preload library's opens end in the kernel's, so they are covered.

**Test.** `a_process_that_lost_its_lock_stores_nothing_through_a_mapping`.

**Cost.** Other processes' stores into that file on that mount fail too, with `EIO`, until the descriptor is closed. A process that has let
go of the lock must open the file again to map it.
