# Catching a new leader that does not wait for old leases

**In force.**

**The problem.** A new leader knows nothing of the last one's cache locks, so it changes nothing for a lease. A trial let creates and commits skip that wait, which is unsafe, and passed 400 seeds in the study of failovers.
So the simulator could not judge any change that shortens a failover.

**Why it was missed.** Four things must meet. A leader is cut off from its followers but not from a client. That client has a lock on what is about to change. Another client's change reaches the new leader in the
last 0.8 s of the lease. And the first looks in what is left of it. The random workload's programs make one call at a time, on a few names that keep changing, and the same cut stalls most of them.

**What was built.** `testing/sim/src/old_leases.rs` cuts each metadata server off in turn. A *holder* has cached absent names, a listing or a directory's size, and keeps renewing its lease. A *changer* begins
changes throughout the election, and the holder looks as each is acknowledged. The seed draws the routes, the moment, and whether other clients still reach the old leader.
Seeds from 9,000,000 begin so, beside the usual workload, and go on to the usual faults. A new kind of fault among the old ones would have dealt every old seed afresh.

| seeds from 9,000,000 that fail | one pair of clients | six pairs, as built |
|---|---|---|
| no planted bug | 0 of 200 | 0 of 100 |
| `create-under-old-leases`: creates and commits skip the wait | 6 of 60 | 63 of 100 |
| `skip-wait-for-old-leases`: every change does | not run | 83 of 100 |

Three of those 83 were caught by the usual workload, and the rest by a holder. One pair catches little, presumably because the holder's route must lead to the old leader and the changer's past it.

Each kind of cached fact also has a story, on eight seeds. All three fail with the second bug. The listing's removes names, so it rightly passes with the first.

**Not covered.** No holder caches a file's attributes or bytes beside a commit, so the half of the trial that lets commits through is not shown to be caught by itself.
