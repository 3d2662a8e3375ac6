# After a loss of power, shards on old disks were elected before their witness

Rank 2. Breaks P12, P13. Fixed.

**How it showed.** In the simulator, all servers restarted, two metadata servers on old disks, and one manager 7 s after the rest. A reader was told that saved files did not exist.

**Cause.** A metadata server did without the managers once a heartbeat had failed, after 2 s, though they were running and about to elect.

**Fix.** While managers answer that they have no leader, it waits until 10 s after its start. So does an object server.

**Test.** `shards_on_old_disks_wait_for_managers_that_are_slow_to_elect_after_a_loss_of_power`.

**Cost.** With some managers up and no quorum of them, a server that restarts takes its part after 10 s, and not 2.
