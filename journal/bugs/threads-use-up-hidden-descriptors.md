# A preloaded program's threads used up its last descriptors

Rank 4. Breaks P58. Partly fixed.

**How it showed.** An independent tester of the clients (a model) ran 48 or more threads under `ulimit -n 1024`. The program's opens failed from about 765 descriptors on, and some new files showed a private name in `/proc`.

**Cause.** Each thread kept up to six descriptors from 768 on, with no bound for the process. With none left, a create could not open its directory.

**Fix.** Links are kept only in the lower half of those numbers, and directories in the lowest quarter. A descriptor for one call keeps its low number if no high one is free.

**Test.** `many_threads_leave_descriptors_to_their_program_and_open_files_by_their_own_names` gave `EMFILE` without the fix. It did not show a private name.

**Cost.** Threads beyond that go through the kernel. The library can still keep 128 of 1,024 descriptors.

**Left.** The finder's script still fails: no private name shows, but only 897 of its 900 opens succeed under a limit of 1,024.
`many_threads_leave_their_program_every_descriptor_that_its_limit_allows` is an expected failure.
The library [no longer keeps directories](preload-keeps-the-fence-up.md). That does not cure this, as each thread still keeps a socket and a mount table.
