# A repair that cannot make `/lost+found` leaves a shard closed for good

Rank 3 (model-labelled). Fixed in release 0.6; no release had it. An independent tester (a model) found it in the [closing of shards](../closed-shards.md#closing).

**How it showed.** The root directory was immutable, and a vouch closed its shard and left some inodes without a name. Each `shoal fsck --repair` failed with `EPERM`, and `chattr -i` waited for the repair.

**Cause.** The order to make `/lost+found` went through the checks of a user's `mkdir`. So, by reading, a metadata disk that is short of space refused it too, as did a quota on the root's project or inherited group.
The order to rename an exposed `/lost+found` failed if that directory was immutable or its new name was taken. Before shards were closed, the operator could clear each of these away.

**Fix.** Both orders skip those checks. `/lost+found` inherits no group, project or ACL. An exposed one gets the next number that gives a free name.

**Left.** Only a repair that finds the tree sound opens a shard. Any other flaw that it cannot mend would leave only a restore. None is known.

**Test.** `lost_and_found_is_made_despite_an_immutable_root_a_short_disk_or_a_quota` and `a_lost_and_found_is_moved_aside_though_it_is_immutable_and_its_new_name_is_taken`.
