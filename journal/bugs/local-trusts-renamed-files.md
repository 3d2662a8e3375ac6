# `shoal local` trusted files that a stranger could have moved into an open folder

Rank 1. Breaks P50. Fixed.

**How it showed.** By a reading of the code (by a model). In the test it takes another cluster's plan and configs, which say where it writes.

**Cause.** [The last cure](local-trusts-moved-links.md) went by each entry's owner and links, and a rename changes neither.

**Fix.** After its own changes, `shoal local` dates the folder's directories before their birth. Any change of names moves that date, and only the owner can set it back. An open directory without that date is refused, unless all that would be trusted in it is empty directories.

To refuse every open folder would have brought back [an earlier bug](local-refuses-open-folders.md). Whoever may write to the folder's parent can still exchange it for another of the caller's.

**Test.** `a_folder_in_which_names_have_moved_while_it_was_open_is_refused`.

**Cost.** An open folder of release 0.4, or one to which its owner has added a name, needs a `chmod go-w` first.
