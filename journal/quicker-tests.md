# Running the suite side by side

**In force** since release 0.6. The aim of 20 minutes in a fresh clone on 32 idle cores **has not been measured.**

## The problem

`make test` took 36 minutes in CI, and once ran out of time. A review (by a model) found four builds in a row, 480 seed runs that were repeats, and no limit on most tests.

## What was tried

| change | outcome |
|---|---|
| **Build RocksDB alone, and then all else side by side** | Kept. Not timed by itself. |
| **Run the simulator beside the clusters, at idle priority** | Kept. It has its own clock, so waiting costs it nothing. Tests on the real clock stay at normal priority. |
| **Two slots for a cluster in place of three,** but for `promises`, which start first | Kept. A list of the tests that mostly sleep would go stale. |
| **One test for the eight families of seeds and their marks** | Kept. Each test has its own process, so sharing them in memory had run them twice. |
| The simulator's allocator in its tests, with `opt-level = 3` | Two stories took 8.6 and 27.1 s of CPU, against 10.5 and 30.2. The level raised the build to 56 minutes of CPU, so only the allocator was kept. The profile is flat: timers and wakers. |
| A limit for the whole run in nextest | Taken out before it ran, as it would fail a small machine. `.ci/run` has one, of 75 minutes. |

Every test now has a limit, and the search for an order has a budget of steps.

## Figures

No run had the machine to itself. At loads of 100 to 270, beside other clusters, the 1,812 tests on the real clock took 947 s. The two runs of fsx took over 600 s each, and so bound the suite.
Of the simulator's 496, all but three had ended by then, give or take half a minute. Two of the last were stories of over 200 s that had started late, and now start first.
In a fresh clone, beside three other builds, the builds took 17 minutes. Idle, the release alone takes 2.6, and the tests' programs 1.7 without debug information.
