# A cluster could stay unhealthy after a repair had written a rotten object off

Rank 4. Breaks P70. Fixed.

**How it showed.** A developer (a model) saw `a_repair_waits_for_every_server_and_lists_what_an_earlier_one_has_written_off` fail twice on a busy machine. `status` said of each object server in turn that it could not rebuild a fragment. Before the fix, `a_repair_ends_the_alarm_for_a_rotten_pack_with_a_manifest_left` once stayed unhealthy too, probably for the same reason.

**Cause.** A server gave its rotten fragment up once the shard called it written off. But a peer's attempt to mend its own then read that fragment, and the bad read made the server want it again, and read the peer's.

**Fix.** For 16 rounds of judging after a fragment is given up, a bad read does not make it wanted. A survey or a request to mend still does.

**Test.** That test, and `a_peers_read_does_not_revive_a_fragment_that_has_just_been_given_up`.

**Cost.** A fragment that becomes needed within those rounds waits for its next bad read or scrub.
