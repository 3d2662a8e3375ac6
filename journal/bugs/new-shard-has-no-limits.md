# A new shard knew of no limit at first

Rank 3. Breaks P55. Fixed.

**How it showed.** By reading; the guide to quotas named it as an exception. A create succeeds past its limit on a shard that others use before the quota master has heard of it.

**Cause.** A shard without allowances took every account for unlimited.

**Fix.** It changes nothing until it has joined the master. See [quota-overshot-after-restart](quota-overshot-after-restart.md).

**Test.** `a_new_shard_keeps_to_a_limit_from_its_first_moment` fails without the fix.

**Cost.** As there.
