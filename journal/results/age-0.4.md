# An old file system in release 0.4

**A record, and no decision.** It is of an earlier release.

**Release 0.4 (d6534664).** One virtual machine of 32 AMD EPYC cores ran three metadata servers and all clients. The tree had 56 to 65 million names, of which one in 45 had 4 KiB. The target is 94 million.
Rates assume the lower count. Each figure is of one run, unless it has a range.

| | measured | target |
|---|---|---|
| Slowest close of 42,000 ranks, beside 18,000 analysis operations a second over the whole tree | 1.02 s (0.77 to 1.66), against 0.75 s (0.62 to 0.97) beside a million names. Medians of nine | 1.25 times as long: **missed,** at 1.36 |
| That analysis's p99 | 720 to 880 ms, against 31 to 141 | |
| Healthy after one server's restart | 7.0 and 7.4 s | 30 s |
| Healthy after one server was emptied | 250 s | 10 minutes at 94 million |
| `du`, `find -name` and `fsck --quick` | 580,000, 1.3 million and 1.5 million names a second | 500,000 |
| Their memory, and the mount daemon's | 36 to 61 MiB, and 125 MiB | 2 GiB |
| An idle server's CPU, among 8 and among 128 empty ones | 4.3% and 10.2% of a core | 3%: **missed** |
| A directory of 2,000 names on those 8 and 128 | A listing 5 and 10 ms, a `stat` 4 and 14 ms | The same: **missed** |

For the old tree's checkpoints, the tables were dropped from the page cache ten times a second. No limit was set on memory. [The journal](../age.md#sixty-million-names) tells what else the run lacked.

```sh
shoal local up --dir D --meta 3 --mounts 1
for step in fill churn checkpoint tools restart refill; do benchmarks/age.py shoal D $step; done   # COLD=1 for the checkpoint
```
