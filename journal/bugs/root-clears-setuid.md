# Root's change through a user's descriptor cleared setuid

Rank 3. Breaks P24. Fixed.

**How it showed.** In a comparison with ext4. A user opened a setuid file to write, and root called `ftruncate` on that descriptor. The setuid and setgid bits went. ext4 keeps them.

**Cause.** A change through a descriptor was made in its opener's name. A descriptor could lose root's privileges (`demote`), but never gain them. That went for writes and `fallocate` too.

**Fix.** A truncation is made in its caller's name, with the opener's capability. A write or an `fallocate` is root's if its request has user 0, the kernel does not ask to clear the bits, and root is not squashed.
The request of an `fallocate` never asks that, so its thread's capabilities are read. That holds for the one request, so a user's write beside it still clears them.

**Test.** `setuid_outlives_roots_change_through_a_users_descriptor_and_not_the_users_next`,
`setuid_goes_at_a_hole_that_root_punches_without_capabilities_through_a_users_descriptor`.

**Cost.** One look into `/proc` at root's `fallocate`.
