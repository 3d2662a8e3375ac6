# Another node could overwrite a running program

Rank 2. Broke P78. Fixed from level 4 on.

**How it showed.** A job ran a program on one mount. A `cp` on another replaced the file's bytes, and the job died of `SIGSEGV`.

**Cause.** Only the kernel that ran the program knew of it.

**Fix.** The shard [logs who runs a file](../file-uses.md). An open to write, a truncation or a write then gives `ETXTBSY` on every client, and `EBUSY` on a mount of release 0.3.
`execve` gives `ETXTBSY` while a client that has written to the file has it open to write.

**Test.** `a_program_cannot_be_overwritten_while_another_mount_runs_it_and_can_once_it_has_exited`, its preloaded form, `a_file_that_another_mount_is_writing_is_not_run_until_it_is_closed`,
the shard's stories in `uses.rs`, and the simulator's in `programs.rs`. The planted bug is `forget-runs-at-an-eviction`.

**Cost.** A node's first run sends two logged requests, which relays merge for a job, and waits for one: 11.7 ms in place of 7.2. A run within a second of the last sends nothing.
An open to write just after a run waits for one recall and one sync: 2.8 ms in place of 0.9. A refusal takes 258 ms. These are medians of dev builds on a busy machine.
