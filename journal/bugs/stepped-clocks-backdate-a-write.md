# A write was dated early after a step of the clocks

Rank 2. Breaks P79. Fixed for a step that the writer's node makes too, and that part was in no release. Open for a clock that drifts. A tester (a model) found it.

**How it showed.** A job had its output open while all wall clocks were stepped 3 s forward. Another node wrote the input, and 0.3 s later the job wrote its output. The output was the older by 2.7 s. Release 0.5 was right.

**Cause.** [The clock that dates writes](../dating-writes.md) runs by the monotonic clock, and only an open to write or a commit checks it. A shard takes a date that is up to 5.4 s early, as it cannot tell that from a slow commit.

**Fix.** A client notes at each check when its monotonic clock read zero by its wall clock. If that has moved by the time of a write, the commit has no date, and the shard goes by the write's age.

**Left.** A node whose clocks both drift from the servers', or a step of the servers' clocks alone. With clocks that ran 4% slow, a write after 25 idle seconds was 1 s early. At 50 parts in a million that takes six hours.
A limit on the age of a check would bound that. It was not built, since it would give up the order of writes through long-open files also where all clocks are right.

**Test.** `a_write_through_a_descriptor_from_before_a_step_of_all_clocks_has_the_new_time`. For the drift, `a_write_by_an_idle_client_whose_clocks_run_slow_has_the_shards_time` is an expected failure.

**Cost.** Two more readings of a clock for each write.
