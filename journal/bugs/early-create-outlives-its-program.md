# A killed rank's file was made after the rank had ended

Rank 3. Broke the rule for [a killed program](../../docs/use/semantics.md#a-killed-program). Fixed in 0.6, and in no release.

**How it showed.** Of 60 crowds that were killed, two left a file that was born 2.5 and 3.8 ms after `wait` had returned for its maker. No lone rank did. A stalled shard would stretch that to the length of its stall.

**Cause.** A caller that is killed during an [early create](../creates-side-by-side.md) never makes the check in which it would be held. The daemon sent the create anyway. It made its own node's calls wait for that, but no other node's.

**Fix.** The create leaves only once its caller is held. It is dropped if the handle is released first. A caller that takes over a second to reach its check gets `ESTALE`, and tries again.

**Test.** The simulator's `no_create_is_sent_for_a_caller_that_is_killed_before_its_check`.
