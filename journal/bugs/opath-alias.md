# An outsider's `O_PATH` descriptor cannot be opened

Rank 4. Breaks P32. Fixed in 0.6.

[Programs outside the daemon's container are now refused](../callers-in-doubt.md), which `posix::names::outsiders` tests. The rest of this page tells of release 0.5 and its tests.

**How it showed.** [The cure for two mappings of one file](hard-link-mappings.md) left it, and a reader of the journal (a model) listed it. A program outside the daemon's container holds a file by `O_PATH`, another node renames the file, and the program holds it by the new name. To open that descriptor gives `ESTALE`.

**Cause.** The two lookups may be those of a `rename`, so the second is shown an inode that cannot be opened.

**Fix.** None was built. The daemon could take a check of the directory between the two lookups for a sign that this is no `rename`. But all outsiders have the thread id 0, so another program's check would pass for that sign.
Two nodes' equal renames would then both succeed more often, and a wrong answer is worse than this refusal.

**Test.** `a_file_that_an_outsider_holds_by_its_new_name_just_after_its_old_one_can_be_opened`, an expected failure.
