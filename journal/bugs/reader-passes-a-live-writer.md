# A reader passed over a live writer whose relay had died

Rank 2. Breaks P11, P30. Fixed.

**How it showed.** A metadata server stopped without a sound. A `stat` then missed bytes whose `write` had returned on a sound client, in 109 of 504 looks in the simulator.

**Cause.** A writer takes up to 3 s to find that out and move to another relay. Its shard counted those as the writer's own silence, and passed it over after 1.5 s.

**Fix.** A metadata server notes when each other one last announced itself. While one has been quiet for between 1.15 and 6.8 s, its shards let no writer's deadline run out.
A writer that was silent before stays so. A relay that its clients reach and the shard does not is excused for only as long.

**Test.** `a_reader_misses_nothing_when_a_metadata_server_dies_silently`, `a_reader_misses_nothing_when_a_relay_dies_as_another_server_hands_a_shard_over`. The judges no longer excuse a reader for a server that is killed or paused.

**Cost.** In the 7 s after a metadata server has stopped, readers of a writer that is really dead wait for the rest of them, and not for 1.5 s. No message is added.
