# A write was dated early after a step of the clocks

Rank 2. Breaks P79. Fixed, and in no release. A tester (a model) found it.

**How it showed.** A job had its output open while all wall clocks were stepped 3 s forward. Another node wrote the input, and 0.3 s later the job wrote its output. The output was the older by 2.7 s. Release 0.5 was right.

**Cause.** [The clock that dates writes](../dating-writes.md) runs by the monotonic clock, and only an open to write or a commit checks it. A shard takes a date that is up to 5.4 s early, as it cannot tell that from a slow commit.

**Fix.** A client notes at each check when its monotonic clock read zero by its wall clock. If that has moved by the time of a write, the commit has no date, and the shard goes by the write's age.

**Drift.** That fix left a node whose clocks both drift from the servers', and a step of the servers' clocks alone. With clocks that ran 4% slow, a write after 25 idle seconds was 1 s early.
Now a write that comes over 5 s after the last check has its commit ask the file's shard for the time first. If the clock was over 0.25 s wrong, the commit has no date. So a date is within 0.25 s of the shards' time at any drift that the timeouts allow for.

| option | what speaks against it |
|---|---|
| Send no date long after a check | Writes through long-open files lose their order also where all clocks are right. |
| Take the time from the relay's heartbeats | A relay is not the file's shard, and its skew would enter every date. |
| Have the shard refuse a doubtful date | One copy of a commit could be refused, and another applied. |

None of those was built.

**Limit.** If only the servers' clocks are stepped, writes of the next 5 s can have the node's own time. P79 allows for the clocks' difference.

**Test.** `a_write_through_a_descriptor_from_before_a_step_of_all_clocks_has_the_new_time`. `a_write_by_an_idle_client_whose_clocks_run_slow_has_the_shards_time` was an expected failure. `a_write_by_an_idle_client_has_the_new_time_after_a_step_of_the_servers_clocks_alone`.

**Cost.** Two more readings of a clock for each write. One query, which is not logged, for a node that has neither opened a file to write nor committed one in the 5 s before a write. A checkpoint's create is such a check.
