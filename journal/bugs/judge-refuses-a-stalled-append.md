# The simulator's judge refused readers that had passed over an append

Rank 3. Breaks no promise: the fault was the judge's. Fixed.

**How it showed.** Seed 1000000, in a build of the time. A client appended two blocks to an empty file and was cut off. Another wrote beyond them. Readers passed over the first, as P30 allows, and found a hole. Later ones found the append in it. The judge found no order.

**Cause.** It takes a write for one step, and explains such readers by placing the write after them. But an append that is placed later goes to the later end.

**Fix.** A read may lack an append, if it lacks all of it and nothing else, and the file has grown beyond it. The append must be another client's, have begun the writer's deadline before, and not have been closed or read by then. Every other history is judged as before.

**Test.** `a_reader_may_miss_only_all_of_an_append_that_has_stalled_and_that_nobody_has_seen` has that history, and six near it that must fail.

**Cost.** None.
