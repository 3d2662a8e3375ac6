# Two half-connected servers of five stopped the file system

Rank 3. Breaks P7, P135. Fixed. Found by an independent tester of the core (a model).

**How it showed.** With five replicas on five metadata servers, two servers lost all large packets, or were cut off from the other three. Between 4 and 16 of 16 small jobs had not ended after 62 s.

**Cause.** The managers stood down at most a third of the servers, and none if it would take more. So both kept their leads and their clients.

**Fix.** They stand down as many servers as a shard may lose, if that is more than a third.

**Test.** `two_of_five_servers_are_stood_down_if_the_shards_have_five_replicas`.

**Cost.** Three of five servers may have to lead all shards.
