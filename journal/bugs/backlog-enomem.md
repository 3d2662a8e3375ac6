# A write gives `ENOMEM` beyond 4 GiB of waiting writes

Rank 4. No bug. The author of [the bound on waiting writes](writers-bloat-the-daemon.md) (a model) listed it as that cure's cost.

**What holds.** P53 and P76 require a bound on each user's writes, and [the limits](../../docs/reference/limits.md#each-user-of-a-mount) list this one with its error. It takes over 4,352 writes of 1 MiB that one user has under way at once on one node, or over 256 if the local disk is full. Another user still has the whole of both amounts.
The refusal comes before the request's bytes reach the file, so it drops no earlier write.

**Why the write cannot wait.** The kernel hands a request over with its bytes, and has one queue for all users. To leave a write in that queue would stop the requests that the other writes wait for.

**Test.** `a_users_waiting_writes_are_refused_only_at_the_listed_limit_and_leave_room_for_others` checks the amounts. No real mount was taken to the limit.
