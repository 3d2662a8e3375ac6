# `shoal setdirstripe` gave a wrong reason for a refusal

Rank 4. Breaks P89. Fixed.

**How it showed.** [An independent check of widening](../widening.md) (a model) was told "not yet split" after failovers.

**Cause.** The shard gave `EEXIST` whatever had stopped a widening, and the command had one text for all errors.

**Fix.** The shard gives `EAGAIN` for a passing obstacle and `ENOTEMPTY` for too many names, and the command explains each.

**Test.** `a_widening_that_a_silent_shard_stops_is_refused_for_now_and_not_for_good`.

**Cost.** None. The user still has to repeat the command.
