# Starting a program discarded another node's stores into its file

Breaks P34. Fixed, and in no release.

**How it showed.** One mount mapped a program's file and stored a byte. Another started the program. The first's `msync` and `close` gave `ETXTBSY`, and the store was gone. On ext4 the `execve` fails.

**Cause.** A shard refused a start only beside registered writers. A mapper registers at its first write-back, which the [running program](running-program-is-overwritten.md) then refused.

**Cure.** The shard also asks the file's logged mappers whether they have it open to write. The log alone cannot tell, as a mapping's use lasts until the node's last descriptor of any kind is closed.
A silent mapper refuses the start until its eviction, as a silent writer does.

**Left.** A mapping whose first page is touched after the start, through a descriptor from before it, still loses the stores that are written back during the run. `msync` and `close` give `ETXTBSY`.
By reading, no earlier refusal is better. `fuse_passthrough_mmap` sends no request. A refused fetch is a `SIGBUS`, also for a program that only loads, and a page that another mapping has fetched needs no fetch.
A second reading of `fs/fuse/passthrough.c` agrees, but that is no proof that no cure exists. The start could be refused, as on ext4, if every `O_RDWR` open were logged. That was not tried.

**Test.** `a_file_that_is_mapped_to_store_is_not_run_until_it_is_unmapped_and_keeps_the_stores`.

**Cost.** Nothing for a file that nobody has mapped to store. Otherwise each mapper is asked at least twice for a start.
