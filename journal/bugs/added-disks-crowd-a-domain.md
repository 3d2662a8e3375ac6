# Added disks put two fragments of an old object in one host

Rank 1. Breaks P13, P61, P70. Fixed.

**How it showed.** After each of four hosts got a second disk, one host's loss took 3 of 96 old files.

**Cause.** The seating allowed two positions in a domain once groups were wide, though old objects had one parity fragment. A drain or a rebuild could
crowd any object in the same way, and end healthy.

**Fix.** No move makes a third position in a domain, or a second among a group's first three. The fourth is kept apart too while there are four domains, and heads that
the earlier build has crowded are moved apart. A drain that has no such move waits, and says why. A lost server is rebuilt even in a crowded domain, but
the cluster is then not healthy, and the server cannot be forgotten.

**Test.** `a_second_disk_in_each_host_leaves_old_objects_apart`, `the_third_host_is_neither_drained_nor_forgotten_until_another_has_come`,
`heads_that_an_earlier_release_has_crowded_are_a_problem_until_they_are_apart`, and the random test of [forgotten-disk-halves-parity](forgotten-disk-halves-parity.md).

A review broke the first version thrice. The earlier build's 3+1 objects were lost after a dead fourth host was forgotten. Writes failed once two domains had been rebuilt in the third. And a
server that was replaced in its own domain could stay in exile. Each has a test now: `a_lost_fourth_host_is_missed_for_what_the_release_before_has_put_on_four`,
`writes_go_on_when_two_domains_of_three_have_been_rebuilt_in_the_third`, `a_lost_server_can_be_replaced_in_its_own_domain`.

**Cost.** The managers do not know a group's objects, so they refuse some drains that would have done no harm, and nothing overrides that. A cluster of three domains cannot go back to two.
One that has lost a whole domain of three stays unhealthy until it is replaced. Some drains move two positions of a group for one.
