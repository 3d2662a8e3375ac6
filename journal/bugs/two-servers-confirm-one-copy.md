# With one of two object servers down, a write is confirmed with one copy

Rank 1. Breaks P61. Not reached. Found by a developer (a model), by reading, beside [the same fault of larger pools](write-beside-full-disks-keeps-one-parity.md).

**How it shows.** A pool has two servers, and one is down. A write is stored on the other, and the second copy is left to repair. If that disk is lost before the first server has caught up, so is the write.

**Cause.** Two promises conflict at this size: that Shoal works around a server that is down, and that new data survives as many further losses as ever. To wait would stop the pool's writes with either server. That is `may_skip = 0` in the writer's `choose`, and was not tried.

**Test.** `with_one_of_two_servers_down_repair_is_told_of_the_missing_copy` has the expected failure.
