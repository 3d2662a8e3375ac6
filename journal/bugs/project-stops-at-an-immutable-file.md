# `shoal project -r` stopped at an immutable file

Rank 4. Fixed. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** The command named one file and failed. The rest of the tree stayed in the old project, with its quota and its retention time.

**Cause.** The first file that refused its project ended the walk.

**Fix.** The command names each such file, goes through the rest of the tree, and then fails.

**Test.** `a_tree_joins_a_project_but_for_its_immutable_files_which_are_named`.

**Cost.** A caller who may set no project gets one line for each file.
