# Five replicas on uneven racks put a quorum into one rack

Rank 3. Breaks P70, P135, P144. Fixed.

**How it showed.** An independent tester of the replicas (a model) ran `shoal replicas 5` with metadata servers in racks 1, 1, 1, 2 and 3. `status` was healthy. Without rack 1, none of 24 files could be read, which three replicas had survived.

**Cause.** The command and the planner counted servers, and not the seats that each domain may have.

**Fix.** From three domains on, at most two servers of a domain count for five replicas. `shoal replicas` and `shoal init` refuse otherwise, and the planner keeps a shard at three.

**Test.** `five_replicas_are_refused_until_the_domains_can_seat_them`, `a_new_cluster_whose_domains_cannot_seat_five_replicas_has_three`, and `a_layout_whose_metadata_would_stop_with_one_of_three_domains_is_refused`.

**Cost.** Some layouts that release 0.4 took are refused.
