# A seek or an unlock broke its caller's lease

Rank 3. Breaks P48. Fixed.

**How it showed.** A process had mapped a file and taken a lease on it (`F_SETLEASE`). Its `SEEK_DATA` or unlock then took 45 s, and it got `SIGIO`.

**Cause.** The daemon opens and closes the file to have the kernel write its pages back. That open broke the lease, and waited for a holder who was waiting for the daemon.

**Fix.** If the caller's descriptor has a lease, the pages are written back by a drop. The daemon waits until the call shows, which it does not while its thread waits for a core. The open never waits for a lease.

**Test.** `a_seek_or_an_unlock_leaves_its_callers_lease_alone`.

**Cost.** One more look into `/proc` where there may be stores. Under a lease those calls drop the pages, as [a seek does on older kernels](read-into-mapping.md).
