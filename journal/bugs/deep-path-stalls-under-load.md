# Checkpoints nine directories deep did not end on an overloaded machine

Rank 3. Not reproduced as a stall without end.

**How it showed.** At a load of 500, [six runs](../truthful-benchmark.md) of a developer (a model) did not end in 60 s. The guess was that a walk which outlasts its first step's lease never ends.

**Trial.** In the simulator a client runs for 1 ms in each period, so a round trip takes at least a period. Each create at depth 9 ended. With periods of 0.3 and 0.6 s it took up to 11 periods. With 1.2 s, which outlasts every lease, the library took 11 and a modelled mount 51.
So a walk ends without any lease, but a mount's then takes a minute. That could explain the runs like mounts, and not those with libraries. No real machine was loaded that far again.

**Test.** `a_deep_create_ends_though_each_step_of_its_walk_outlasts_a_lease`.
