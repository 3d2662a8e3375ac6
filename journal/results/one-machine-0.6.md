# Release 0.6 on one machine

Release builds ran in three turns with release 0.5 (44b707c5), on virtual machines of 32 AMD EPYC cores that ran nothing else, with Linux 6.18 and ext4. [The results](../../docs/results/README.md#one-machine) have the commands, the medians and the targets.
Each commit below had a machine of its own, so compare only within a table. A cell lists the turns in order. No run was left out.

## 7c9998f1

This commit still had [the unlink with no lookup](../unlinks.md), which the release lacks. That bears on the unlinks here, and on `rm_rf_1500`.

### The checkpoint

One new cluster served all five kinds of calls in turn, in the table's order. The first version (cbfab18) and the last two rows had clusters of their own. Each build had its own generator, and the gain of the new one's cheaper walk has not been taken out.
A cell has three rounds, as slowest create/slowest close in seconds/the servers' µs for a rank. Every file was read back, with no error. The host withheld 4 to 24 CPU-seconds in a turn of 190 s.

A `g` marks a round in which a worker of the generator ran or waited for a core 80% of the time; cbfab18 does not report that. **Every round like mounts has the mark, in both builds.** So those closes time the mount's code on 12 workers as much as the servers.

| | turn 1 | turn 2 | turn 3 |
|---|---|---|---|
| cbfab18, libraries | 1.33/2.00/383, 0.81/1.68/405, 0.85/1.36/325 | 0.72/1.57/264, 0.79/2.32/325, 0.89/1.76/329 | 0.63/1.80/279, 0.86/2.00/293, 0.86/1.61/311 |
| 0.5, libraries | 0.55/0.84g/205, 0.50/0.75g/199, 0.52/0.85/214 | 0.62/0.98g/230, 0.54/0.95g/231, 0.56/0.95g/218 | 0.60/0.89g/209, 0.44/0.84/193, 0.50/0.93/199 |
| 0.6, libraries | 0.34/0.75g/185, 0.49/0.78g/183, 0.63/0.78g/207 | 0.38/0.80g/193, 0.46/0.79g/204, 0.57/0.74g/181 | 0.36/0.82/187, 0.43/0.86g/200, 0.52/0.78g/190 |
| 0.5, Fortran | 1.96/1.96g/390, 2.05/2.05g/414, 2.25/2.25g/412 | 2.17/2.17g/429, 2.42/2.43g/429, 2.47/2.47g/435 | 2.02/2.02g/390, 2.33/2.33g/412, 2.17/2.17g/380 |
| 0.6, Fortran | 0.89/1.08g/241, 1.00/1.21g/254, 0.93/1.11g/245 | 0.74/1.00g/233, 0.78/1.03g/230, 0.84/1.03g/225 | 0.81/1.03g/234, 0.82/1.08g/218, 0.82/1.09g/224 |
| 0.5, stdio | 2.01/2.01g/419, 2.03/2.03g/402, 2.19/2.19g/410 | 2.32/2.32g/451, 2.48/2.48g/436, 2.28/2.28g/410 | 2.01/2.01g/402, 2.06/2.06g/405, 2.05/2.05g/370 |
| 0.6, stdio | 0.79/1.06g/240, 0.85/1.09g/256, 0.81/1.09g/232 | 0.80/1.08g/230, 0.82/1.04g/234, 0.84/1.02g/221 | 0.82/1.10g/231, 0.89/1.04g/236, 0.82/1.09g/225 |
| 0.5, exclusive | 1.68/1.69g/382, 1.70/1.70g/335, 1.68/1.68g/334 | 1.83/1.84g/415, 1.88/1.88g/370, 1.86/1.86g/355 | 1.69/1.69g/377, 1.60/1.60g/342, 1.61/1.61g/313 |
| 0.6, exclusive | 0.95/1.18g/260, 1.01/1.29g/250, 1.14/1.29g/259 | 0.84/1.03g/231, 0.80/1.01g/233, 0.94/1.11g/259 | 0.75/0.98g/213, 0.80/1.02g/224, 0.82/1.02g/235 |
| 0.5, netCDF-4 | 3.40/3.42g/627, 3.58/3.59g/604, 3.54/3.55g/606 | 3.53/3.53g/669, 3.59/3.60g/649, 3.89/3.89g/658 | 3.35/3.35g/644, 3.53/3.54g/615, 3.41/3.41g/592 |
| 0.6, netCDF-4 | 1.80/1.98g/318, 1.69/1.93g/293, 1.64/2.00g/306 | 1.34/1.78g/306, 1.57/1.88g/295, 1.56/1.90g/291 | 1.31/1.64g/288, 1.47/1.82g/288, 1.42/1.76g/291 |
| 0.6, Fortran, no reader of the feed | 0.88/1.14g/222, 0.97/1.17g/226, 0.88/1.19g/248 | 0.89/1.21g/277, 0.93/1.25g/260, 0.98/1.30g/268 | 0.88/1.10g/227, 0.91/1.20g/245, 0.89/1.23g/245 |
| The same with a reader | 0.91/1.14g/255, 0.91/1.13g/268, 0.97/1.16g/233 | 0.89/1.26g/266, 0.90/1.28g/284, 1.04/1.30g/266 | 0.89/1.13g/254, 1.10/1.26g/241, 0.92/1.18g/245 |

The feed's reader followed all projects and read nothing, and was 20 MiB behind at the end. It came first in the second turn.

### Four realistic checkpoints

These are [the workloads of release 0.4's run](one-machine-0.4.md#four-realistic-checkpoints), at the same size, but like mounts. No call had a wrong result; bytes were not compared.
The host withheld 3, 39 and 78 CPU-seconds from the turns of 0.5, and 3 to 7 from those of 0.6. So the first turn is the fairest.

| s | release 0.5 | 0.6 |
|---|---|---|
| The plain checkpoint's close | 0.96, 0.83, 0.93 | 0.57, 0.63, 0.59 |
| `bora` | 3.93, 4.37, 7.03 | 2.41, 2.95, 2.83 |
| `chinook`: planning | 0.38, 0.39, 0.38 | **0.42, 0.41, 0.42** |
| `chinook`: the checkpoint | 1.48, 2.36, 1.85 | 1.34, 1.30, 1.35 |
| `mistral`: eight waves | 1.61, 1.99, 1.84 | 1.41, 1.55, 1.55 |
| `mistral`: draining | 2.14, 2.76, 2.61 | **2.83, 2.96, 2.84** |
| `zonda` | 1.50, 1.82, 2.10 | 1.27, 1.35, 1.21 |
| Their sum | 11.04, 13.69, 15.81 | 9.68, 10.52, 10.20 |
| Analysis ended late beside `bora` | 1.71, 1.65, 3.09 | 1.91, 2.48, 2.44 |
| The same beside `zonda` | 0.33, 0.41, 0.52 | **1.01, 1.05, 0.90** |

Draining is one agent on each node, which makes its files one after another. It gains nothing from creates side by side, and has become slower.

### Analysis, and lone calls

| | release 0.5 | 0.6 |
|---|---|---|
| A steady analysis operation, µs of the servers' CPU | 131, 139, 127 | 62, 67, 64 |
| Its p99, ms | 3.3, 3.4, 3.3 | 3.5, 3.6, 3.5 |
| A lone library client's create, µs, by `shoal bench ops --clients 1 --ranks 1 --count 900` | 995, 1038, 954 | 1043, 1036, 920 |
| Its rename | 959, 1081, 922 | 900, 970, 867 |
| Its unlink | 951, 926, 873 | 968, 937, 807 |
| Its `mkdir` | 1935, 1931, 1808 | 2129, 2241, 1770 |

| `single-calls`, µs | 0.5, bound | 0.6, bound | 0.5, free | 0.6, free |
|---|---|---|---|---|
| `read` | 24, 18, 18 | 48, 35, 34 | 73, 75, 36 | 72, 81, 66 |
| `write` | 26, 20, 20 | 50, 37, 38 | 88, 85, 86 | 79, 80, 74 |
| `stat` | 200, 198, 203 | 282, 275, 288 | 932, 885, 866 | 729, 840, 727 |
| `open_close` | 277, 273, 279 | 398, 393, 398 | 1370, 1196, 1206 | 1020, 1094, 1006 |
| `create` | 1889, 1700, 1726 | 2034, 2127, 1799 | 2190, 2068, 2028 | 2936, 2852, 2228 |
| `create_write` | 3073, 2853, 2780 | 3410, 3462, 2877 | 3241, 3150, 2992 | 3945, 4613, 3672 |
| `unlink` | 1854, 1702, 1576 | 1655, 1785, 1463 | 1879, 1772, 1966 | 2374, 2464, 1728 |
| `checkpoint` of 21 ranks, ms | 43, 44, 39 | 28, 29, 23 | | |

**A bound caller had become slower in every call but the unlink.** The daemon looked into `/proc` at each request of a forked process's first second, which 920f8e96 throttles.

### Streams

The driver is that of [the study of streams](../streams.md), and is not in this repository. One process wrote 1 GiB in calls of 1 MiB up to `fsync`, and read it through another mount. Twelve object servers were on tmpfs, and every byte was checked.

| | release 0.5 | 0.6 |
|---|---|---|
| Write, GB/s | 0.99, 0.91, 0.92 | 1.56, 1.36, 1.64 |
| The mount's CPU-seconds for a GB | 1.46, 1.65, 1.51 | 1.38, 1.48, 1.29 |
| Their floor, by `data-floor.c` | 0.55, 0.63, 0.60 | 0.65, 0.90, 0.63 |
| Read, GB/s | 2.63, 2.25, 2.21 | 2.47, 2.20, 2.57 |
| The mount's CPU-seconds for a GB | 0.86, 0.95, 0.85 | 0.71, 0.80, 0.67 |
| Their floor | 0.30, 0.34, 0.32 | 0.34, 0.48, 0.34 |
| `one_server` stores, GB/s | | 7.9, 6.0, 7.4 |
| It serves | | 4.8, 3.8, 4.4 |

### A climate scientist's day

The 56 tasks are [those of release 0.4's run](programs-0.4.md#climate-day), on plain mounts with free callers. The geometric mean of the ratios to MooseFS was 1.51, 1.43 and 1.44, and Shoal won 13, 15 and 16 tasks. The task that MooseFS failed is left out.

| s | 0.6 | MooseFS 3.0 |
|---|---|---|
| `untar_1500` | 11.100, 12.205, 10.314 | 5.087, 4.252, 5.124 |
| `diff_r_other_node` | 2.879, 3.085, 2.511 | 1.327, 1.529, 1.604 |
| `du` | 0.211, 0.365, 0.199 | 0.113, 0.127, 0.111 |
| `find` | 0.229, 0.234, 0.207 | 0.086, 0.123, 0.125 |
| `cp_a` | 14.538, 14.070, 13.475 | 5.818, 6.048, 6.969 |
| `rsync_a` | 16.528, 15.575, 15.605 | 6.746, 7.558, 8.412 |
| `rsync_nothing_to_do` | 0.959, 0.941, 1.039 | failed, failed, failed |
| `tar_c_other_node` | 1.647, 1.761, 1.854 | 1.270, 1.542, 1.709 |
| `rm_rf_1500` | 3.030, 2.740, 3.164 | 0.500, 0.587, 0.658 |
| `cmake_configure` | 2.284, 1.917, 2.537 | 0.938, 1.122, 1.264 |
| `make_j4` | 4.134, 3.334, 3.949 | 2.075, 2.473, 2.567 |
| `make_nothing_to_do` | 0.674, 0.653, 0.628 | 0.302, 0.381, 0.382 |
| `git_clone` | 8.595, 7.173, 8.984 | 3.973, 4.399, 4.825 |
| `git_status_other_node` | 1.778, 1.760, 1.621 | 1.625, 1.728, 1.840 |
| `git_checkout_300` | 2.439, 2.622, 2.650 | 1.024, 1.113, 1.097 |
| `f90_write_200_restarts` | 0.257, 0.253, 0.251 | 0.113, 0.116, 0.125 |
| `f90_read_200_restarts` | 0.087, 0.091, 0.085 | 0.044, 0.043, 0.045 |
| `f90_write_8x8MB` | 0.079, 0.076, 0.070 | 0.130, 0.138, 0.163 |
| `f90_read_8x8MB` | 0.044, 0.052, 0.048 | 0.030, 0.030, 0.032 |
| `f90_write_formatted` | 0.111, 0.102, 0.105 | 0.127, 0.135, 0.117 |
| `f90_read_formatted` | 0.051, 0.043, 0.043 | 0.022, 0.021, 0.021 |
| `f90_write_direct_access` | 0.188, 0.204, 0.189 | 0.263, 0.297, 0.290 |
| `f90_read_direct_access` | 0.328, 0.341, 0.325 | 0.338, 0.369, 0.359 |
| `netcdf3_write_200` | 0.355, 0.404, 0.357 | 0.273, 0.283, 0.270 |
| `netcdf3_read_200` | 0.228, 0.231, 0.213 | 0.084, 0.092, 0.087 |
| `netcdf4_write_200` | 0.688, 0.724, 0.663 | 0.446, 0.469, 0.421 |
| `netcdf4_read_200` | 0.436, 0.448, 0.423 | 0.126, 0.141, 0.138 |
| `parallel_hdf5_write_62MB` | 0.252, 0.305, 0.266 | 0.250, 0.270, 0.245 |
| `parallel_hdf5_read` | 0.330, 0.352, 0.308 | 0.261, 0.261, 0.277 |
| `ncdump_h_120` | 3.103, 3.213, 3.227 | 2.122, 2.285, 2.344 |
| `ncrcat_120` | 2.385, 2.013, 2.351 | 1.148, 1.200, 1.291 |
| `cdo_timmean` | 0.492, 0.422, 0.436 | 0.467, 0.514, 0.517 |
| `ncks_to_netcdf3` | 2.348, 1.945, 2.239 | 3.631, 3.945, 4.142 |
| `ncks_one_point` | 0.174, 0.152, 0.157 | 0.180, 0.170, 0.174 |
| `ncatted_in_place` | 8.923, 8.621, 8.103 | 20.703, 20.295, 20.439 |
| `open_mfdataset_mean` | 4.737, 4.359, 4.607 | 2.989, 3.315, 2.739 |
| `to_zarr_960_chunks` | 21.771, 20.802, 19.650 | 17.399, 17.412, 14.312 |
| `rechunk_zarr` | 9.547, 10.904, 9.539 | 8.308, 9.446, 7.114 |
| `memmap_write_128MB` | 0.677, 0.556, 0.527 | 0.581, 0.703, 0.574 |
| `memmap_2000_rows` | 0.526, 0.575, 0.480 | 0.706, 0.693, 0.560 |
| `seek_read_2000_records` | 0.309, 0.333, 0.305 | 0.250, 0.234, 0.200 |
| `safetensors_save_128MB` | 0.265, 0.223, 0.226 | 0.423, 0.392, 0.317 |
| `safetensors_load` | 0.299, 0.274, 0.281 | 0.494, 0.491, 0.400 |
| `samples_save_1000` | 9.906, 9.339, 9.556 | 2.233, 2.089, 1.653 |
| `shuffled_epoch_1` | 1.364, 1.583, 1.543 | 1.094, 1.099, 0.895 |
| `shuffled_epoch_2` | 1.013, 1.094, 1.198 | 0.796, 0.776, 0.636 |
| `sqlite_delete_200_commits` | 5.539, 5.771, 5.201 | 2.000, 2.089, 1.673 |
| `sqlite_wal_200_commits` | 3.020, 3.122, 2.784 | 0.569, 0.564, 0.488 |
| `sqlite_500_selects` | 2.525, 2.673, 2.264 | 0.715, 0.674, 0.566 |
| `log_20_ranks_4000_lines` | 1.007, 1.135, 0.887 | 1.536, 1.353, 1.190 |
| `echo_append_500` | 1.776, 1.813, 1.485 | 0.928, 0.970, 0.798 |
| `commands_into_one_log_500` | 2.067, 2.172, 2.011 | 1.702, 1.689, 1.472 |
| `while_read_20000_lines` | 2.679, 2.717, 2.485 | 0.725, 0.823, 0.605 |
| `cp_in_256MB` | 0.500, 0.460, 0.431 | 0.805, 0.753, 0.708 |
| `cmp_other_node` | 0.777, 0.764, 0.729 | 0.541, 0.498, 0.491 |
| `cp_within_256MB` | 0.402, 0.389, 0.383 | 0.920, 0.891, 0.901 |

## 39c304fd

The host withheld 1 to 9 CPU-seconds in each of these turns. Callers are free unless a column says otherwise.

| `many-mounts.py`, a second | 0.6 | 0.6, preloaded | 0.5 | MooseFS | CephFS |
|---|---|---|---|---|---|
| Empty files: creation | 5314, 4633, 5026 | 5563, 4745, 5345 | 3343, 3406, 3550 | 10781, 10793, 12005 | 1027, 935, 1119 |
| Empty files: stat | 7957, 6631, 7245 | 12137, 11865, 11764 | 7533, 7340, 8331 | 20284, 21157, 22665 | 1763, 1362, 1728 |
| Empty files: removal | 3063, 2570, 2747 | 3068, 2723, 3025 | 2860, 2812, 3044 | 11740, 10997, 12770 | 853, 757, 920 |
| Files of 3,901 bytes: creation | 3756, 3228, 3461 | 3584, 3242, 3650 | 2436, 2548, 2591 | 3308, 3242, 3488 | 866, 819, 884 |
| Files of 3,901 bytes: read | 14172, 11389, 12805 | 10900, 9886, 10623 | 10972, 12465, 12925 | 13872, 13723, 14187 | 1037, 941, 1081 |
| A file for each rank, MiB: write | 1547, 1322, 1438 | 1649, 1317, 1389 | 1150, 1330, 1509 | 423, 401, 409 | 784, 763, 792 |
| A file for each rank, MiB: read | 2511, 2392, 2678 | 2948, 2505, 2497 | 2344, 2358, 2487 | 4710, 3894, 4471 | 1778, 1632, 1815 |
| One shared file, MiB: write | 809, 829, 760 | 847, 806, 832 | 632, 596, 695 | 212, 205, 201 | 38, 35, 39 |
| One shared file, MiB: read | 1314, 905, 1131 | 1209, 1074, 1141 | 1055, 1119, 1074 | 434, 426, 464 | 297, 302, 323 |

`many-mounts.py` stands in for mdtest and ior, which could not be installed on that machine.

| everyday work, s | 0.6 | 0.6, bound | 0.6, preloaded | 0.5 | 0.5, bound | MooseFS | CephFS |
|---|---|---|---|---|---|---|---|
| 50,000 cold reads of 4 KiB | 3.61, 3.543, 3.653 | 1.605, 1.534, 1.769 | 3.409, 3.579, 3.337 | 4.115, 4.269, 4.081 | 1.446, 1.501, 1.46 | 0.582, 0.611, 0.642 | 0.722, 0.738, 0.667 |
| 20,000 random reads of the same data | 1.233, 1.35, 1.229 | 1.683, 1.556, 1.767 | 1.35, 1.526, 1.383 | 1.412, 1.685, 1.49 | 1.549, 1.456, 1.509 | 0.073, 0.098, 0.077 | 0.058, 0.065, 0.062 |
| Ten passes over a mapping | 0.058, 0.066, 0.063 | 0.047, 0.048, 0.062 | 0.061, 0.071, 0.056 | 0.056, 0.061, 0.063 | 0.047, 0.048, 0.051 | 0.042, 0.041, 0.04 | 0.041, 0.051, 0.053 |
| Ten starts of Python from the mount | 6.862, 6.637, 6.592 | 3.985, 3.847, 4.255 | 4.28, 4.841, 4.665 | 8.404, 8.387, 8.757 | 4.224, 4.187, 4.164 | 3.743, 3.72, 3.627 | 7.928, 9.491, 8.958 |
| `ls -l` of 5,000 files | 3.641, 3.529, 3.091 | 1.297, 1.358, 1.416 | 0.139, 0.156, 0.159 | 5.373, 5.277, 5.697 | 1.572, 1.525, 1.576 | 1.126, 1.231, 1.226 | 4.798, 5.236, 5.16 |
| `rm -r` of 5,000 files | 7.526, 8.295, 7.835 | 6.498, 6.346, 7.335 | 7.534, 8.347, 7.709 | 8.029, 7.494, 8.207 | 7.188, 7.389, 7.843 | 1.48, 1.672, 1.517 | 8.428, 9.743, 8.146 |

| cold files at depth 4, µs | 0.6 | 0.5 | MooseFS |
|---|---|---|---|
| `stat`, at random | 931, 1101, 1105 | 929, 1044, 948 | 273, 261, 251 |
| Read, at random | 1320, 1539, 1523 | 1351, 1358, 1396 | 761, 832, 729 |
| Read, numbered | 1051, 1123, 1344 | 1512, 1492, 1467 | 793, 852, 711 |
| Read, listed | 1023, 1160, 1159 | 1492, 1480, 1397 | 781, 774, 724 |

| `everyday.py`, µs for a file or MiB | 0.6 | 0.5 |
|---|---|---|
| `rsync`, free | 10188, 12220, 10823 | 11924, 11909, 11498 |
| `rsync`, bound | 12365, 13641, 11783 | 14477, 11970, 12612 |
| `write`, free | 2143, 2804, 2399 | 2832, 2932, 2630 |
| `write`, bound | 676, 714, 606 | 1171, 1199, 1224 |
| `read`, free | 769, 692, 588 | 1018, 790, 721 |
| `read`, bound | 663, 751, 770 | 714, 810, 726 |
| `cp`, free | 2364, 2376, 2366 | 6763, 6276, 6350 |
| `cp`, bound | 882, 893, 779 | 4251, 4532, 4395 |

A free writer took three to four times as long as a bound one here. [An earlier run](../where-the-time-goes.md#on-one-idle-machine-b389f41a) of that task had 755 µs for a MiB. We have not traced the difference.

| a part of the climate scientist's day, s | 0.6 | 0.5 |
|---|---|---|
| `memmap_write_128MB` | 0.568, 0.546, 0.580 | 0.878, 0.510, 0.525 |
| `memmap_2000_rows` | 0.498, 0.474, 0.445 | 0.522, 0.507, 0.519 |
| `seek_read_2000_records` | 0.292, 0.293, 0.235 | 0.308, 0.301, 0.237 |
| `safetensors_save_128MB` | 0.216, 0.201, 0.210 | 0.458, 0.271, 0.262 |
| `safetensors_load` | 0.264, 0.211, 0.242 | 0.274, 0.232, 0.228 |
| `samples_save_1000` | 8.836, 9.481, 9.490 | 5.419, 5.034, 5.415 |
| `shuffled_epoch_1` | 1.316, 1.461, 1.369 | 1.451, 1.375, 1.482 |
| `shuffled_epoch_2` | 0.984, 1.010, 1.076 | 1.124, 1.006, 1.188 |
| `sqlite_delete_200_commits` | 5.197, 5.073, 5.573 | 4.979, 5.273, 5.750 |
| `sqlite_wal_200_commits` | 2.815, 2.975, 2.955 | 2.970, 2.911, 2.902 |
| `sqlite_500_selects` | 2.513, 2.429, 2.666 | 2.382, 2.447, 2.896 |

**`samples_save_1000` takes 1.75 times as long as in release 0.5.** It is four threads of one process that make files in one directory. [It has since been cured](../creates-side-by-side.md).

### A spoiled run of `small-files.py life`

To save time, five clusters of 8 and 32 metadata servers ran at once, started 14 to 112 s apart. The host withheld 2,634, 1,692 and 189 CPU-seconds from the turns.
The script subtracts an idle stretch, so some costs came out negative. **Only the disks' bytes of the later turns mean anything.** In the first turn two clusters of 0.6 met our limit of 260 s, and we kept no logs that would tell why.

| µs of the servers' CPU for a file | create | deletion | KB on the disks for a create |
|---|---|---|---|
| 0.5, 8 servers, by name | 366, 351, 307 | 847, 88, 238 | 27.5, 27.3, 26.7 |
| 0.6, 8 servers, by name | none, 178, 189 | none, 162, 84 | none, 13.4, 13.5 |
| 0.6, 8 servers, `shoal rm -r` | none, 209, 183 | none, 113, -61 | none, 13.5, 13.6 |
| 0.5, 32 servers, by name | 523, 237, 394 | 5036, -323, 417 | 26.5, 26.6, 26.7 |
| 0.6, 32 servers, by name | -6181, 428, 391 | -12635, 745, 92 | 2.1, 13.6, 14.3 |

## 7b30d16b

The host withheld 201, 47 and 11 CPU-seconds from the turns of 0.6, and at most 2 from the single calls of 0.5.

| `single-calls`, µs | 0.5, bound | 0.6, bound | 0.5, free | 0.6, free |
|---|---|---|---|---|
| `read` | 37, 27, 18 | 25, 20, 20 | 34, 90, 67 | 58, 67, 65 |
| `write` | 20, 36, 20 | 28, 24, 24 | 103, 87, 89 | 73, 89, 70 |
| `stat` | 202, 203, 214 | 173, 173, 171 | 979, 1028, 943 | 629, 774, 672 |
| `open_close` | 275, 309, 273 | 283, 333, 284 | 1320, 1570, 1360 | 899, 923, 896 |
| `create` | 1911, 2436, 2064 | 2283, 2130, 1821 | 2528, 2173, 2292 | 3009, 3066, 2495 |
| `create_write` | 3778, 3974, 3382 | 3439, 3732, 3007 | 3902, 3863, 3827 | 4132, 5051, 3585 |
| `unlink` | 2135, 2895, 1953 | 1817, 2140, 1677 | 2135, 3006, 2047 | 2392, 2702, 2216 |
| `checkpoint` of 21 ranks, ms | 43, 53, 40 | 25, 32, 27 | | |

The throttle has cured the bound caller's reads and `stat`s. A free caller's create is still slower than in release 0.5, in all six turns of both commits.

### The servers' CPU until they are idle

Three clusters of eight servers ran side by side, 9 s apart, so that no bursts met. Their order changed in each turn. Each ran the phases of `small-files.py` on two directories of 50,400 files, with no warming up.
The creates were counted for 32 s, and the deletion for 70 s. Idling was measured for 6 s with no clients, at 0.35 to 0.41 cores, and taken out. So, unlike in that script, a replay's 2,400 sessions count. `shoal rm -r` opens none.

| | create, µs | deletion, µs | the deletion returned after, s | KB on the disks for a create |
|---|---|---|---|---|
| 0.5, by name | 459, 478, 418 | 452, 470, 435 | 3.2, 3.0, 2.8 | 26.6, 26.7, 26.4 |
| 0.6, by name | 288, 257, 249 | 155, 184, 173 | 2.7, 3.0, 2.9 | 13.4, 13.5, 13.4 |
| 0.6, `shoal rm -r` | 247, 266, 242 | 81, 94, 86 | 0.2, 0.3, 0.3 | 13.5, 13.5, 13.4 |

Idling is three quarters of the tree's raw figure, so that row is the least certain.

### Analysis with and without datagrams

Two clusters of this build ran `analysis-cost.py` at the same time. One had its servers' UDP ports taken before they started. The first turn was disturbed.

| | the servers' µs for an operation | p99, ms |
|---|---|---|
| With datagrams | 95, 64, 77 | 52, 3.6, 3.8 |
| Without | 158, 116, 117 | 1399, 3.5, 3.5 |

So datagrams save a third or more of that CPU, which is nearly all of the gain over release 0.5.

### The scale model

There was time for one run of each case, and [the results](../../docs/results/README.md#slow-servers) have them all. The host withheld 23 CPU-seconds. `fickle` was cut off by our limit, and `two-half` was not run.
The even rounds of `one-half` took 1.54 s, where the other cases' took 0.63 to 0.69, so its 0.68 times the ideal means nothing. They ran while the other three models were starting.
