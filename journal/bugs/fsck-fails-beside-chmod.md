# `fsck` called a sound tree damaged beside `chmod`

Rank 4. Breaks P160. Fixed, and in no release. Found by an independent tester of the servers' fixes (a model).

**How it showed.** While jobs switched split directories between two modes, 2 of 29 checks failed.

**Cause,** by reading. A scan is no snapshot, and three looks could see the same half of different changes. [The new flaw](vouched-stripe-keeps-the-old-mode.md) had no time to tell them apart.

**Fix.** It has the latest change time that is not from a change of names. With any change time, creates would hide a real flaw.

**Test.** `two_looks_see_the_same_difference_of_stripes_beside_creates_but_not_beside_chmods`, which fails if that time is left out. No test runs a whole check beside `chmod`.

**Cost.** None.
