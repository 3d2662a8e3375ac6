# After a power cut that kills one of three servers, its shards wait for an operator

Rank 3. Breaks P7, P62. Open.

**How it showed.** Known since release 0.3, from an independent tester (a model). All servers lost power, and one stayed dead. After 90 s, 6 of 16 shards had no leader.

**Cause.** A restarted replica cannot know that its disk is current, so it waits for both its peers.

**Fix.** None, by decision. Trusting a disk that matches its host's mark would end the wait, but one rolled-back machine beside a dead one would then lose data in silence. A vouch ends the wait, and five replicas do not have it.

**Test.** `two_of_three_come_back_from_a_power_cut`, an expected failure.

**Cost.** None.
