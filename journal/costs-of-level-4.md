# What the cures of level 4 cost

**A record, and no decision.** It compares builds of releases 0.3 and 0.4.

Release 0.3 (ebdbdef6) against bc661acf, with all of its cures together. Later commits are not measured. No run isolates one cure, so this page names no causes.

- **Mapping a small file and reading it takes 63 to 86% longer,** or 0.7 to 0.8 ms more. With a store and an `msync` it takes 34% longer.
- **A preloaded mount's second checkpoint takes 24% longer,** and its slowest create 32%. Its first is no slower.
- A `write` to a file opened `O_RDWR` takes half the time.
- In every other row that rose, the ranges overlap. The largest are the slowest create of the libraries' second round (17%) and a plain mount's first checkpoint (14%). Three turns cannot tell those from noise, nor rule them out.

## Method

Both are release builds, by `make build`. They ran in three turns, 0.3 first, with no warm-up and on new clusters. Each cell is the median, with the best and worst run in brackets. No run was dropped. A change is bold where the ranges do not overlap.

Servers and clients shared one virtual machine that ran nothing else: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18, and ext4 on one virtual disk. Its host had other tenants. In runs of about 118 s, the cores together waited for the host for 3, 15 and 47 s with 0.3, and for 19, 22 and 19 s with level 4. The run with 47 s is 0.3's worst in most rows, so it widens the ranges and may hide a cost.

## The checkpoint

```sh
shoal local up --dir D --meta 8 --object 3 --mounts 0
shoal status --config D/client.toml --wait 20; sleep 2
shoal bench checkpoint --config D/client.toml --clients 4800 --ranks 100800 --bytes 4096 \
    --rounds 2 --pause 1 --json --like library    # then `--like mount`, on another new cluster
```

| seconds | release 0.3 | level 4 | change |
|---|---|---|---|
| libraries, round 1, slowest close | 1.036 (0.994 to 1.132) | 1.071 (1.057 to 1.107) | +3% |
| libraries, round 1, slowest create | 0.355 (0.294 to 0.376) | 0.339 (0.331 to 0.355) | -5% |
| libraries, round 2, slowest close | 1.153 (1.094 to 1.265) | 1.163 (1.096 to 1.231) | +1% |
| libraries, round 2, slowest create | 0.390 (0.341 to 0.503) | 0.456 (0.394 to 0.468) | +17% |
| like mounts, round 1, slowest close | 1.990 (1.801 to 2.363) | 1.923 (1.807 to 2.049) | -3% |
| like mounts, round 1, slowest create | 1.266 (1.074 to 1.514) | 1.136 (1.094 to 1.283) | -10% |
| like mounts, round 2, slowest close | 2.173 (2.016 to 2.634) | 2.200 (2.020 to 2.454) | +1% |
| like mounts, round 2, slowest create | 1.393 (1.290 to 1.834) | 1.309 (1.222 to 1.648) | -6% |

**Level 4's figures for `--like mount` include [the cheaper generator](truthful-benchmark.md#timed-by-itself),** and it reported the generator as the limit in all six rounds. They show no gain of the file system's, and may hide a small cost.

Every checkpoint on this page had no errors, and all of its files were read back with the right bytes. A library's rank sent 2.27 to 2.29 requests before, and 2.26 to 2.28 after. A modelled mount's sent 2.55 to 2.61, and 2.54 to 2.58.

## 1,000 ranks on a real mount

This and the parts below ran in order on one cluster.

```sh
shoal local up --dir E --meta 4 --object 6 --mounts 2
shoal status --config E/client.toml --wait 20; sleep 2
shoal bench checkpoint --config E/client.toml --mount E/mnt/0 --clients 1 --ranks 1000 --bytes 4096 \
    --rounds 2 --json    # then with `--preload $PWD/target/release/libshoal_preload.so`
```

