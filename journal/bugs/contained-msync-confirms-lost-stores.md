# `msync` confirmed the lost stores of a mapper that was taken for a gateway

Rank 1. Breaks P13, P35, P47. Fixed. No release had it. Found by an independent tester of the clients (a model).

**How it showed.** Three ranks outside the daemon's container mapped one file, and stored into it. A `read` handed the stores to the daemon, and an eviction took them. Two ranks got no error from `msync`, `fsync` or `close`. The same happened with no container if the ranks used `open_by_handle_at`.

**Cause.** [A gateway's descriptor that has never written](gateway-never-commits-a-file-again.md) forgets a loss at its sync. The kernel writes all stores back through one descriptor, so the others seemed never to have written.

**Fix.** No descriptor forgets a loss while its node holds pages of the file that a program could store into.

**Test.** `mappers_that_are_taken_for_a_gateway_are_each_told_of_their_lost_stores` failed without the fix.

**Cost.** On a gateway where a file has been mapped, a descriptor that was open at a loss fails until it is closed, as any other program's does.
