# After an eviction, a clean descriptor was checked against the file's mode again

Rank 2. Breaks P44. Fixed.

**How it showed.** A descriptor of a file that was created with mode 0444, or made private since, gave `EIO`.

**Cause.** The client opened the file again in its opener's name.

**Fix.** `Query::Reopen` gives the new session a capability in exchange for the old one's.

**Test.** `a_handle_keeps_its_rights_across_an_eviction_whatever_the_mode_has_become`.

**Cost.** A new query at level 3; until that is switched on, the mode is still checked. Whoever has the client key and learns another
session's capability can now exchange it too.
