# A crowd of `flock`s overfilled a delegation, which then never came back

Rank 3. Breaks P41, P43. Release 0.5 has it too. Fixed.

**How it showed.** 32 programs of one node took shared `flock`s on one file, over 1,024 in all. Another node's `flock` with `LOCK_NB` then hung for as long as they had the file open. Each of four runs on a busy machine hung, and the two that counted did so at their 5th and 15th file.

**Cause.** A delegation's locks go back in one request, which has room for 1,024. A call counted them when it chose its route, and added its own later, perhaps after a wait for the shard's promise. So calls that came together all saw room.
The shard refused the return with `EINVAL` at each recall. It waited on, as the delegate was not silent.

**Fix.** The call counts again as it adds its lock, and returns the delegation first if that is full.

**Test.** `a_crowd_of_flocks_that_come_together_leaves_no_more_under_a_delegation_than_can_be_returned`.
