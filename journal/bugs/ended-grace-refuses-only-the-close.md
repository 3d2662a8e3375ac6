# The end of a grace refused only the `close`

Rank 4. Breaks P108 and P109. Fixed from level 6 on.

**How it showed.** A lone job had its file open when its project's grace ended. 8 of 8 later writes succeeded, and were dropped at the `close`. A tester (a model) found it in release 0.5.
In the simulator a job that wrote once a second lost its last 30 writes.

**Cause.** A client buffers writes on the shard's word of what the quota has left. That word had no end, and the shard did not know that the limit would fall.

**Fix.** No grace ends before the writes that a shard's word has allowed are committed. The word lasts 40 s, and a write stays unflushed for 30 s. The quota master tells the shards when each grace ends. From 90 s before that they tell of no room, so each write is committed before it returns.

**Not chosen,** and not built:

| option | why not |
|---|---|
| Only let the word expire | A busy writer would still lose what it had buffered at the end. |
| Recall the word from the clients | A shard does not know who writes an account's files, so it would ask every session. Mounts of 0.5 take no new kind of recall. |
| Let buffered writes pass the soft limit | It takes a second allowance, and any client could call its writes buffered. |

**What is left.** A limit that root lowers can still refuse the commit of [writes from the next 40 s](late-quota.md), or later ones if the account had no limit at the file's open or last commit. An idle mount of 0.5 keeps the word for ever.

**Test.** `a_lone_writer_whose_grace_ends_is_refused_by_a_write_and_keeps_all_earlier_ones`, which failed without the fix.

**Cost.** A commit for each write in the last 90 s of a grace, and always if the grace time is no longer than that. Under any limit on bytes, one request for a write that comes 40 s after its file's open or last commit.
