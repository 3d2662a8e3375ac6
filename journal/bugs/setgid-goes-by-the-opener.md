# A write went by its descriptor's opener in what it left of setgid and setuid

Rank 3. Breaks P24, P52. Fixed. What is left under `squash_root` is open: POSIX allows it, but P52 says that a store keeps the bits.

**How it showed.** In 800 random histories of seven kinds of caller on one descriptor, beside ext4. A setgid bit without group execute was kept or cleared by the groups of the opener, and not of the writer.
Root without capabilities kept that bit at an `fallocate`. And a store into a mapping cleared both bits if a user had opened the file, where ext4 keeps them. No history kept a bit that lends rights to a program where ext4 cleared it.

**Cause.** Writes were committed in the name of the opener, or of root or nobody. The request of a write has no groups, and that of a write-back has no caller.

**Fix.** The daemon reads the writing thread's groups, and commits in that thread's name. A commit that carries several authors' writes goes by
the one who clears most. Stores into a mapping are committed as root's, and so leave both bits.

Release 0.4 read the groups only if the mode that it last saw had the bit, and so missed another node's `chmod g+s`. A reader of the journal (a model) listed that, and the shortcut is gone.

Under `squash_root` no commit is root's, so stores still clear the bits as the opener's write would. POSIX lets any change of a file's bytes clear them, and that grants nobody anything. A commit would need a flag to leave the bits, and a shard could not check that flag: any client could then change a writable setuid program of root's.

**Test.** `a_write_through_anothers_descriptor_goes_by_the_writers_groups`, `a_users_store_into_a_mapping_leaves_setuid_unless_a_write_goes_with_it`.
`a_write_goes_by_the_writers_groups_though_its_node_has_not_heard_of_the_setgid_bit` failed with the shortcut. `a_users_store_into_a_mapping_leaves_setuid_though_root_is_squashed` is an expected failure.

**Cost.** A user's writes read `/proc` once a second for each thread. A thread that may change its groups pays that for each write.
