# `shoal bench` overstated the servers' work if one was silent at the start

Rank 4. Breaks P166. Fixed.

**How it showed.** [An independent check](../lenders.md) (by a model) saw `shoal bench launch` report far more traffic than its clients had caused.

**Cause.** A figure is the difference of two readings of each server's counter. A silent server's reading was taken for zero, so all that it had ever sent counted. The counts of requests and creates had the same mistake for a silent shard.

**Fix.** The report has no traffic if an object server answered only one of the two times, or its counter has fallen. A shard that was silent at either time is left out of the counts.

**Test.** `no_traffic_is_told_if_a_server_was_silent_at_one_end_or_has_restarted` and `a_shard_that_was_silent_at_the_first_census_is_left_out`. Both failed without the fix.

**Cost.** None.
