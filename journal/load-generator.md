# A load generator that cannot flatter

**In force.**

**The problem.** The headline figure is the slowest of 400,000 creates, from a barrier that spans 40
machines whose wall clocks differ by tens of milliseconds. At a target of one or two seconds that is
several percent, in whichever direction luck has it.

**Releasing and timing.** Three ways were considered; only the last was built.

| way | error |
|---|---|
| Release at a wall-clock time, and compare wall clocks | the skew, either sign |
| Broadcast "go", and time each worker from its arrival | too short by the spread of the arrivals, which is worst when the machines are busiest |
| Probe each worker's monotonic clock; start it at the latest reading that the instant can be, and time it from the earliest | too long by at most a round trip, never too short |

Each round prints that bound as `clock_doubt_ms`. Percentiles come from a histogram of three digits,
which also rounds up.

**One thread a process.** On our machines a process may open 20,000 files, so there must be several processes anyway.
Making each single-threaded leaves no lock in the generator, and lets one client's ranks be one task:
they all make their calls before the client's socket is written, as the ranks of a node that wake
from one barrier nearly do. The ranks' futures are built before the barrier.

**Latency from the barrier, not from the call.** A rank whose call the generator delays is charged the
delay. Timing from the call would hide a generator that is the bottleneck, and with it any queue in the
client library. For the same reason analysis is an open loop, timed from when an operation fell due.

**Proving that a kill came in mid-checkpoint.** 20,000 ranks take about half a second, so a test that
sleeps and then kills mostly kills an idle server. The tests let the clients run in steps of 2 ms
until some names exist, kill as they resume, and then assert from the report that the checkpoint
ended after the kill.

**Page faults were a quarter of the generator.** `perf` on 2,000 clients of 200 ranks put the kernel's
zeroing of pages first: the allocator gave the ranks' memory back between batches. With purging off in
the workers, three rounds took 43 CPU-seconds instead of 57, and 9,000 page faults instead of 2.6
million (one run each, load average about 80). A rank's future is 2.1 KiB, so there was little to gain
there, which had been the first guess.
