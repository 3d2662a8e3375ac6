# The waits for several dead writers add up

No bug, on a later reading (model-labelled): P48 allows 1.5 s for each silent client, and promises one wait only to `ls -l`. [The semantics](../../docs/use/semantics.md) describe it, and a plain test holds it to that. It was listed as follows.

Rank 3. Breaks P48. Open. Gathered from [the journal of limits](../limits.md).

**How it shows.** Four nodes each write a file, and die together. In the simulator, another node takes 5.9 s to open the four in turn.

**Cause.** A shard probes a writer only when a call meets one of its files, and then waits 1.5 s. A listing probes all writers of its files at once, so `ls -l` waits once.

**Fix.** None was tried. A shard would have to probe all its writers when one falls silent.

**Test.** `writers_that_have_died_together_cost_a_reader_of_all_their_files_one_deadline_each` allows the four opens 6 s. As an expected failure it allowed 3 s.
