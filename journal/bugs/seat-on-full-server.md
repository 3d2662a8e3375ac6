# A replica's seat stayed on a server without room

Rank 3. Breaks P62. Fixed. Found by a developer (a model), as a cost of [an earlier fix](replacement-fills-the-disks.md).

**How it showed.** In the simulator, one metadata server of five died, and another had no room for a snapshot. Two minutes later a shard still had two copies, though a third server had room.

**Cause.** The managers guess who has room, and never took back a wrong guess.

**Fix.** If the newcomer says that its disk is full, the seat passes to a server that seems to have room, and crowds the failure domains no more. No server is tried twice in one move.

**Test.** `a_lost_servers_seats_pass_over_a_server_that_has_no_room_for_them` and `a_seat_passes_from_one_full_newcomer_to_the_next_server_and_never_back`.

**Cost.** None. A move that only evens out the servers, or adds a replica, still waits for its newcomer's room. So does the last server that is tried.
