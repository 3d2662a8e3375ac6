# A repair removed paths that it did not list, and left some damage

Rank 2. Breaks P155. Fixed.

**How it showed.** The repair's engineer (a model) found these by reading, but for the immutable inodes, which were a tester's lead.

**Cause.** The search for paths walked from the root, and took a listing's error for an empty directory. A directory's second name went unlisted. Widening an outdated stripe dropped the names that belonged elsewhere, even if no other stripe had them.
A wrong parent and a name on the wrong stripe were never found, and an immutable inode was never adopted.

**Fix.** Paths come from the shards' tables of names, and an error stops the repair before it removes any. Second names are printed too. A stripe keeps its names until each has been moved by a transaction. A repair's steps do not heed `chattr +i`.

**Test.** The seeded `a_damaged_tree_that_has_been_used_is_repaired_and_no_path_goes_untold`, `a_directory_must_take_the_one_with_its_name_for_its_parent`, and `an_immutable_file_without_a_name_is_adopted`.

**Cost.** Listing damaged files reads all names twice.
