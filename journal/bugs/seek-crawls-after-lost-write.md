# `SEEK_DATA` ran for hours after a refused write

Rank 1. Breaks P53. Fixed.

**How it showed.** In a file with a hole of 1 PiB the call outlived `SIGKILL`, and a rename of that file then held up all renames of the
mount.

**Cause.** With lost writes, or within an unflushed hole, the seek moved one segment for each request.

**Fix.** It goes straight to the next unflushed byte, or to the next committed segment beyond the hole. Through a descriptor that has lost
writes it gives `EIO`.

**Test.** `a_seek_passes_over_an_unflushed_hole_or_lost_writes_in_a_few_requests`.

**Cost.** None.
