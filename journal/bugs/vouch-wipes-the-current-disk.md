# A vouch for two empty disks made the third server erase the only good copy

Rank 1. Breaks P141. Fixed.

**How it showed.** An independent tester of the replicas (a model) emptied two of three metadata disks, started the current server last, and ran the vouch as soon as `status` showed it. All 24 synced files were gone in four of five runs, and `status` was healthy.

**Cause.** A server passes a vouch to its replicas at every heartbeat. The first time, the empty members took the current member's log as their floor. After 3 s without a leader, the repeat set the floor to zero. The current member could not be elected so soon after its start, so the empty ones elected each other, and it dropped its copy.

**Fix.** A vouch lowers the floor only to the best log of the voters that have answered, unless the operator has named such a voter as lost. A replica waits for the answer of each member that the map calls up, and a late answer raises the floor again. A vouch lapses when its server comes or goes, since a vouch for a server that is up means something else than one for a server that is down. The managers' group has the same rule for its floor.

**Test.** `empty_members_wait_for_the_current_one_however_often_they_are_vouched_for`, with three and five replicas, and the other tests in Raft's `vouches.rs`, one of which vouches at random moments. `a_vouch_for_a_dead_server_does_not_accept_the_loss_of_a_disk_that_it_returns_without`.

**Cost.** If the member with the best log dies just after the vouch, the shard waits for that member, or for a second vouch that names it.
