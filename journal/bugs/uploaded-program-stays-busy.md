# A program that was saved through a gateway cannot be run on other nodes

Rank 3. Bears on P78. Open.

**How it showed.** An independent tester of the newest fixes (a model) wrote a script through Ganesha, and closed it. Another mount got `ETXTBSY` 47 of 47 times in 240 s. An idle writable descriptor does the same without NFS.

**Cause,** by reading. A session stays a file's writer until its last writable descriptor is closed, whichever of them wrote. Ganesha keeps one open.

**Fix.** None is in this release. A client could stop being a writer when a run asks, if it has nothing to commit and no open descriptor has written.

**Test.** `a_program_runs_once_its_writer_has_closed_it_though_that_node_keeps_an_idle_descriptor` is expected to fail.
