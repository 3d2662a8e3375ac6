# A rename of a name to itself gave `EACCES`

Rank 3. Breaks P24. Fixed.

**How it showed.** In a comparison with ext4, where it succeeds and does nothing. The caller had no right to write the directory. Its thread had just looked up another link of the file, which had then gone.

**Cause.** It is left of [rename-between-links-is-refused](rename-between-links-is-refused.md). The daemon took that link for the rename's source, and gave each lookup of the name a new alias. The kernel saw two files.

**Fix.** A thread that looks the name up again gets the same alias. Two names never share one.

**Test.** `anybody_may_rename_a_name_to_itself_just_after_a_look_at_another_link`.

**Cost.** None.
