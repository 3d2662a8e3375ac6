# Overwriting one file can fill the disks

Rank 4. Open, within the limit that P68 states.

**How it showed.** In [xfstests' generic/208](../xfstests.md), two writers of one file filled 24 GB in half a minute. In the simulator, the 62nd write of one file of 2 MiB gives `ENOSPC` on five disks of 40 MiB. The room comes back by itself.

**Cause.** Objects never change, so an overwrite takes new room. The old object stays for 45 s, since a reader may still use it.

**A cure, not tried.** A refused write could wait while old objects are due to be freed, as it does for kept files. A shard would have to know whether those objects lie on the full disks. Otherwise each true `ENOSPC` on a busy cluster would come over a minute late.

**Test.** Expected to fail: `one_small_file_can_be_overwritten_without_a_pause`. It also requires that the room comes back.
