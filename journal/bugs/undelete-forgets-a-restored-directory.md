# A partly restored directory lost its other files

Rank 2. Breaks P113 and P115. Fixed from level 5 on. Found by an independent tester of undelete, quotas and scans (a model).

**How it showed.** A user restored one file of a removed directory, and then ran `mv` or `chmod g+w` on the directory. None of its other 10 files came back.

**Cause.** A restored directory has a new id. Only its name and its mode tied it to the old id, under which the deletions are stored.

**Fix.** The directory's home notes the old id until its deletion expires, and the walk asks for those ids. For a directory that came back below level 5, the command now reports the files that it cannot reach.

**Test.** `the_rest_of_a_restored_directory_follows_it_through_a_move_a_chmod_and_a_second_removal`, and `undelete_brings_back_what_a_model_does`.

**Cost.** Two rows for each restored directory, and one more round trip for each 256 directories of a walk.
