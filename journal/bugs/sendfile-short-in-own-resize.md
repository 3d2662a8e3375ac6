# `sendfile` stopped at the old end during its own node's `fallocate` or truncation

Rank 2 (model-labelled). Breaks P28, P30. Fixed.

**How it showed.** It was the stated cost of [an earlier fix](resizing-mappers-deadlock.md), and a developer (a model) staged it. A paused mapper kept one node's call from returning, and a third node wrote beyond the new end.
The first node's `sendfile` missed that write for as long as its call lasted.

**Cause.** A kernel takes no size from a `stat` during such a call, so the daemon acknowledged the write without it. The reply to a truncation then also set the kernel's size back to the truncation's.

**Fix.** Before it acknowledges, the daemon makes the inode longer by a notification, which works during both calls. A truncation's reply has the size of any change that came while it waited.
A smaller size still follows later, and [a fetch waits for that](splice-gives-zeros.md).

**Test.** `sendfile_reaches_what_another_mount_writes_during_an_allocation` and `sendfile_reaches_what_another_mount_writes_during_a_truncation`. Both fail without the fix.

**Cost.** Two notifications for each change that meets such a call.
