# Setuid outlived an empty `chown`, and a user's write through root's descriptor

Rank 2. Breaks P52. Fixed.

**How it showed.** A file kept its setuid and setgid bits after `chown(f, -1, -1)`. So it did after a write, truncation or
`fallocate` by a process that had opened it as root, and had then become a user.

**Cause.** The kernel sends such a `chown` as a change of nothing. A descriptor's changes were all made in the name of its opener.

**Fix.** A change of nothing by the owner or root counts as a `chown`. Once someone without root's privileges has changed a file
through root's descriptor, that descriptor's changes are nobody's.

**Test.** `setuid_outlives_neither_an_empty_chown_nor_a_users_change_through_roots_descriptor`.

**Cost.** Root's later writes through that same descriptor clear the bits too. A stranger's `chown(f, -1, -1)` does nothing, where
ext4 gives `EPERM`.
