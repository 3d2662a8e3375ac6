# A drain with no room to narrow stopped rebuilds

Rank 3, and data is lost after two further losses. Breaks P62, P146. Fixed before any release had it. Found by an independent tester of the operator's tools (a model).

**How it showed.** Six object servers were 70% full, and two were drained. The [narrowing](../narrowing.md) began, and stalled with the disks 95% full. One disk was then replaced, and over 80 s later 46 objects still lacked a fragment. With two more servers stopped, 43 of 144 files could not be read.

**Cause.** A retired position has no owner, and only owners rebuilt. The rewriting was to make up for that, but nothing bounded its wait. And the managers began to narrow without asking whether the result would fit.

**Fix.** The holder of a retired position rebuilds its fragments. A drain also waits for the room that narrower codes will take, and `status` says how much is lacking.

**Test.** The simulator's `a_replaced_disk_is_rebuilt_while_a_narrowing_waits_for_room`, and `a_drain_waits_for_the_room_that_narrower_codes_take`.

**Cost.** The estimate takes every object for one of the widest code. So a drain of mostly tiny files waits for more room than it needs.

A holder that was lost for good was [another bug](retired-holder.md).
