# Inode numbers repeated after very many vouches

Rank 1. Breaks P13, P21. Fixed for vouches. After two restores numbers can still repeat, but from level 6 on no old handle opens them.

**How it showed.** A model listed it from the cost of [an earlier cure](ids-repeat-after-a-vouch.md). A story then showed a repeat at the 97th leap of the term, and at the second on a shard that had made 2⁴⁰ inodes. It has not been seen in a cluster.

**Cause.** The term's first 96 leaps set a floor for the shard's numbers, 2³⁶ higher for each. Later leaps skipped nothing, and a floor did nothing for a shard that had passed it.

**Fix.** Every leap skips a further 2³⁰ numbers, with no bound. From level 5 on the shard logs how many it has skipped, and skips from its last number on. A shard that has no numbers left refuses creates with `ENOSPC`, which takes over 500 leaps.
From level 6 on each restore also draws 32 bits. A mount asks the managers for them, and gives them to the kernel as the generation of every inode but the root. The kernel then refuses earlier handles with `ESTALE`.

**Test.** `every_leap_of_the_term_skips_inode_numbers` and `a_shard_that_has_made_very_many_inodes_skips_numbers_too_or_else_refuses`. `no_handle_outlives_a_restore_and_each_outlives_a_remount`.

**Cost.** One record for each leap, and a field in the shard's header. A restore also ends the handles of files that it brings back. In a cluster that has been restored, each mount starts with one more request.

**Left.** A shard cannot count what it has forgotten, so any leap is a guess at that. Numbers can repeat if one loss takes over 2³⁶ inodes of a shard, or over 2³⁰ after 96 leaps, or if [a shard has averaged over 4,000 a second between two restores](restore-reuses-inode-numbers.md).
The managers cannot keep a bound, since a restore takes them back too. Holding creates to that rate would cure it, and would end the checkpoints that Shoal is for. Only wider numbers would do.
A mount of release 0.5 has no generation, and a mount that stays up through a restore, against the guide, keeps its old one.
