# A start let a writer into a running program

Rank 2 (model-labelled). Breaks P78. Fixed in release 0.6. Found by an independent tester of release 0.5 (a model).

**How it showed.** One node ran a program that it had written through an `O_RDWR` descriptor. A second started it again and again, and a third opened it to write: 67 of 110 opens succeeded, and the running program's memory changed. Two writes also got `ETXTBSY` while nothing ran. Those figures are the tester's.

**Cause.** A shard gave each answer to every check of the file whose stamp was no newer. A start asked the runner's node, as a mapper, whether it could store. Its "no" then cleared that node in the writer's check, which had asked whether it ran the file.
In the same way any session's release of a write lock counted as "still running". And a mapper that had been cleared stayed so after it had become a writer.

**Fix.** A rival is a session in one role: runner, writer or mapper. Each role has its own recall and answer, and an answer counts only for a check that has asked that rival. With the fix 0 of 47 opens succeeded, beside 940 starts.

**The shard's other answers,** by reading. Lock releases carry a key and a stamp, delegations a generation, challenges a term, and censuses, votes, quota rounds and surveys an id. Facts for a plan may be another operation's, but they name their probe, and the plan checks them again. No second case was found.

**Test.** `a_runner_that_says_it_cannot_store_lets_another_start_in_and_no_writer`, `only_a_runners_word_that_it_runs_refuses_a_writer` and `a_mapper_that_could_not_store_and_then_writes_keeps_a_waiting_start_out`. Each fails without the fix.

**Cost.** A session that both writes and maps a file gets two recalls for a start.
