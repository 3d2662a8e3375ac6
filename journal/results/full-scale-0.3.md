# Release 0.3 at full scale

**A record, and no decision.** It is of an earlier release.

**Release 0.3 (ebdbdef6), from one run of the studies of release 0.3.** After a barrier, 403,200 ranks on 19,200 clients each create, write and close a 4 KiB file in one untuned directory.
The targets are 2 s for the slowest durable close, and 1 s for the slowest create.

The run used 64 virtual machines of 4 cores: 32 metadata servers in 8 racks, 12 object servers, and 20 machines for the clients. No round had an error.

| clients | rounds | slowest close, s | slowest create, s |
|---|---|---|---|
| Library clients | 8 | 2.6 to 3.6, median 2.9 | 0.65 to 1.09, median 0.8 |
| Library clients, and 120 real mounts with the preload library | 2 | 3.6, 3.3 | 0.83, 0.97 |
| 120 real plain mounts, and modelled mounts | 3 | 5.1 to 5.4 | 2.53 to 2.55 |
| The same, beside analysis of 2 million files | | did not finish in 130 s | |
| Library clients; one server freezes 0.2 s after the barrier | 1 | 3.8 | 2.5 |
| Library clients; a rack's four servers freeze just before the barrier | 1 | 7.4 | 7.4 |

**Every row misses the target for the close.** The load generator was saturated in the rounds with modelled mounts, and was probably overloaded beside analysis.
Release 0.2 took [about half these times](checkpoint.md) on other machines. On one machine 0.2 is up to 20% quicker, so most of that difference is probably the machines.
