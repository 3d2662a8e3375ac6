# The recovery storm could kill its server after the checkpoint

Rank 3. Breaks no promise. Fixed.

**How it showed.** On a starved host the short `recovery-storm` failed now and then with "the server died too late". With the first doomed writer held up for 9 s, it did so with no create left unanswered.

**Cause.** The scenario's two writers store 128 MiB while the job pauses for 3 s, and only then does it begin to watch the logs. Nothing made the job wait for that.

**Fix.** If the strike is not ready after 2 s, the job's process is stopped until it is. The limits, the workload and the moment of the strike are the same, and a run that is ready in time is not touched.

**Test.** The scenario itself, with a writer held up as above: it then passed, with 99% of the creates unanswered. A starved thread of one server's log did not make it late, in one try.

**Cost.** None.
