# A purge removes only one name of a file that has several

Rank 4. Breaks P124. Open.

**How it showed.** An independent tester of the operator's tools (a model) purged ten old files of three names each. Ten names went, twenty were "in use", and no byte was freed.

**Cause.** The first unlink moves the file's change time, so the file is no longer old.

**Fix.** None was tried yet. The purge's unlink could leave that time, but a mount's check of renames relies on each unlink moving it.

**Test.** `a_purge_removes_every_name_of_an_old_file`, an expected failure.

**Cost.** None.
