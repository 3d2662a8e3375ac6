# At a user's limit of locks, a lock that added no range was refused

Rank 4. Breaks P53. Fixed.

**How it showed.** A reader of the code (a model) suspected it. In a test with a spent budget, a lock within a range that its owner already held gave `ENOLCK`.

**Cause.** The client charged for the most ranges that any lock can add. That included a lock which repeats, converts, extends or joins those that are held. The shard's own limits were counted exactly.

**Fix.** The client lays the lock over a copy of the ranges that it touches, and charges for the difference.

**Test.** `locks_beyond_a_budget_are_refused_and_whole_ones_can_always_be_ended` failed without the fix.

**Cost.** Each lock call copies up to three ranges.
