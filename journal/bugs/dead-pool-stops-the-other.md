# Writes that waited for a dead pool held up those to a sound one

Rank 3. Breaks P7, P121. Fixed. Found by an independent tester of the object servers and pools (a model).

**How it showed.** All of one pool was down, and a job waited for it. Saving 100 KiB to the other pool on that node took 117 s.

**Cause.** All uploads of a client shared one window, which the waiting ones filled.

**Fix.** Each pool has a window of its own. Each also has its own record of an outage: with one record, every write to the sound pool would start the wait of the others' line afresh.

**Test.** The simulator's `writes_that_wait_for_one_pool_hold_up_none_to_another` and `writes_to_a_pool_that_is_down_give_up_together_beside_others_that_succeed`.

**Cost.** A pool's window grows only to an even share of the memory for uploads: 128 MiB with two pools, by default.
