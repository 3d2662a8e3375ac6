# In a surge that is too much for all disks alike, the map changes

Rank 3. Bears on P148. Open. Found in the simulator, and not looked for on real processes.

**How it shows.** Have `MemoryDisk::set_in_burst` make a surge, as a real disk's does: revert ced7d0e9. Then `a_checkpoint_that_is_too_much_for_all_servers_alike_moves_nothing` and `a_checkpoint_that_is_too_much_for_one_shard_moves_nothing` failed for disks, and the second had a new map. With an earlier build, both had passed for disks.
For a link, the second story's load then takes 2.8 s, where it requires over 3.

**Cause, by reading.** In a surge a leader [feeds only a quorum](../around-a-slow-server.md). So equal disks get unequal work, and the managers take the busiest for slow and stand it down. Bids make no map.

**Test.** None yet: the stories have no surges.
