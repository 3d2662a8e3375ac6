# An `open` near a quota once took 59.5 s

Rank 3. Not reproduced on release 0.5.

**How it showed.** A fault test of release 0.4 had one such call, beside servers of release 0.3. The call was never traced. P7 allows 60 s. Release 0.3 had such creates of 123 and 176 s, and [waited for a silent client's eviction](paused-bystander-stalls-a-quota.md) before it freed a deleted file's quota. Release 0.5 does not serve beside 0.3.

**Trial.** In the simulator, a create needs the inode of a deleted file whose writer is paused. Meanwhile one of five metadata servers is paused or killed. In those ten cases the unlink and the create together took 2.7 to 4.3 s. Servers of 0.3 were not tried.

**Test.** `a_create_that_needs_a_deleted_files_quota_waits_for_no_eviction_amid_failovers`. `several_limits_hold_through_restarts` bounds the waits of random calls near five limits.
