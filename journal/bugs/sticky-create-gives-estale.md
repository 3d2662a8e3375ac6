# Racing creates in a sticky directory gave `ESTALE`

Rank 2. Breaks P2, P24. Fixed, and in no release.

**How it showed.** An independent tester of the new fixes (a model) had three users on three mounts make and remove one lock file in a directory of mode 1777. About 5% of the opens failed.

**Cause.** A create that met another user's file there had the kernel walk again, to apply `fs.protected_regular`. Since [no note holds a regular file](create-truncates-a-renamed-file.md), the second try could lose the same race. By reading, release 0.4 had also emptied the file before the kernel refused it.

**Fix.** The daemon applies that rule itself, before any truncation, and asks for no second try.

**Test.** `an_open_that_may_create_is_never_stale_while_other_users_make_its_file_in_a_sticky_directory`, which failed without the fix. The refusal has only a unit test, as the test machine's setting is 0.

**Cost.** None.
