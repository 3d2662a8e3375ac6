# The checkpoint at full scale, at 2b759f7

**A record, and no decision.** It is of an earlier release.

403,200 ranks on 19,200 clients, in one untuned directory. There were 76 virtual machines of 4 cores: 32 metadata servers, 24 object servers (three with
a manager too) and 20 for the clients, with a round trip of 2 ms or more. Syncing and authentication were on. Another client read every file back, and no
finished run had an error or a wrong byte. On each client machine:

```sh
shoal bench checkpoint --config client.toml --part $I/20 --barrier $FIRST:7099 \
    --clients 19200 --ranks 403200 --bytes 4096 --pause 2 FLAGS
```

| clients, and flags | slowest create of each round, s | slowest close, s |
|---|---|---|
| Library; `--rounds 10 --cleaners 100` | 0.61, 1.08, 0.75, 1.01, 0.68, 0.57, 0.78, 0.78, **1.92**, 0.74 | 2.32 to 4.25, median 3.15 |
| The same on a new cluster, six rounds | 0.78, 0.72, 0.57, 0.59, 0.56, 0.74 | 1.68 to 2.74, median 2.30 |
| Library; `--bytes 0` | 0.59, 0.52, 0.42 | the same |
| 240 of them real mounts; `--mount` | 1.89, 0.76, 0.76 | 2.40, 2.28, 2.54 |
| Those mounts with `--preload` | 0.85, 0.49, 0.83 | 2.59, 1.93, 2.38 |
| 240 real mounts, and all others `--like mount` | **3.40, 2.71, 2.37** | 4.58, 4.28, 3.98 |
| Library; a metadata server is stopped with `SIGSTOP` amid the creates | 2.58 | 2.95 |
| Library; `--bytes 69632`, on other machines of the same kind; cleaners in the last round | **3.47, 3.67**, 0.90 | 12.57, 11.12, 20.09 |

Reading back took 0.7 to 1.9 s, and 19 to 20 s with 68 KiB a rank. The mounts' ranks create with `O_EXCL`; without it each create costs a lookup more.

## Against the targets

| target | |
|---|---|
| Slowest create under 2 s in the worst of ten, and under 1 s in the median | met, at 1.92 and 0.77 s |
| Slowest close under 2 s in the median | **missed** |
| Under 2 s when every client is like a mount | **missed.** The busiest of the load generator's threads was itself busy for 2.5 s in the last round, so the servers may not be the limit. |
| Creates and closes under 5 s when a server dies | met, in one run |
| 68 KiB a rank: slowest create under 2 s | **missed.** On the first set of machines we also cut off a run of three rounds after 110 s, and one of a single round after 70 s, with no figures. On the second a round took about 45 s in all. |

The code before write locks and credit [was faster](full-scale-again.md) on the same machines.
