# A killed job's waits added up

Rank 3. Broke C1. Fixed. Found by an independent tester of jobs, limits and killed programs (a model).

**How it showed.** Slurm drains a node after 60 s. In an outage, 300 killed ranks that synced one shared file took 87 and 92 s to end. With no outage, a killed program with a limit on its bytes and 300 open files took over 70 s.

**Cause.** The kernel holds a file's lock over `fsync`, so the ranks came one by one, and each whose request reached the daemon had 5 s of its own. An exit closes its files one by one, and each `close` waited for the limit until the daemon looked at its thread, after 250 ms.

**Fix.** A dying thread does not wait to save a file whose saving has already outlasted its program. A limit delays no `close` of an exit.

**Tests.** `a_stray_holds_up_its_name_and_every_unlock_but_no_killed_program`, and the end of `writes_that_wait_for_their_limit_leave_their_users_memory_to_other_jobs`.

**Cost.** None is known. The saving goes on as before.
