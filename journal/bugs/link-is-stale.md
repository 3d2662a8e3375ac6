# `link` gave `ESTALE` if its target's directory was replaced twice

Rank 2. Breaks P22. Fixed.

**How it showed.** Beside a mount that kept removing and making the target's directory, 18 of 3,683 links did. It came with the fix for [link-misses-a-replaced-source](link-misses-a-replaced-source.md).

**Cause.** The daemon knew the kernel's second try by the target's directory and name. If the directory was another by then, it asked for a third try, and there is none.

**Fix.** It goes by the name alone. The call gives `ENOENT`, as it does on a local disk when its directory is removed. So it does if the source's directory goes.

**Test.** `a_link_into_a_directory_that_keeps_being_replaced_is_never_stale` and `a_link_whose_sources_directory_is_replaced_under_both_tries_is_not_stale`.

**Cost.** None.
