# Objects that the earlier build has crowded stay so, and the cluster is healthy

Rank 2. Breaks P13, P70. Partly fixed.

**How it showed.** By reading, as what [forgotten-disk-halves-parity](forgotten-disk-halves-parity.md) leaves behind. A 4+1 object on five servers in three hosts is lost with two of the three.

**Cause.** Such an object has too little parity for any seating, so only writing it again can help. The managers judge health by groups, and know no objects. Nor does anything record
whether an object was written before there were three domains, and so was promised nothing.

**Fix.** Where a better seating cures it, the managers make that, and are not healthy until then. For the rest, `shoal fsck` counts `exposed_objects`, and names up to 100 of their files.
Left to do, and not tried: have the audit rewrite every exposed object, as a pack's keeper does, and fail its group until then. That would also rewrite all that a site of two domains holds when it gets a third.
The earlier build's 3+1 objects are also not guarded if a cluster that has since grown past five servers is drained from four domains to three.

**Test.** `an_object_that_the_release_before_has_crowded_is_a_problem`, which is expected to fail.

**Cost.** None.
