# A refused `execve` makes a write fail

Rank 4. Breaks P78. Open.

**How it showed.** An independent check of the promises (by a model) found it. An open or a write gave `ETXTBSY` while nothing ran: 8 calls in 4 runs, some with no fault.

**Cause,** by reading. A shard may log a start and then refuse it, if a writer's registration was ahead in the log. Until the refusal arrives, `answer_program_recall` takes that start for a run.

**Tried in vain.** A story in the simulator began starts from 2 ms before a write to 5 ms after it. A start succeeded in each of its 24 rounds, so it staged nothing, and there is no test yet.

**Fix to try.** Count only holds that the shard has allowed. A start that a recall meets should end its record and begin again. Merely giving no answer could keep a writer waiting for as long as refused starts overlap, since those share one record.
