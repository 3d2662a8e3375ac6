# With `squash_root`, an open directory could not be read after a `chmod`

Rank 3. Breaks P24. Fixed.

**How it showed.** It was a listed departure. A directory lost its right to be read between `opendir` and the first `readdir`, which gave `EACCES`.

**Cause.** The daemon read such a directory in root's name, which the shards took for nobody's.

**Fix.** It reads it in its owner's name, by a query that asks only for ownership. An owner could give itself that right anyway. Where root is squashed only a user can have changed the mode, and nobody can change the owner,
so root's own directories stay guarded.

**Test.** `an_open_directory_can_be_read_whatever_its_mode_has_become_though_root_is_squashed`.

**Cost.** Level 3 has one more query, `OwnNames`. Below that level it is as before.
