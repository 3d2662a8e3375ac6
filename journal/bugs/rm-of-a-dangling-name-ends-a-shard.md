# Removing a dangling name ended a shard for good

Rank 1. Breaks P75 and P141. Fixed.

**How it showed.** An independent tester of backup and repair (a model) found it. After a vouch, a user's `shoal rm -r` stopped two of four metadata servers, and again at every restart.

**Cause.** The check of an unlink passed an absent inode, and applying the committed step panicked on every replica. Renames, kept deletions, counts of names and widenings had like panics.

**Fix.** Applying passes over a step whose inode is absent, and counts stop at zero. No release wrote rows at those places, so this needs no level, and a log that release 0.4 has poisoned opens. The leader tells the managers, and `shoal status` asks for a repair.
Release 0.4 did write a row when it unlinked an inode without links: the count wrapped. So a shard logs `FloorLinks` once at level 5, and wraps until then. A first draft had a new step for unlinks instead, which every place that looks for unlinks would have had to know.

**Test.** `names_without_inodes_can_be_moved_replaced_and_removed_and_each_time_the_shard_tells`, `a_count_of_no_links_wraps_only_while_a_replica_may_be_of_the_release_before`, and the seeded `no_request_ends_a_shard_whatever_the_others_have_lost`.

**Cost.** A bug of our own that loses an inode now shows in `status` and the log, and no longer as a panic.
