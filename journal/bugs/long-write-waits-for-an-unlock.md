# A long write stalled beside a short write and an unlock

Rank 2. Breaks P32. Fixed.

**How it showed.** On one mount, one program overwrote 8 MiB at a time, one wrote a few of those bytes, and one unlocked a byte elsewhere. All three stood still for 20 s, and the long write no longer counted as one.

**Cause.** Writes and write-backs shared one fair lock, which an unlock took alone to wait for write-backs. The short write had its share while it waited for the long one, whose next piece queued behind the unlock.

**Fix.** Write-backs come by the file's [twin](../twins.md), and an unlock waits only for those. The longest call of the three then took 0.1 s.

**Test.** `an_unlock_beside_a_short_write_does_not_stall_a_long_one`, which fails on release 0.3.

**Cost.** None.
