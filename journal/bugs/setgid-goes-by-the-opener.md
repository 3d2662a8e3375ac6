# A write went by its descriptor's opener in what it left of setgid and setuid

Rank 3. Breaks P24, P52. Fixed.

**How it showed.** In 800 random histories of seven kinds of caller on one descriptor, beside ext4. A setgid bit without group execute was kept or cleared by the groups of the opener, and not of the writer.
Root without capabilities kept that bit at an `fallocate`. And a store into a mapping cleared both bits if a user had opened the file, where ext4 keeps them. No history kept a bit that lends rights to a program where ext4 cleared it.

**Cause.** Writes were committed in the name of the opener, or of root or nobody. The request of a write has no groups, and that of a write-back has no caller.

**Fix.** If the mode that the mount last saw has setgid without group execute, the daemon reads the writing thread's groups, and commits in that thread's name. A commit that carries several authors' writes goes by
the one who clears most. Stores into a mapping are committed as root's, and so leave both bits.

On a mount with `squash_root` no commit is root's, so stores still go by the opener there. So does a write whose node has not heard of another node's `chmod g+s`.

**Test.** `a_write_through_anothers_descriptor_goes_by_the_writers_groups`, `a_users_store_into_a_mapping_leaves_setuid_unless_a_write_goes_with_it`.

**Cost.** A user's write looks up the mode in the daemon's memory. In a file with that bit it also reads `/proc`, once a second for each thread.
