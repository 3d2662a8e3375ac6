# A write goes by its descriptor's opener in what it leaves of setgid and setuid

Rank 3. Breaks P24, P52. Open.

**How it showed.** In 800 random histories of seven kinds of caller on one descriptor, beside ext4. A setgid bit without group execute was kept or cleared by the groups of the opener, and not of the writer.
Root without capabilities kept that bit at an `fallocate`. And a store into a mapping cleared both bits if a user had opened the file, where ext4 keeps them. No history kept a bit that lends rights to a program where ext4 cleared it.

**Cause.** Writes are committed in the name of the opener, or of root or nobody. The request of a write has no groups, and that of a write-back has no caller.

**Fix.** None has been tried.

One is possible. A write's request names its thread, so the daemon would read that thread's groups, and commit in its name where `File::author` now takes the opener's. A write-back would leave both bits.

**Test.** Expected to fail: `a_write_through_anothers_descriptor_goes_by_the_writers_groups`.

**Cost.** None.
