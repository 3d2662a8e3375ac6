# With one of two object servers down, a write was confirmed with one copy

Rank 1. Breaks P61. Fixed. Found by a developer (a model), by reading, beside [the same fault of larger pools](write-beside-full-disks-keeps-one-parity.md).

**How it shows.** A pool has two servers, and one is down. A write is stored on the other, and the second copy is left to repair. If that disk is lost before the first server has caught up, so is the write.

**Cause.** Two promises conflict at this size: that Shoal works around a server that is down, and that new data survives as many further losses as ever. To wait would stop the pool's writes with either server. Release 0.5 chose the first.

**Fix.** [A writer leaves no fragment to repair](../no-weak-writes.md).

**Test.** `with_one_of_two_servers_down_no_write_is_confirmed`, which was the expected failure.

**Cost.** A pool of two servers takes no write while either is down.
