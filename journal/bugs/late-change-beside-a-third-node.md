# An evicted holder's change landed after a node that took no lock had looked

Rank 3. Breaks P46. Fixed.

**How it showed.** In the simulator. A holder began a rename on a shard that was down, and was evicted, and its lock passed on. The managers died, and the shard came
back. A third client, which stands for a rank that the new holder has told to go ahead, found the name free. Then the rename landed.

**Cause.** [The barrier](../eviction.md#the-barrier-after-all) is in the requests of the new holder's node alone. The shard's servers had not heard of the eviction, and
neither had the third node. The holder's lease was no help: relays that have restarted without the managers know of no eviction either, and vouch for anybody.

**Fix.** From level 3 on, a shard that has not heard the managers for 2.7 s challenges each session before it logs a change of that one's. The session asks the shards of its file locks, which know whether a lock has passed on,
and they then give its locks to nobody for 3 s. Queries there wait for the log, so a slow one lands nothing behind them. To ask a majority of the servers for their fences would not do, as they keep those only in memory.
A mount of release 0.2 meets every challenge unseen, and is guarded only as it was.

**Test.** `a_change_that_a_holder_had_begun_does_not_land_after_a_third_client_has_looked` was the expected failure, and now also renames between shards. `a_holder_goes_on_changing_any_shard_while_the_managers_are_away` is its control.
The shard's stories `a_slow_log_lands_no_change_behind_a_look_that_came_after_its_lease`, `locks_that_are_to_be_kept_pass_on_only_after_the_lease_also_under_a_new_leader`
and `no_lock_is_promised_to_a_session_whose_end_is_in_the_log` have the rest. The first form of the fix [held up too much](challenge-holds-up-too-much.md).

**Cost.** A query, at level 3. While the managers are away, a session's changes on each shard take one more round trip every 2.7 s, or two if it has file locks. Those of a holder then need the shards of its locks too. A query then waits for the syncs that are under way.
After an election, lock calls can wait for 3 s in place of 1.1 s: on a shard that has ever taken a lock from an ended session, or that has locks when any session ends.
