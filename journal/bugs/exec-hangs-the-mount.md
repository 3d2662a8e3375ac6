# An `execve` and the daemon waited for each other

Rank 3. Breaks P7 and P44. Fixed, and never released.

**How it showed.** An independent tester of this release's fixes (a model) found it under Debian's Linux 6.1.0-50. A program had lost writes through a close-on-exec descriptor, and started a command. That hung, with one of the daemon's threads.

**Cause.** A failed flush [reads its thread's stack](exit-hides-lost-writes.md). That kernel flushes within the lock of `execve` for which the read waits.

**Fix.** A worker makes the look. If it is blocked after 250 ms, the flush counts as no `close`. Deleting the look would have an exit hide a loss again, or have every loss that `close` has reported fail a later sync too.

**Test.** None of the project's own, since the hang takes such a kernel. The tester's script shows it under `testing/kernel/boot`.

**Cost.** Such an `execve` waits 250 ms for each failed descriptor. If the look at a real `close` is given up, the next sync reports the loss once more.
