# Other people's tests

**A record, and no decision.** It is of an earlier release.

## Parallel I/O

The docs once said that parallel HDF5 and MPI-IO work across mounts. They lost data, and the claim was taken back (728c4a4). Before making it
again, with [write locks](write-locks.md), we ran the libraries' own tests. "On Shoal" is the build that became 7e44a76.

They ran unchanged, with 4 ranks that alternate between two mounts (2 for `types_with_zeros`), on Linux 6.18.
Each ran once on each of Open MPI 4.1.4's two implementations of MPI-IO, OMPIO and ROMIO. ext4 is the control, with all ranks in one directory.

| Suite | Runs | Passed on ext4 | On Shoal | Before byte-range locks (c160246) |
|---|---|---|---|---|
| HDF5 1.10.8: `testphdf5`, `t_mpi`, `t_pread`, `t_filters_parallel` | 8 | 8 | **8** | 2 |
| PnetCDF 1.12.3: the 48 C programs of `test/testcases` and `test/nonblocking` | 96 | 96 | **96** | 94 |
| ROMIO 3.2.1: 19 of its C programs | 38 | 35 | **35** | 34 |
| IOR 4.1.0+dev: 47,008-byte records in one file, read back by another rank; independent, collective, and once by POSIX | 5 | 5 | **5** | 5 |

**The three failures** are Open MPI's, and the same on ext4. `atomicity` reads a mix of old and new bytes on OMPIO, though it passes now and then. `error` wants MPICH's
wording from ROMIO, and an error that OMPIO does not give.

At c160246 these failed as well: `testphdf5`, `t_mpi` and `t_filters_parallel` on both; `alignment_test` and `flexible` on ROMIO; and `shared_fp` on OMPIO.

With every descriptor that can read forced through the page cache, as [before Linux 6.6](../docs/admin/sizing.md#kernels), the results were the same.

**Not run:** HDF5's other parallel programs; PnetCDF's that are in Fortran, C++ or m4, or in other directories; ROMIO's benchmarks, tests of
large files, Fortran programs, and its four `noncontig` programs, which use `MPI_LB` and no longer compile. Nothing ran under faults, or on separate machines.

## xfstests

[The results](xfstests.md) are of the second run. The first, of 7d3a93f, gave each test 150 s and 5 GB: of the same 719, 171 passed, 23 failed and 8 did not finish.

| tests | what we found | what we did |
|---|---|---|
| 683 | **A user's `fallocate` within the file left setuid and setgid.** The shard took a commit that changed no byte for no change. | Every commit that writes moves the times and clears the bits, as in Linux. |
| 683, 684 | **Setgid without group-execute outlived the change of a user outside the group.** We had the rule of older kernels. | A commit's record tells root, members and outsiders apart. Truncation and `chown` go by the same rule. |
| 184, 434, 633 | **`mount -o suid,dev` gave a mount with neither, and said nothing.** mount(8) takes them for its defaults, and hands them to no helper. | `allow_suid` and `allow_dev`. To assume them unless told `nosuid`, as `mount.fuse` does, would have changed the safe default. |
| 294, 306, 452 | `mount -o remount,ro` was refused. | Only the kernel knows of `ro`, so the helper passes it on. |
| 074, 113, 133, 464, 551, 590 | The disk filled: 590 writes 8 GiB, and the others overwrite faster than the 45 s for which old bytes are kept. | They pass with 24 GB. 208 fills that too; space came back within 75 s. |
| 069, 089, 127, 476, 521, 522, 642, 707 | Slow, and not stuck: 069 makes three million appends, and 089 waits for a sync at each step. | They pass in 4 to 16 minutes, at a load average of up to 270. |

074 looked the worst, for it printed "Corruption". It stores through mappings, and its disk was full, so the pages could not be written back. With room it finds none. Tried apart, such a loss gives `ENOSPC` at `msync` or `close`, which 074 does not check.

The first version of the remount refused any option that the mount did not show. But mount(8) sends all of fstab's along, so that refused nearly every real mount.
