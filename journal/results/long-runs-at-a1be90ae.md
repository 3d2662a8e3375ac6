# Long runs at a1be90ae

**A record, and no decision.** It is of an earlier release.

That commit is some hours before the end of release 0.4. A model that wrote none of its code ran all of these side by side, on one machine of 32 cores with Linux 7.3.
Other work kept the load average at 96 to 367. Every run is listed, and the builds are release builds unless a row says otherwise.

| check | result |
|---|---|
| `benchmarks/soak.sh`, for an hour | It had 179 rounds and 122 faults, with no error, and left nothing. **Memory was not flat:** the spared metadata server had 658, 849 and 937 MiB by thirds, 4 MiB under the limit. [The cause and the cure](../soak.md#an-arena-for-each-thread). |
| `shoal-check recovery-storm --flood 3600 --clients 400 --ranks 8400`, confined to four cores that other work used too | No election, no eviction and no server stood down, in 587 checkpoints beside 22 million creates. The slowest close took 4.2 s. |
| [xfstests' generic group](../xfstests.md#before-release-04) | 207 tests passed, 11 of them at a second try. Nine failed, and one did not finish. |
| The simulator | All 820 seeds that had ended passed: 350 of the two families with five replicas, and 470 of the others. The run was stopped far short of twice 10,000, which would take about 22 core-hours. |

The seeds were among the first 300 from each family's 60,000th, and from 2,960,000 and 6,005,000.
**Seed 6060020 has no verdict:** it had not ended after two minutes of CPU time. Its calls and its audit were over, so this seems to be [the judge's search](../bugs/judge-searches-for-ever.md), which has no limit. The next nine seeds passed apart.

## Recorded runs

The recorder is that of [the independent checks](reliability-0.4.md). Each run had all loads, and kept every promise that it judges.

| build | seed | options | seconds | calls | faults |
|---|---|---|---|---|---|
| a1be90ae | 7001 | | 180 | 320,180 | 21 |
| a1be90ae | 7002 | Preloaded | 180 | 249,373 | 27 |
| a1be90ae | 7003 | Only the faults of mounts, and kills and pauses | 240 | 290,623 | 35 |
| A development build of 9c61f184 with 3f56617e's change | 7004 | Preloaded | 150 | 180,148 | 17 |
| The same | 7005 | Five replicas on six metadata servers | 150 | 137,104 | 21 |
