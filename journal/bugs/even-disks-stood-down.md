# In a surge that is too much for all disks alike, the map changed

Rank 3. Bears on P49 and P148. Fixed in 0.6. Found in the simulator, and not looked for on real processes.

**How it showed.** Once `MemoryDisk::set_in_burst` made a surge, as a real disk's does, `a_checkpoint_that_is_too_much_for_one_shard_moves_nothing` failed for disks, with two new maps.
`a_checkpoint_that_is_too_much_for_all_servers_alike_moves_nothing` failed with one build and passed with two.

**Cause, by a trace.** In a surge a leader [feeds only a quorum](../around-a-slow-server.md). The spare follower wakes after 3 s and gets its backlog in one lump. Its disk only just keeps up, so a write waits for seconds, and the managers stand it down.
Our first guess, that some servers are fed by more leaders than others, was wrong: the story has one busy shard.

| trial, on disks of 17 MiB/s | a follower's longest wait, s | slowest close, s | stood down |
|---|---|---|---|
| Before the fix | 3.56 | 4.89 | yes |
| Nobody is spared | 0.34 | 4.80 | no |
| **Nobody is spared while the leader's own sync is 100 ms late** | 0.41 | 4.83 | no |
| The simulated disk counts the bytes that it writes, as a real one does | not noted | 4.90 | no |

**Fix.** The third is in force (10edd182). The fourth suggests that a real server is excused on such a disk, as [one that is busy](../busy-servers.md).

**Test.** The stories have surges again (00724559 undoes ced7d0e9), and all seven of `slow::` pass.
With a link, the one-shard story's load took 2.76 s where it requires over 3, and 4.38 s if nobody was spared. So that case now has twice the ranks (178a60b2). The case of disks is unchanged.

**Cost.** A leader whose own sync is late feeds every follower. What that takes from the gain of feeding a quorum has not been measured.
