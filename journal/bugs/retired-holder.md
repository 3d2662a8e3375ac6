# A retired position got no heir when its holder was lost

Rank 3, and data is lost after two further losses. Breaks P62. Fixed, and in no release. Found by a developer (a model), by reading.

**How it showed.** In the simulator, a server died while a [narrowing](../narrowing.md) waited. Two minutes later objects still lacked its fragments.

**Cause.** The managers replaced only owners, and a retired position has none.

**Fix.** A server outside the group becomes the position's next holder, and rebuilds it. A server that is being drained will do, unless it is empty already.
The test then showed a second fault: the lost server's own positions went to holders of retired ones, which so had two fragments of an object. Such a holder gets a successor too.

**Test.** `a_lost_servers_retired_positions_are_rebuilt_while_a_narrowing_waits`.

**Cost.** Fragments are rebuilt that a rewrite may soon replace. If every server already has a position in the group, there is no heir, as for any other position.

**It came back in release 0.6,** when other work changed the story's timing. A drain had moved one position just before the narrowing, and its former owner still counted as having a position in the group, so no server was left to be the heir.
A former owner whose heir has caught up now counts as free. The test is unchanged.

A second reader (a model) found no way for that to lose a fragment: holders are released, and strays erased, by position. It raised two points, and both are mended. A former owner's copies are not proven spare before the group's audit, so a server that has nothing of the group now inherits first. And a survey asked a server with two positions twice, so that it counted its exposed objects twice.
The tests are `a_former_owner_inherits_a_retired_position_only_if_no_server_is_free_of_the_group` and `a_former_owner_that_has_inherited_a_retired_position_is_asked_once`.
