# One machine, at 6a5fffc

**A record, and no decision.** It is of an earlier release.

One virtual machine with nothing else on it: 32 AMD EPYC cores, 125 GiB, one ext4 disk, Debian 12 and Linux 6.18. Servers and clients shared the cores, and all was measured
in one sitting of 23 minutes. No checkpoint had an error or a wrong byte. Misses are in bold. Up to [everyday programs](#everyday-programs), each cluster was new, and made by

```sh
shoal local up --dir D --meta 8 --object 3 --mounts 0    # one mount for the removal
export SHOAL_CONFIG=D/client.toml
```

## The checkpoint, in turns with c160246

It should be no slower. Three clusters of each commit took turns, with three rounds of each size, so each figure is of nine rounds.

```sh
shoal bench checkpoint --clients 9600 --ranks 201600 --rounds 3 --pause 2 --bytes 0    # and then 4096
```

| s: median (best to worst) | c160246 | 6a5fffc | ratio of the medians |
|---|---|---|---|
| empty files, slowest create | 0.47 (0.42 to 0.63) | 0.52 (0.49 to 0.65) | **1.11** |
| 4 KiB, slowest create | 0.60 (0.51 to 0.84) | 0.64 (0.54 to 0.69) | **1.07** |
| 4 KiB, slowest close | 1.75 (1.50 to 1.83) | 1.87 (1.71 to 2.18) | **1.07** |

The ranges overlap, but all three medians are slower. Each commit ran its own load generator, and only the newer one warms itself up before the barrier, which may flatter it.
The most requests a rank in any round were 1.11 for empty files in both, and with 4 KiB 2.17 then and 2.27 now.

## Shapes of real programs

The customer's shapes, with 2,000 clients, 42,000 ranks and empty files. Five rounds on one cluster, each with a new seed, after one `plain` that was not counted.
A ratio is the time for each operation of the phase `timed`, over that of the median `plain`. Their generator, `patterns.py`, is not in this repository;
`benchmarks/shapes.py` prints others.

```sh
patterns.py SHAPE --clients 2000 --ranks 42000 --seed N >workload
shoal bench replay workload --history history --json
```

| shape | operations | median, s | worst, s | ratio: median | worst | limit |
|---|---|---|---|---|---|---|
| `plain` | 42,000 | 0.135 | 0.150 | 1 | 1.11 | |
| `same-mkdir` | 42,000 | 0.058 | 0.059 | 0.43 | 0.44 | 1 |
| `stat-first` | 84,000 | 0.219 | 0.238 | 0.81 | 0.88 | 1.5 |
| `listed-first` | 84,000 | 0.233 | 0.255 | 0.86 | 0.94 | 1.5 |
| `rename` | 84,000 | 0.311 | 0.340 | 1.15 | 1.26 | 2 |
| `one-inode` | 10,080 | 0.117 | 0.142 | 3.6 | 4.4 | 5 |
| `slabs` | 8,400 | 0.256 | 0.279 | 9.5 | **10.3** | 10 |
| `many-directories` | 126,000 | 0.318 | 0.322 | 0.79 | 0.80 | 2 |
| `search-path` | 546,000 | 0.559 | 0.596 | 0.32 | 0.34 | 1 |
| `housekeeping` | 62,650 | 0.528 | 0.538 | 2.6 | 2.7 | 4 |

Every median is within its limit, and one round of `slabs` in five is not. The only errors were the `ENOENT`s and `EEXIST`s that the shapes ask for.

## Clients like mounts

403,200 empty files should take under 4 s. The median of nine rounds was 3.80 s, and **three of them missed**.

```sh
shoal bench checkpoint --clients 19200 --ranks 403200 --rounds 3 --pause 2 --bytes 0 --like mount
```

| cluster | slowest create of each round, s |
|---|---|
| 1 | **4.03**, 3.99, 3.77 |
| 2 | 3.70, 3.62, 3.47 |
| 3 | 3.80, **4.03**, **4.20** |

## One server stopped nine tenths of the time

Checkpoints after the first should close within 1.5 times the usual. Each cluster ran four rounds of the 4 KiB checkpoint above. Then one metadata server got `SIGSTOP`
for 90 ms in every 100, from before the sessions of four more rounds opened. Each time `shoal status` named that server and its CPU, and it was stood down.

| slowest close, s | the usual: median (worst) | the first | the later ones | times the usual |
|---|---|---|---|---|
| cluster 1 | 1.56 (1.75) | 1.93 | 2.03, 1.86, 1.82 | 1.30, 1.19, 1.17 |
| cluster 2 | 1.69 (1.71) | 1.82 | 1.83, 2.30, 2.08 | 1.08, 1.36, 1.23 |
| cluster 3 | 2.04 (2.36) | 2.58 | 3.23, 4.74, 3.23 | **1.58, 2.32, 1.58** |

The slowest create was 1.08 s. In the three minutes that held the third cluster of this table and of the one before, the cores waited 87 s in all for their host, against 21 and 3 s
for the others. That may be the cause of the miss, but it was not traced.

## Removing a checkpoint

`shoal rm -r` of 400,000 files in one directory, through a mount that had not seen them, should take under 5 s. Nothing was left.

```sh
shoal bench checkpoint --clients 2000 --ranks 400000 --bytes 0    # and then 4096
time shoal rm -r D/mnt/0/checkpoint-*
```

| s, on three clusters | median | best | worst |
|---|---|---|---|
| empty files | **7.07** | **6.90** | **7.13** |
| 4 KiB | **7.66** | **7.18** | **7.70** |

[The journal](../purge.md#what-limits-a-removal) tells what limits it.

## Everyday programs

The customer's `everyday`, three times on each system, in turns. All were up together, with two mounts each. Shoal had 4 metadata and 6 object servers. MooseFS 3.0.117 kept two copies, and
CephFS 16.2.15, by FUSE, three. A difference from MooseFS of under 50 ms passes. Neither `everyday` nor `peer`, which starts the other systems, is in this repository.

```sh
peer up moosefs M 2; peer up ceph C 2; shoal local up --dir D --meta 4 --object 6 --mounts 2
[LD_PRELOAD=$PWD/target/release/libshoal_preload.so] everyday D/mnt/0/NEW D/mnt/1/NEW
```

| s: median (worst) | mount alone | preloaded | MooseFS | CephFS | times MooseFS: alone, preloaded | wanted |
|---|---|---|---|---|---|---|
| `small_reads` | 0.48 (0.54) | 0.47 (0.60) | 0.61 (0.74) | 0.74 (0.78) | 0.78, 0.77 | 2, 1.2 |
| `random_reads_again` | 0.058 (0.063) | 0.063 (0.076) | 0.069 (0.105) | 0.055 (0.087) | 0.84, 0.91 | 2, 1.2 |
| `mapping_beside_opens` | 0.044 (0.049) | 0.064 (0.066) | 0.042 (0.048) | 0.044 (0.051) | 1.05, within 50 ms | 2, 1.2 |
| `ten_imports` | 10.98 (12.53) | 5.82 (6.17) | 3.70 (4.60) | 9.27 (11.15) | 2.97, **1.57** | 3, 1.2 |
| `long_listing` | 5.48 (5.62) | 0.12 (0.13) | 1.27 (1.50) | 5.41 (6.47) | **4.3**, 0.10 | 2, 1.2 |
| `removal` | 8.97 (9.74) | 8.75 (9.72) | 1.55 (1.75) | 9.05 (10.71) | 5.8, 5.7 | |

`ten_imports` on the mount alone passes narrowly: turn by turn it was 2.7, **3.1** and 2.5 times MooseFS's. MooseFS lets the kernel keep attributes for a second, and answers a change from one
server's memory. CephFS is coherent, and answers from memory too. Shoal shows a change at once, and syncs it on two servers before it answers.

A preloaded cached `stat` should take under 5 µs, and does. Three runs of [cached-stat.c](../../benchmarks/cached-stat.c), with a million calls preloaded and 2,000 without:

| µs: median (worst) | preloaded | mount alone |
|---|---|---|
| an absolute path, of depth 5 | 4.07 (4.25) | 714 (718) |
| a miss there | 4.03 (4.05) | 671 (718) |
| from the working directory | 3.13 (3.16) | 605 (617) |
| from a descriptor | 2.71 (2.72) | 202 (218) |
| a miss from a descriptor | 2.59 (2.61) | 137 (139) |

## Not measured

mdtest and IOR, which Debian 12 does not package. So it is not known whether this commit's shared-file writes of 47,008 bytes are ahead of CephFS, GlusterFS and MooseFS.
The journal has earlier runs of [IOR](../write-locks.md) and of [mdtest](../preload.md).
