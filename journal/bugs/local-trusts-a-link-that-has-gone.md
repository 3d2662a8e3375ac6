# `shoal local` took a stranger's link for its own folder, if the link came and went

Rank 2. Breaks P50. Fixed.

**How it showed.** With `fs.protected_symlinks = 0`, a stranger kept renaming a link in a place like `/tmp` that led to a folder of root's. Within 0.25 s the name passed the check. The stranger could then
put any folder there, as in [local-up-in-a-strangers-directory](local-up-in-a-strangers-directory.md).

**Cause.** The folder was looked at through the link, and the link's owner only afterwards. A name that was missing by then counted as safe.

**Fix.** Every name on the way must be seen, from the root down, before the folder is looked at.

**Test.** `a_strangers_link_that_comes_and_goes_is_never_taken_for_our_folder`.

**Cost.** None.
