# An open that may create gave `ESTALE`

Rank 3. Breaks P2, P24. Partly fixed.

**How it showed.** While other mounts kept making the name a symlink or a FIFO and removing it, 1% of the opens failed.

**Cause.** The answer to a create can only be a regular file. For anything else the kernel was sent to walk again, which it does
once.

**Tried in vain.** Release 0.4 noted what the create had met, and showed that to the second try's lookup if the name was absent by then. Later calls were shown such notes too, and [emptied files](create-follows-a-removed-symlink.md).
Two narrower rules did not stop that, so the note is gone. Without it, 6 of 600 simulated opens gave `ESTALE`. With the narrowed note, 2 of 31,624 real ones had.

**Fix.** A create that meets such a file tries again for 2 s before it sends the kernel back. So `ESTALE` takes two lost races, against files that each stay that long. The open has then changed nothing.

A cure for the rest seems possible, and is not built. The answer to a lookup may be of any kind, so the daemon would make the file already in the second try's lookup, and keep it for the create that follows.
It would first have to make the checks that the kernel makes between the two.

**Test.** The simulator's `an_open_that_may_create_is_never_stale_while_another_node_makes_its_name_a_symlink`, which failed without the wait, and `an_open_that_may_create_succeeds_while_others_make_its_name_a_symlink_or_a_fifo`.
Expected to fail: the simulator's `an_open_that_may_create_is_never_stale_though_two_lasting_symlinks_come_in_its_way`.

**Cost.** A create that loses a race with a lasting symlink takes 2 s, and holds up its node's other changes in that directory.
