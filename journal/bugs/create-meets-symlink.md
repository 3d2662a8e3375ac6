# An open that may create gave `ESTALE`

Rank 3. Breaks P2, P24. Open.

**How it showed.** While other mounts kept making the name a symlink or a FIFO and removing it, 1% of the opens failed.

**Cause.** The answer to a create can only be a regular file. For anything else the kernel was sent to walk again, which it does
once.

**Tried in vain.** Release 0.4 noted what the create had met, and showed that to the second try's lookup if the name was absent by then. Later calls were shown such notes too, and [emptied files](create-follows-a-removed-symlink.md).
Two narrower rules did not stop that, so the note is gone. An open that loses the race on both tries gives `ESTALE`, and has changed nothing.

A cure seems possible, and is not built. The answer to a lookup may be of any kind, so the daemon would make the file already in the second try's lookup, and keep it for the create that follows.
It would first have to make the checks that the kernel makes between the two.

**Test.** The simulator's `an_open_that_may_create_is_never_stale_while_another_node_makes_its_name_a_symlink` is an expected failure. It replaces one on real mounts, which had to win a race.
`a_create_gives_no_error_but_estale_while_others_make_its_name_a_symlink_or_a_fifo` allowed no error while the note existed. `benchmarks/create-meets-symlink.py` measures the bug.
