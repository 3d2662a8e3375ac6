# A census reaped a file that a client had open from before its eviction

Rank 2. Bears on P23. Fixed, and in no release.

**How it showed.** A mount with an idle descriptor was evicted, and went on in a new session with another file. Another mount then unlinked the descriptor's file and needed its quota. The descriptor's reads gave `EIO`. Release 0.3 kept the file.

**Cause.** A census [asks only the sessions that were shown its files](paused-bystander-stalls-a-quota.md). A new session told of its client's idle descriptors only in the next periodic report, up to 10 s later.

**Fix.** A client reports its open files as soon as it has a new session. No call waits for that report, or a shard without a leader would hold up the others.

P23's exception for an evicted mount covers what is left: the time until that report arrives, the 10 s of a mount of release 0.3, and a file that the kernel holds without an open until the mount's next sweep.

**Test.** `a_census_spares_an_idle_handles_file_as_soon_as_its_client_has_a_new_session`.

**Cost.** After an eviction, one request for each 1,024 open files of a shard.
