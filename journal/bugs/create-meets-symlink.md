# An open that may create gave `ESTALE`

Rank 3. Breaks P2, P24. Partly fixed.

**How it showed.** While other mounts kept making the name a symlink or a FIFO and removing it, 1% of the opens failed.

**Cause.** The answer to a create can only be a regular file. For anything else the kernel was sent to walk again, which it does
once.

**Fix.** The daemon notes what the create has met. If the second try's lookup finds the name absent, it is shown that, which had
the name during the call. That takes kernel stacks. And if the target of that symlink loses the same race, the open still gives `ESTALE`: the kernel makes no third try.

A cure for the rest seems possible, and is not built. The answer to a lookup may be of any kind, so the daemon would make the file already in the second try's lookup, and keep it for the create that follows.
It would first have to make the checks that the kernel makes between the two.

**Test.** `an_open_that_may_create_succeeds_while_others_make_its_name_a_symlink_or_a_fifo`.
`an_open_that_may_create_succeeds_while_others_make_its_name_and_their_target_symlinks` is an expected failure. In release 0.4 it accepted any number of `ESTALE`s.
It goes on until it has seen one, as nothing can hold a call up between the lookup and the create of `fuse_atomic_open`. `benchmarks/create-meets-symlink.py` measures it: 33 of 2,000 opens gave `ESTALE`, on a busy machine.

**Cost.** One more lookup in that race.
