# A metadata server that started on a full disk left, and stayed away

Rank 2. Breaks P62, P67. Fixed.

**How it showed.** Another program had filled three servers' disks, and they were restarted. One exited with `ENOSPC`. When room was back, every shard still waited for it.

**Cause.** Opening the log or the table takes a few writes, and their failure ended the process.

**Fix.** It waits for room, and says so in its log.

**Test.** `a_start_on_a_disk_with_nothing_free_waits_for_room`, in `crates/base/raft/tests/groups/full.rs`.

**Cost.** None.
