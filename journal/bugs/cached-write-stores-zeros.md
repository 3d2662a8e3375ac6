# Before Linux 6.6 a synced write was stored as zeros

Rank 1. Breaks P5, P27. Fixed.

**How it showed.** After another mount's cut, 45 of 220 synced writes beside a `stat` were stored as zeros. No fault and no mapping.

**Cause.** A descriptor that could read went through the page cache. The kernel sent a write from its page, which a lowered size had just zeroed.

**Fix.** Every descriptor is direct on those kernels too.

**Test.** `reads_and_writes_never_go_through_the_page_cache`, under `make test-kernel`.

**Cost.** Such a kernel refuses to map a direct descriptor shared, with `ENODEV`, unless the mount has `kernel_cache`. That stops SQLite's usual WAL, LMDB, `numpy.memmap` and mold. The daemon logs why when it mounts.
