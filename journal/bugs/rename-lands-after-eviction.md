# A rename that an eviction had failed landed later

Rank 2. Breaks P11, P13. Fixed.

**How it showed.** By reading, and then in the simulator. One shard evicted a client while the managers were away. Its rename on another
shard gave `EIO` at once, and was applied afterwards.

**Cause.** The client took the end of its session for the end of its changes, and the other shard had not heard of it.

**Fix.** Such a change fails only once its shard has logged the end of the session. The next session asks that by `Query::AwaitEnd`.

**Test.** `a_rename_that_an_eviction_has_failed_does_not_land_later`.

**Cost.** A new query at level 3; until that is switched on, the bug stays. A change that an eviction meets waits, without limit, for the
managers and for its shard.
`a_change_that_an_eviction_meets_is_not_failed_while_its_shard_has_no_leader` checks that wait.
On a later reading (model-labelled) the wait itself is no bug, since P82 forbids an error that may land later. Since release 0.6 [a killed program is let go](../ordinary-programs.md#a-killed-program-is-let-go).
