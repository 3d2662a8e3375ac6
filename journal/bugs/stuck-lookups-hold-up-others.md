# Lookups that waited for a silent writer held up their node's other lookups

Rank 3. Bears on P16 and P48. Fixed in 0.6, and no release had it.

**How it showed.** A tester (a model) had 256 threads of one mount look at files whose writer was paused. A `stat` of an unrelated file on that shard then took 1.3 s, against 0.02 to 0.05 s in release 0.5. By the code, lookups that wait longer, as for a transaction whose other shard is down, would have held it up for as long.

**Cause.** A session's [window](../../docs/design/flow-control.md#lookups) counts a lookup until a later one overtakes it. When a full window fell silent it let one more go: the next in line, which was as stuck as the others. The pause between those tries doubled up to 5 s.

**Cure.** The probe asks for a file that cannot exist, so it waits for nothing but its turn in the job's queue. A window has one probe at a time. The same `stat` now takes 0.03 to 0.08 s.

**Test.** `many_windows_of_stuck_lookups_hold_up_no_other_for_long` and `a_silent_shard_gets_one_window_and_one_probe`.

**Cost.** One request that serves no program, for each silence of a full window. A bystander still waits 50 ms for each window of stuck lookups that is before it in line.
