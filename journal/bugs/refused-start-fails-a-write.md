# A refused `execve` made a write fail

Rank 4. Breaks P78. Fixed.

**How it showed.** An independent check of the promises (by a model) found it. An open or a write gave `ETXTBSY` while nothing ran: 8 calls in 4 runs, some with no fault.

**Cause.** A shard may log a start and then refuse it, if a writer's registration was ahead in the log. Until the refusal arrived, the client told the writer's recall that the program ran. So each refused the other.

**Fix.** Only a start that the shard has allowed counts as a run. One that a recall meets ends its record, waits until that is logged, and begins again.

**Not taken.** Merely giving no answer could keep a writer waiting for as long as refused starts overlap, since those share one record. A first story in the simulator staged nothing: a start succeeded in each of its rounds.

**Test.** `of_a_start_and_a_write_that_race_just_one_is_refused`. Without the fix both were refused in round 15 of seed 0.

**Cost.** Two more requests for a start that races a writer.
