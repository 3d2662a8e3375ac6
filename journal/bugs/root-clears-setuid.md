# Root's truncation through a user's descriptor clears setuid

Rank 3. Breaks P24. Open.

**How it showed.** In a comparison with ext4. A user opened a setuid file to write, and root called `ftruncate` on that descriptor. The setuid and setgid bits went. ext4 keeps them.

**Cause.** A change through a descriptor is made in its opener's name. A descriptor can lose root's privileges (`demote`), but never gain them.

**Fix.** None has been tried. The change would have to carry its caller beside the opener's capability, and `squash_root` must not take that capability away.

**Test.** `setuid_outlives_roots_truncation_through_a_users_descriptor` is expected to fail.

**Cost.** None.
