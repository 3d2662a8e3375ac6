# Managers that had gone back gave out a live session's number

Rank 1. Breaks P5, P12. Fixed.

**How it showed.** With two or three managers on empty or old disks, object ids repeated, and 8 of 8 files that were synced afterwards had other bytes.

**Cause.** Sessions were counted on from the last one in the log, and nothing compared the log with what the servers had seen.

**Fix.** Two empty managers wait, [as any group does](two-empty-disks.md). A new leader changes nothing until it has heard the metadata servers, and stops while a heartbeat shows a later epoch, fence, session or shard than it has.
A metadata server shows the map on its disk too. It logs that, since a review saw the next leader go on. `shoal status` says so, and `shoal server vouch MANAGER` goes on beyond all that was seen. In case nobody shows it, each new leader skips a random count of
numbers below 2³², and ends the sessions among them. The first version of that hung every shard, which looked at each number that had settled.

**Test.** `managers_with_two_empty_disks_stop_until_an_operator_accepts_the_loss`, the same with old disks, `managers_on_old_disks_give_no_number_of_a_session_twice_though_nobody_shows_their_loss`, and the seeds from 6,000,000.

**Cost.** After an election among the managers, sessions wait for a round of heartbeats and one more entry, or 3 s if most metadata servers are down. With none up, a new leader marks nobody down. Numbers of sessions then take
5 or 6 bytes in messages and rows, where they took 1 to 3, and `shoal evict` takes a number that was skipped for a session that has ended. The skip is an entry of level 3. Below that, numbers can repeat if no running server
shows the loss, and managers that have forgotten sessions go on only with their latest disks. A repeat is improbable, not impossible. Object servers [now compare](second-put-not-compared.md) the bytes of a second put.
