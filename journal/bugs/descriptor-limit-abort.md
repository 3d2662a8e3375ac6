# A server at its limit of open files could abort

Rank 3. Breaks P11 and P75. Fixed. Left by a developer (a model) from [an earlier fix](table-files-outgrow-the-limit.md).

**How it showed.** In a test, no descriptor was to be had as the log began a file, not even a spare one. The process ended with `SIGABRT`.

**Cause.** raft-engine opens and syncs the log's folder itself, and panics if either fails.

**Fix.** A panic of raft-engine over an error of the system restarts the server in its own process, as other failures of the log do. That closes all its descriptors.

**Not chosen.** A patched raft-engine could wait instead, but the project would have to keep a copy of the whole library for one line.

**Test.** `a_log_that_loses_even_its_spare_descriptors_restarts_its_server`.

**Cost.** The race still costs a restart, but needs no supervisor.
