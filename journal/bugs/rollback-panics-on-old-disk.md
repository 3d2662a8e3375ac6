# The release before does not panic on a disk that it should refuse

Rank 4. Bears on P69. No bug.

**The suspicion.** A model read in [the journal](../upgrades.md) that a server on a disk from before a switch of level can take new entries before the managers have told it of that level. If it were rolled back just then, nothing on the disk would bar the old release.

**Why it is none.** That remark is older than [the pledge in the handshake](entries-before-pledge.md). A server marks its disk with a peer's level before it takes any Raft message of that peer.

**Test.** `an_old_disk_that_takes_entries_of_level_5_without_the_managers_bars_the_release_before`. All managers are dead, so only the peers can have made the mark. Release 0.4 then exits with its advice.
