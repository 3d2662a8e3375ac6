# Other people's tests of parallel I/O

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

With every descriptor that can read forced through the page cache, as [before Linux 6.6](../docs/use/semantics.md#kernels), the results were the same.

**Not run:** HDF5's other parallel programs; PnetCDF's that are in Fortran, C++ or m4, or in other directories; ROMIO's benchmarks, tests of
large files, Fortran programs, and its four `noncontig` programs, which use `MPI_LB` and no longer compile. Nothing ran under faults, or on separate machines.
