# Other programs' files kept a pool from getting its second parity

Rank 3 (model-labelled). Fixed. Found by CI.

**How it showed.** `servers_are_added_and_drained_while_files_are_written_and_read` and `a_backup_stays_whole_when_its_pool_gets_a_sixth_server` never saw a healthy cluster after it had grown to six servers. Both had passed on the developers' machine.

**Cause.** A server's rewrites left a twentieth of the *whole disk* free, whoever had filled the rest. On a disk of 250 GiB with 12 GiB free, a server that stored 100 MiB rewrote nothing. A drain that narrows counted the same way.

CI's free space is not on record, so this cause is inferred. On a loop device with 12 GiB free, the first test failed at the same line, with the same message; with 16 GiB it passed. There every server was held up. In CI two of them were not, which fits a disk that fell below the mark in mid-test. With 50 GiB free and a load near 150, the two tests passed 15 of 15 and 8 of 8 runs.

**Fix.** Rewrites leave a twentieth of what the server stores and has free. On a disk of its own that is about the same. `.ci/run` also builds without incremental files, which leaves the clusters more room. Neither failed test was changed.

**Test.** `files_get_their_second_parity_on_disks_that_other_programs_have_nearly_filled` and `a_drain_narrows_the_files_on_disks_that_other_programs_have_nearly_filled` fail without the fix.

**Cost.** On a shared disk, rewrites may take room that other programs wanted.
