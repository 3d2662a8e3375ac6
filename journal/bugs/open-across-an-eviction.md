# An `open` that spanned an eviction was refused, or gave a descriptor that failed

Rank 2. Breaks P44. Fixed.

**How it showed.** In seed 223 of the independent recorder, root's `open` gave `EACCES` as its mount woke from an eviction. Without a quota the `open` succeeded, and the first `read` gave `EIO`.

**Cause.** An open chose its session before it asked, and a question is asked again in the next session. So the handle had one session and another's capability, which no shard would renew. It came with the cure of
[eviction-checks-modes-again](eviction-checks-modes-again.md), and showed at once after that of [quota-dodged-by-unlinking](quota-dodged-by-unlinking.md).

**Fix.** If the session has ended when the answer is there, the open begins again. So does the binding of an idle handle. A file that has just been created is opened by its number, or the call gives `EIO`.

**Test.** `a_handle_that_is_opened_across_an_eviction_works`, `a_handle_that_is_bound_anew_across_a_second_eviction_works` and `a_handle_that_is_created_across_an_eviction_works` fail without the fix.

**Cost.** One more request for such an open.
