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

**Left.** A descriptor that is older than the file's execute bit. To log every `O_RDWR` open would cost each two logged requests.
Also a start between the node's eviction and its return, since an eviction ends the use. One run on real processes showed that: `msync` and `close` gave `ETXTBSY`, and the store was gone.

**Test.** `a_file_that_is_mapped_to_store_is_not_run_until_it_is_unmapped_and_keeps_the_stores`. `a_file_that_could_yet_be_mapped_to_store_is_not_run_until_it_is_closed_and_keeps_the_stores` and `an_open_that_can_store_and_a_start_on_another_mount_never_both_succeed` fail on release 0.5.

**Cost.** Nothing for a file that nobody has mapped to store. Otherwise each mapper is asked at least twice for a start.

By counting, an `O_RDWR` open of a file with an execute bit logs a use and its end.
