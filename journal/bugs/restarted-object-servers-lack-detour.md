# Object servers that all restart while cut off from the managers take no writes

Rank 3. Bears on P64 and P65. Open. Found by a developer (a model), in the simulator.

**How it shows.** All object servers are cut off from all managers, and are then restarted. No write ends in 60 s, though the metadata servers reach both sides.

**Cause.** An object server keeps no map on its disk, and its configuration names only the managers. So it knows of no metadata server that could pass its heartbeats on.

**Fix.** None was built. It takes a list of those addresses on each object server's disk.

**Test.** `object_servers_that_all_restart_while_cut_off_from_the_managers_take_writes` is expected to fail.
