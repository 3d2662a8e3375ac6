# A gateway that opened before it closed confirmed lost writes

Rank 1. Breaks P5, P13. Fixed.

**How it showed.** An independent tester of this release's fixes (a model) found it. After an eviction, a program opened a file by its handle, closed the old descriptor, and synced the new one with no error.

**Cause.** [A gateway's descriptor](gateway-confirms-lost-writes.md) was marked only if a `close` had reported the loss before the open.

**Fix.** It is marked for any loss that no sync has reported.

**Test.** `a_close_that_nobody_hears_of_hides_no_loss_from_a_sync`.

**Cost.** None without a loss.
