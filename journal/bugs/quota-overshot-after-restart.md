# A restarted quota master counted one shard

Rank 2. Breaks P55. Fixed.

**How it showed.** 549 files under a quota of 400, after the metadata servers had restarted while the managers were down.

**Cause.** A replica began by believing in one shard, and could lead before it was told better. The master then granted again what the other shards used.

**Fix.** A master runs no round until a map has told it the count. As a map can be old, the count is also in its log from level 3 on: a shard changes nothing until the master has logged it, and sent it every limit.
That also cures [a new shard's first moment](new-shard-has-no-limits.md).

**Test.** `a_master_that_has_heard_of_too_few_shards_grants_nothing_twice` fails without the fix.

**Cost.** Two new records, two messages and a row, at level 3. Once in its life, a shard's changes wait for shard 0. Below level 3 they wait after each restart until the replica has heard of a map, for up to about 2 s.
