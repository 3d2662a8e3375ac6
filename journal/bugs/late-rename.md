# A rename that had timed out landed later

Rank 2. Breaks P11, P13. Fixed.

**How it showed.** It needed a shard that was down, and gave `ETIMEDOUT`. When that shard came back, it replaced a file that had been
written and synced since.

**Cause.** The client gave the change up, and its coordinator went on.

**Fix.** At its limit the client sends a change of nothing in the same slot, and fails the call only once that is logged. The shard then
refuses the first. Changes that no program can see, such as compactions, are still given up. For one that ends with `EIO`, see
[rename-lands-after-eviction](rename-lands-after-eviction.md).

**Test.** `a_rename_that_has_timed_out_does_not_land_later`, `a_change_gives_up_only_once_its_shard_has_taken_a_later_one_in_its_slot`.

**Cost.** While its own shard has no leader, or the client reaches no server, a change waits without limit where it failed after 120 s. That
goes for the commit of an `fsync` or `close` too. Its process cannot be killed meanwhile, except by `umount -f`, and it keeps the kernel's
locks on its directories.
`a_change_is_not_failed_while_its_shard_has_no_leader` checks that wait.
On a later reading (model-labelled) the wait itself is no bug, since P82 forbids an error that may land later. Since release 0.6 [a killed program is let go](../ordinary-programs.md#a-killed-program-is-let-go).
