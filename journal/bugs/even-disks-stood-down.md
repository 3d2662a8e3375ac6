# In a surge that is too much for all disks alike, the map changes

Rank 3. Bears on P49 and P148. Open. Found in the simulator, and not looked for on real processes.

**How it shows.** Have `MemoryDisk::set_in_burst` make a surge, as a real disk's does: revert ced7d0e9. Then `a_checkpoint_that_is_too_much_for_one_shard_moves_nothing` fails for disks, with two new maps.
`a_checkpoint_that_is_too_much_for_all_servers_alike_moves_nothing` has failed with one build and passed with two.

**Cause, by a trace.** In a surge a leader [feeds only a quorum](../around-a-slow-server.md). The spare follower wakes after 3 s and gets its backlog in one lump. Its disk only just keeps up, so a write waits for seconds, and the managers stand it down.
Our first guess, that some servers are fed by more leaders than others, was wrong: the story has one busy shard.

| trial, on disks of 17 MiB/s | a follower's longest wait, s | slowest close, s | stood down |
|---|---|---|---|
| As it is | 3.56 | 4.89 | yes |
| Nobody is spared | 0.34 | 4.80 | no |
| **Nobody is spared while the leader's own sync is 100 ms late** | 0.41 | 4.83 | no |
| The simulated disk counts the bytes that it writes, as a real one does | not noted | 4.90 | no |

The third is the cure that we mean to take. It is not in force, since Raft's tests and the seeds have not run with it. The fourth suggests that a real server is excused on such a disk, as [one that is busy](../busy-servers.md).
With a link, the story's load takes 2.76 s where it requires over 3, and 4.38 s if nobody is spared. So that case needs a larger load.

**Test.** None yet: the stories have no surges.
