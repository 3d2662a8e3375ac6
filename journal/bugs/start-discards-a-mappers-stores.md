# Starting a program discarded another node's stores into its file

Breaks P34. Fixed, and in no release.

**How it showed.** One mount mapped a program's file and stored a byte. Another started the program. The first's `msync` and `close` gave `ETXTBSY`, and the store was gone. On ext4 the `execve` fails.

**Cause.** A shard refused a start only beside registered writers. A mapper registers at its first write-back, which the [running program](running-program-is-overwritten.md) then refused.

**Cure.** The shard also asks the file's logged mappers whether they have it open to write. The log alone cannot tell, as a mapping's use lasts until the node's last descriptor of any kind is closed.
A silent mapper refuses the start until its eviction, as a silent writer does.

**A later mapping.** A mapping whose first page was touched after the start, through a descriptor from before it, still lost its stores. `fuse_passthrough_mmap` sends no request, and a refused fetch is a `SIGBUS`.
So from level 6 on, an `O_RDWR` open of an existing file with an execute bit logs a use that a start heeds. At first [that was a mapping's](execute-bit-makes-a-mapper.md). The mount then opens the file once more, mostly from its cache, since a start may have come between. A creator is a writer already.

**After an eviction.** The new session logged the use again, but told a start that it could not store, as it knew nothing of an idle descriptor. So a start 5 s after the node's return passed, and a later store was dropped with `ETXTBSY`. The answer now goes by the use itself.
`a_descriptor_that_lay_idle_across_an_eviction_keeps_its_program_from_running_again` failed without that.

**A start that has got through.** Two cases were left: a descriptor that is older than the file's execute bit, and a start between a node's eviction and its return. In both, `msync` gave `ETXTBSY`, and the store was gone.
No log can keep those starts out: to log every `O_RDWR` open would cost each two logged requests, and a use that outlasted its session would let a dead node bar a program for good.
So the store is kept out instead. Before a mapping's first page, a node that can store asks whether the file runs. If it does, the page fault waits. By then the node is a mapper, so no further run begins.
After 120 s the fetch fails, which ends in `SIGBUS`, as a full disk does on ext4. That also hits a program that only reads through such a mapping, since a fetch does not tell a load from a store.
`a_store_is_kept_whose_file_was_started_during_its_nodes_eviction` and `a_store_is_kept_whose_descriptor_is_older_than_a_running_programs_execute_bit` cover the two cases. Nobody has run them without the wait, so they are not known to fail then. No test reaches the `SIGBUS`.

**Test.** `a_file_that_is_mapped_to_store_is_not_run_until_it_is_unmapped_and_keeps_the_stores`. `a_file_that_could_yet_be_mapped_to_store_is_not_run_until_it_is_closed_and_keeps_the_stores` and `an_open_that_can_store_and_a_start_on_another_mount_never_both_succeed` fail on release 0.5.

**Cost.** Nothing for a file that nobody has mapped to store. Otherwise each mapper is asked at least twice for a start.

By counting, an `O_RDWR` open of a file with an execute bit logs a use and its end. A mapping of a file that is open with `O_RDWR` takes one more query, before its first page.
