# Files kept one parity fragment in a cluster that had grown to six servers

Rank 1. Breaks P61, P145. Fixed.

**How it showed.** An independent tester of the object servers (a model) grew a cluster from one object server to five, and then to six. `status` was healthy. With two servers killed, 15 of 48 files could not be read.

**Cause.** At five servers the files were rewritten with one parity fragment. Only objects in a group's first two positions counted as having too little parity, so the sixth server changed nothing.

**Fix.** Every object with less parity than its pool promises is under-protected. The servers rewrite it, and `status` is not healthy until then. The promise counts only the servers that stay, so a replacement for one of five servers rewrites nothing.

**Test.** `a_cluster_that_grows_in_steps_is_healthy_only_once_every_file_survives_two_losses`, and `a_sixth_server_exposes_objects_with_one_parity_unless_it_replaces_another`. The simulator's other tests of growth, the seeded one too, now hold old files to the present promise whenever `status` is healthy.
`a_fourth_domain_is_not_empty_while_an_object_needs_it` demanded that objects of 3+1 stay on seven servers, which is this bug. It now finds those objects on five servers, and orders its drain before the other two come.
Two tests of a repair that waits for later object servers grew from three servers, and waited for those to empty, which the rewriting and the backup's retained objects now prevent. One now drains before it adds, and the other grows from six servers to 14.

**Cost.** A pool that reaches six servers rewrites its older files once. A cluster that had grown so under release 0.4 does that during the upgrade, and is not healthy meanwhile.
