# A non-blocking `flock` waits 30 s

Rank 3. Breaks P43. Fixed for signals; the wait stays. Found by an independent tester of the fixes of bytes and locks (a model).

**How it showed.** `LOCK_NB` on a lock that was ending waited 30 s for an unrelated paused node, even after `SIGKILL`.

**Cause,** by reading. Since [a cure](untouched-mapping-passes-on-no-stores.md), a request waits for a lock whose holder is passing on its stores. That holder waits for every mapper of those files.

**Fix.** A signal ends the wait of a non-blocking lock, or of an `F_GETLK`, with `EINTR`. The kernel restarts the lock call if the signal's handler asks for that.

**Left.** Without a signal the call still waits, until the paused mapper wakes or is evicted. Neither other answer is right. To grant the lock would lose the stores that it guarded (P42).
`EAGAIN` after a bound would refuse a lock whose file is closed (P43), which `a_lock_whose_end_waits_for_a_paused_mapper_is_not_refused_to_the_next` forbids.

**Test.** `a_signal_ends_a_non_blocking_calls_wait_for_a_lock_that_is_ending`. The test that forbids `EAGAIN` also shows the wait, as an expected failure.

**Cost.** `F_GETLK` and a non-blocking lock can give `EINTR`, while a rival lock is ending.