| seconds | release 0.3 | level 4 | change |
|---|---|---|---|
| plain, round 1, slowest close | 2.080 (2.007 to 2.437) | 2.374 (2.255 to 2.392) | +14% |
| plain, round 1, slowest create | 2.079 (2.006 to 2.433) | 2.372 (2.253 to 2.390) | +14% |
| plain, round 2, slowest close | 1.992 (1.970 to 2.259) | 2.161 (1.939 to 2.232) | +8% |
| plain, round 2, slowest create | 1.991 (1.968 to 2.259) | 2.159 (1.937 to 2.232) | +8% |
| preloaded, round 1, slowest close | 0.960 (0.930 to 1.048) | 0.927 (0.907 to 0.929) | **-3%** |
| preloaded, round 1, slowest create | 0.958 (0.929 to 1.046) | 0.925 (0.905 to 0.927) | **-3%** |
| preloaded, round 2, slowest close | 0.211 (0.199 to 0.215) | 0.262 (0.260 to 0.272) | **+24%** |
| preloaded, round 2, slowest create | 0.196 (0.191 to 0.206) | 0.259 (0.248 to 0.265) | **+32%** |

## Single calls

A C program that is not in this repository repeats each call for up to 0.5 s, from one process, on files five names below a plain mount's root. Reads and writes are of 4 KiB, in a file of up to 32 MiB. It checks each call's result and length, but does not compare bytes.

| mean, µs | release 0.3 | level 4 | change |
|---|---|---|---|
| `read`, in order | 51.1 (47.8 to 52.7) | 48.9 (47.6 to 49.3) | -4% |
| `pread` at random, after one pass | 442 (419 to 512) | 425 (412 to 441) | -4% |
| `write`, opened `O_WRONLY` | 77.1 (72.5 to 86.3) | 81.5 (79.4 to 81.6) | +6% |
| `write`, opened `O_RDWR` | 165 (144 to 185) | 81.9 (81.3 to 90.5) | **-50%** |
| `fstat` | 79.3 (67.3 to 86.6) | 76.2 (71.6 to 77.0) | -4% |
| `stat` | 830 (793 to 986) | 799 (783 to 816) | -4% |
| `stat` of an absent name | 782 (780 to 854) | 743 (727 to 765) | **-5%** |
| `open` and `close` | 1,011 (953 to 1,146) | 1,102 (1,033 to 1,172) | +9% |
| `creat` and `close` | 2,668 (2,382 to 3,131) | 2,806 (2,750 to 2,852) | +5% |
| `unlink` | 1,925 (1,688 to 2,258) | 2,053 (2,000 to 2,061) | +7% |

## Small files

A Python program that is not in this repository does each row to 200 files of 4 KiB, one after another, on a plain mount. A time runs from the open to the end of the close. It compares the bytes of every mapping that it reads. After each rewrite's row and the store's, it reads all the files back through the other mount.

| mean, µs | release 0.3 | level 4 | change |
|---|---|---|---|
| write a new file | 3,581 (2,904 to 4,442) | 3,420 (3,399 to 3,678) | -4% |
| rewrite it with `O_TRUNC` | 6,239 (5,873 to 7,512) | 6,038 (5,758 to 6,212) | -3% |
| rewrite it in place | 4,564 (4,408 to 5,286) | 4,471 (4,189 to 4,532) | -2% |
| map it privately, and read | 1,333 (1,252 to 1,744) | 2,174 (1,890 to 2,277) | **+63%** |
| map it shared, and read | 912 (833 to 1,117) | 1,698 (1,508 to 1,801) | **+86%** |
| the same, with one file 200 times | 928 (871 to 1,237) | 1,603 (1,467 to 1,705) | **+73%** |
| map it shared, store and `msync` | 5,115 (4,722 to 6,136) | 6,877 (6,425 to 7,025) | **+34%** |

## Everyday programs

The driver, `everyday`, is a Python program that is not in this repository. It makes the files through one mount, works on them through the other, and checks every answer.

| seconds | release 0.3 | level 4 | change |
|---|---|---|---|
| read 205 MB in calls of 4 KiB | 3.285 (3.282 to 3.619) | 3.572 (3.169 to 3.800) | +9% |
| then 20,000 such reads at random | 8.633 (7.894 to 8.774) | 8.312 (8.080 to 9.631) | -4% |
| scan a mapping of it 10 times, each after another process's open | 0.064 (0.063 to 0.071) | 0.062 (0.059 to 0.063) | -3% |
| start Python 10 times, importing 8 modules | 10.753 (10.426 to 10.826) | 10.943 (9.773 to 11.341) | +2% |
| `ls -l` of 5,000 names | 5.335 (5.020 to 5.602) | 5.385 (4.779 to 5.503) | +1% |
| `rm -r` of them | 8.606 (8.109 to 10.051) | 8.564 (7.685 to 9.613) | 0% |
