# A sticky bit held for 5 s after another node had taken it off

Rank 4. Broke P50. Fixed, within [the limits of watches](stale-owner-and-acl.md).

**How it showed.** The journal stated it, and a reader (a model) listed it. In the new test a stranger's `fsetxattr` on a directory gave `EPERM` after each of 20 `chmod`s.

**Cause.** `xattr_permission` refuses by the kernel's copy of the bit, before any request. The directory was watched, but only a `chown` alerted its watchers.

**Fix.** So does a `chmod` that takes the bit off a directory.

**Test.** `a_stranger_may_set_an_attribute_through_a_descriptor_once_the_sticky_bit_is_off`, which failed without the fix.

**Cost.** One more request for such a `chmod`. Any `chmod` of a directory first reads its mode, which is nearly always cached.
