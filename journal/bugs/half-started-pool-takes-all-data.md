# Files that a half-started pool took kept one parity fragment

Rank 1. Breaks P61, P70. Fixed.

**How it showed.** An independent tester of the object servers (a model) added unnamed servers, host by host, to a cluster of named pools. New files went to the pool `default` once it had three servers. With twelve servers and a healthy `status`, two losses made 9 of 48 files unreadable.

**Cause.** The same as in [a cluster that grows in steps](growth-in-steps-keeps-one-parity.md): an object kept the parity that it was written with.

**Fix.** The same. The files are rewritten when their pool reaches six servers. A pool of three to five servers still takes files, and promises them one loss.

**Test.** Those of that bug.

**Cost.** The same.
