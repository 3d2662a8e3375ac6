# A very long `--wait` panicked

Rank 3. Breaks no promise. Fixed.

**How it showed.** `shoal status --wait 18446744073709551615` panicked.

**Cause.** The deadline overflowed the clock. `shoal top --delay` had the same sum.

**Fix.** Both take at most 2^32 - 1 seconds.

**Test.** `a_wait_too_long_for_any_clock_is_refused_without_a_panic` fails without the fix.

**Cost.** None.
