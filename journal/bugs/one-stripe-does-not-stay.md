# A directory that was given one stripe split all the same

Rank 4. Breaks P89. Fixed.

**How it showed.** An independent tester of names (a model) ran `shoal setdirstripe -c 1`. After 1,100 creates the directory had six stripes.

**Cause.** A request for the count that the directory already had logged nothing. By reading, the same let a directory widen whose automatic count a user had then chosen.

**Fix.** Such a request sets a flag in the inode, which ends automatic splits and widenings. Below level 5 it is refused.

**Test.** `a_directory_that_was_given_one_stripe_keeps_it_until_its_owner_asks_for_more`, which failed without the fix.

**Cost.** A step and an optional field of level 5.
