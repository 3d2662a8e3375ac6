# After a remount, a process that only maps a locked file is fenced

Rank 4. Breaks P44. Open. Found by an independent tester of the clients' fixes (a model).

**How it showed.** One process held a shared lock, and another user's had a private mapping. After the daemon's restart, the second got `EIO` for an unrelated create.

**Cause,** by reading. [A cure](remount-misses-a-lost-lock.md) takes any mapping of the file for the lost lock.

**Fix.** None yet. Record the lock's kind and user.

**Test.** None.
