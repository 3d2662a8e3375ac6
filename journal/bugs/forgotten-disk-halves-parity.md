# After a disk was forgotten or a third host added, one host's loss took new files

Rank 1. Breaks P13, P61, P70. Fixed.

**How it showed.** Three hosts with two disks each, of which one was drained and forgotten: one host's loss took 22 of 24 new files. Two hosts
of four disks, and then a third: 8 of 24. `shoal status` had said healthy.

**Cause.** Groups never narrow, and writers ignored failure domains. With five servers the parity fell to one, in groups that were five wide.
A group that had grown seven wide in two domains kept three positions in one of three.

**Fix.** One rule, `proto::spread`. A writer takes no more positions of a domain than its object has parity, and the parity stays two in wide groups.
When the promise grows, so do the groups' epochs, so a writer with an older map is refused. For what the earlier build has written,
see [old-objects-stay-crowded](old-objects-stay-crowded.md).

**Test.** `one_of_two_disks_of_a_host_can_be_drained_and_forgotten`, `what_is_written_once_there_is_a_third_host_survives_any_one`, and
`whenever_a_changing_cluster_is_healthy_every_object_survives_what_it_was_promised`. That runs the real planner and the real choice of the writer through
random additions, drains, losses and returns of 1 to 12 servers in 1 to 5 domains. It moves no bytes. CI runs 300 seeds; 12,000 passed once.
`files_survive_what_they_were_promised_while_a_cluster_grows_and_shrinks` does the like with real servers in the simulator, under a writer that never stops. It holds what they store against every loss that is promised, and reads the files back.

**Cost.** Space. Five servers that were six store 3+2, not 4+1. Five servers in three domains or more store 2+1, not 3+1, and fill a little unevenly: a review found 60% of the raw space usable, where it was 75%. A crowded group of seven stores 4+2, not 5+2.
A mount of the earlier build still ignores domains.
