# While one shard was stopped, a `mkdir` on another could hang

Rank 3. Breaks P7. Fixed.

**How it showed.** An independent tester of the core (a model) found it. Only a line of that report was left, so the case was staged anew in the simulator: one metadata server is lost, and another restarts. A `mkdir` in the root, whose shard worked, did not return.

**Cause.** New directories and splits avoided only the shards of which the map called too few servers up. But newcomers counted too, and so did members that waited for a lost one.

**Fix.** A server also avoids each shard for which it has heard no leader for about 14 s. A waiting `mkdir` then chooses another home.

**Test.** `new_directories_go_around_shards_that_wait_for_a_lost_server`.

**Cost.** A directory that splits meanwhile is narrower.
