# IO500 on one machine

**A record, and no decision.** It is of an earlier release.

**This is not a valid submission,** and cannot be compared with the IO500's lists. A phase stopped after 10 s where the rules ask for 300, and `ior` wrote only 2 GiB and 0.7 GiB.
The servers' disks were in memory (tmpfs), no cache was dropped, and a rank may have read through the mount that wrote. The machine of 32 cores was busy with other work, so the figures show little more than that every phase runs to its end.

Commit 6a5fffc, `io500-sc25_v1`, Linux 7.3. There were 8 ranks on 4 mounts, 4 metadata servers and 6 object servers. One run each:

```sh
benchmarks/io500.sh target/release/shoal /dev/shm/io500 PATH/TO/io500 [target/release/libshoal_preload.so]
```

| phase | mount alone | preloaded | |
|---|---|---|---|
| `ior-easy-write` | 1.41 | 2.09 | GiB/s |
| `ior-easy-read` | 1.64 | 1.89 | GiB/s |
| `ior-hard-write` | 1.38 | 1.36 | GiB/s |
| `ior-hard-read` | 0.12 | 0.19 | GiB/s |
| `mdtest-easy-write` | 2.51 | 4.92 | kIOPS |
| `mdtest-easy-stat` | 2.75 | 9.88 | kIOPS |
| `mdtest-easy-delete` | 2.12 | 2.73 | kIOPS |
| `mdtest-hard-write` | 1.24 | 2.69 | kIOPS |
| `mdtest-hard-stat` | 5.68 | 14.82 | kIOPS |
| `mdtest-hard-read` | 3.88 | 7.61 | kIOPS |
| `mdtest-hard-delete` | 2.25 | 3.33 | kIOPS |
| `find` | 39 | 158 | kIOPS |
| score, marked `[INVALID]` by the program | 1.71 | 2.88 | |

The preload library has no part in a `write`, so the two figures for `ior-easy-write` tell how much the other work disturbed the runs.
