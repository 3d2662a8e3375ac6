# The end of a domain's maintenance ended its drains

Rank 3. Breaks P63. Fixed.

**How it showed.** By reading. `shoal server resume rack2` after a reboot also had a disk that was being drained there take data again. And the guide's `maintain oss4` named nothing in its example cluster.

**Cause.** `Resume` cleared both marks of every server that it meant.

**Fix.** With a domain's name it ends only the maintenance. The guide names the rack.

**Test.** `the_end_of_a_domains_maintenance_ends_no_drain_in_it` fails without the fix.

**Cost.** None.
