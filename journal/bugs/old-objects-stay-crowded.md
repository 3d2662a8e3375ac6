# Objects that the earlier build had crowded stayed so, and the cluster was healthy

Rank 2. Breaks P13, P61, P70. Fixed.

**How it showed.** ff69997 wrote 32 files after a server of six was forgotten, or after a third host was added to two. After the upgrade `fsck` counted 38 and 30 objects that would not survive the loss of a host, and nothing mended or reported them.
Its 3+1 objects on four hosts were also exposed if the cluster grew past five servers and the fourth host was then drained.

**Cause.** Such an object has too little parity for any seating, so only writing it again can help. The managers judge health by groups, and know no objects.

**Fix.** Each object server holds the placements of its fragments against every map, by the rule that `fsck` goes by. It reports what is exposed, so the cluster is not healthy, and writes it again as a pack's keeper does.
That covers what an old mount writes later too, and needs no level and no operator. The heir of a move that exposes an object has not caught up until that is written again, so a drain does not end before.
On real clusters that ff69997 had written, every file could then be read without any one host, in all three cases. No file's time changed.

**Test.** In the simulator's `growth.rs`: `crowded_objects_are_written_again_and_nothing_is_healthy_before`, which also checks `exposed_objects`, `a_fourth_domain_is_not_empty_while_an_object_needs_it`
and `what_was_written_before_the_groups_had_widened_gets_its_parity`.

**Cost.** Nothing records what an object was promised. So a site of two domains that gets a third has most of its data written again, in a narrower code, and so has what was written on one or two servers when the parity grows.
The cluster is not healthy meanwhile, which holds up a rolling restart that waits for that. Each object then needs the third domain, so a small one fills up first: with two disks beside eight that were 94% full, the cluster stayed unhealthy and asked for room. The work waits while a server is down or full.
A mount of the earlier build can still close a file with too little, which is reported at once and mended afterwards. If that object's first server restarted between the put and the commit, it is reported a second later.
