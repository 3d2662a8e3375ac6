# Setuid outlived an empty `chown`, and a user's write through root's descriptor

Rank 2. Breaks P52. Fixed.

**How it showed.** A file kept its setuid and setgid bits after `chown(f, -1, -1)`. So it did after a write, truncation or
`fallocate` by a process that had opened it as root, and had then become a user. After a first fix,
`fstat` still showed the bits until a user's write was flushed. And root's write cleared them if a user's earlier descriptor was still open.

**Cause.** The kernel sends such a `chown` as a change of nothing. A descriptor's changes were all made in the name of its opener.

**Fix.** A change of nothing by the owner or root counts as a `chown`. Once someone without root's privileges has changed a file
through root's descriptor, that descriptor's changes are nobody's. Attributes show what the unflushed writes will leave of the
mode, and root's writes are root's again once the user's are committed.

**Test.** `setuid_outlives_neither_an_empty_chown_nor_a_users_change_through_roots_descriptor` and
`setuid_goes_at_a_users_write_and_not_at_roots_next_beside_the_users_descriptor`.

**Cost.** None. What is left is in [empty-chown-is-not-refused](empty-chown-is-not-refused.md) and [setgid-goes-by-the-opener](setgid-goes-by-the-opener.md).
