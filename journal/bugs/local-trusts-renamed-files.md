# `shoal local` trusted files that a stranger could have moved into an open folder

Rank 1. Breaks P50. Fixed.

**How it showed.** By a reading of the code (by a model). In the test it takes another cluster's plan and configs, which say where it writes.

**Cause.** [The last cure](local-trusts-moved-links.md) went by each entry's owner and links, and a rename changes neither.

**Fix.** After its own changes, `shoal local` dates the folder's directories before their birth. Any change of names moves that date, and only the owner can set it back. An open directory without that date is refused, unless all that would be trusted in it is empty directories.

To refuse every open folder would have brought back [an earlier bug](local-refuses-open-folders.md). In release 0.5, whoever could write to the folder's parent could still exchange it for another of the caller's. Release 0.6 refuses a folder below any directory that is open and not sticky. That also refuses a home made under umask 002, which a test of 0.5 had required to work, until a `chmod go-w`.

**Test.** `a_folder_in_which_names_have_moved_while_it_was_open_is_refused`, and `a_folder_below_one_in_which_others_may_move_names_is_refused_until_that_is_closed`.

**Cost.** An open folder of release 0.4, or one to which its owner has added a name, needs a `chmod go-w` first.
