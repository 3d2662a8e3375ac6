# A large truncation frees its bytes step by step

Rank 3. Breaks P56. Open.

**How it showed.** By reading, beside [quota-overshoot-after-truncation](quota-overshoot-after-truncation.md). Right after a truncation of more than about 2,000 segments, a write to another file gets `EDQUOT` though it fits.

**Cause.** Dropped segments count until they are reclaimed, some 2,000 with each log entry. Only then is it known how many bytes they had.

**Fix.** None yet. A write to the truncated file itself waits. For other files, a shard could say in its count that the account has a backlog, and the master withhold its refusal.

**Test.** `what_a_large_truncation_frees_can_be_used_at_once_for_another_file` is expected to fail.

**Cost.** None.
