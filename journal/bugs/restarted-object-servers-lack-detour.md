# Object servers that all restarted while cut off from the managers took no writes

Rank 3. Bears on P64 and P65. Fixed. Found by a developer (a model), in the simulator.

**How it showed.** All object servers were cut off from all managers, and were then restarted. No write ended in 60 s, though the metadata servers reached both sides.

**Cause.** An object server keeps no map on its disk, and its configuration names only the managers. So it knew of no metadata server that could pass its heartbeats on.

**Fix.** Each object server keeps the addresses of up to eight metadata servers, as the names of empty files `detour-ADDRESS`. They are hints: a disk that refuses them is no fault, and the first map replaces them.

**Test.** `object_servers_that_all_restart_while_cut_off_from_the_managers_take_writes` was the expected failure, and is now a plain test.

**Cost.** Those files. Release 0.4 passes over names that it does not know, so they need no level. A server on an empty disk still needs the managers.
