# A drain put a quorum of every shard into one rack

Rank 3. Breaks P70, P144, P146. Fixed.

**How it showed.** An independent tester of the replicas (a model) had metadata servers in racks 1, 1, 2 and 3, and drained the last. The drain ended, and `status` was healthy. Without rack 1, none of 24 files could be read.

**Cause.** The planner preferred any newcomer to a draining member, and `status` never looked at the members' domains.

**Fix.** `spread::fatal_domain` says which domain's loss would stop a Raft group. `status` reports such shards and managers once metadata servers are in three domains. A drain makes no exchange that crowds a domain, and `status` says where to add a server.

**Test.** `the_only_server_of_a_third_domain_is_drained_only_once_another_has_come`, and the 300 seeds of `drains_and_five_replicas_never_give_one_of_three_domains_a_quorum`.

**Cost.** Such a drain waits for a new server.
