# What the cures of release 0.5 cost

Release 0.4 (a1be90ae) against bb9defca, with all of its cures together. Later commits are not measured. No run isolates one cure, so the causes are by reading.

- **A write under a separate lock file takes six times as long,** about as long as one with `fsync`. [The unlock now commits it](bugs/lock-file-misses-a-write.md).
- **Making small files one by one takes a third longer,** as [each is looked up first](bugs/create-truncates-a-renamed-file.md).
- **A netCDF-4 checkpoint takes a fifth longer,** as its lock is a request of its own.
- Other checkpoints of mounts take 7 to 9% longer. For the one with `O_EXCL` no cause is known.

| seconds | release 0.4 | bb9defca | change |
|---|---|---|---|
| Checkpoint, libraries | 0.504 (0.461 to 0.522) | 0.471 (0.470 to 0.504) | -7% |
| Checkpoint, modelled mounts, `O_EXCL` | 0.783 (0.760 to 0.790) | 0.834 (0.818 to 0.844) | **+7%** |
| The same, `fopen` | 0.825 (0.813 to 0.875) | 0.897 (0.882 to 0.937) | **+9%** |
| The same, netCDF-4 | 1.159 (1.047 to 1.212) | 1.405 (1.374 to 1.410) | **+21%** |
| List 50,400 names | 0.055 (0.048 to 0.065) | 0.071 (0.057 to 0.072) | +29% |
| Make 1,000 files of 4 KiB, one by one | 2.858 (2.793 to 3.004) | 3.789 (3.458 to 3.799) | **+33%** |
| Remove them by a preloaded `rm -r` | 1.056 (1.043 to 1.172) | 1.273 (1.202 to 1.293) | **+21%** |
| Write 1 GiB | 1.395 (1.310 to 1.479) | 1.425 (1.419 to 1.447) | +2% |
| Read it on another mount | 0.763 (0.740 to 0.869) | 0.778 (0.758 to 0.809) | +2% |
| 1,000 writes, each with `fsync` | 1.138 (1.078 to 1.317) | 1.122 (1.101 to 1.134) | -1% |
| 1,000 writes, each under a lock file | 0.214 (0.212 to 0.225) | 1.282 (1.257 to 1.285) | **+499%** |
| 1,000 stores, each with `msync` | 1.549 (1.490 to 1.688) | 1.688 (1.577 to 1.783) | +9% |

## Method

```sh
make build && benchmarks/cure-costs.py target/release/shoal NEW_DIR
```

The builds ran in three turns, 0.4 first, with no warm-up and on new clusters. Each cell is the median, with the best and worst run in brackets. No run was dropped. A change is bold where the ranges do not overlap. A checkpoint has 50,400 ranks on 2,400 clients, and its figure is the slowest close.

Eight metadata servers, six object servers and the clients shared one virtual machine that ran nothing else: 32 cores of an AMD EPYC, 128 GiB and Linux 6.18. In runs of about 30 s, its cores together waited under 1 s for their host.
