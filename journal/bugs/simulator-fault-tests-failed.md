# Two of the simulator's fault tests failed on a build after release 0.4

Rank 4. Cannot be reproduced.

**How it showed.** A developer (a model) noted two failures, and named neither the tests nor their seeds. That build's commit is not in this history.

**What is known.** Two changes were named beside them: calls that take the relay after a stall, and a link that counts as slow at 0.7 s. Both came after release 0.4, and [that limit has gone again](../after-release-0.4.md#what-stayed-and-what-went). Whether the cause went with the speed work is unknown.

**Test.** `make test` runs all of the simulator's fault tests.
