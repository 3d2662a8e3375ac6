# During a drain, exposed objects were copied again and again in vain

Rank 3. Breaks no promise. Fixed.

**How it showed.** After a change that only shifted the timing, the simulator's drain of 36 files had not ended in its 20 s. Some files had been copied seven times.

**Cause.** Each audit [bars the copies](compaction-slips-past-audit.md) that were begun under an earlier map, and a drain brings one audit after another. An object server copies through a session, which heard of a new map only with its heartbeat, every 5 s.

**Fix.** Before a copy, the session fetches the map that its server has. Over 17 seeds that drain takes 5 to 14 s. Of nine before, two took over 20 s and the rest 11 to 19 s.

**Test.** `a_fourth_domain_is_not_empty_while_an_object_needs_it`, unchanged.

**Cost.** None.
