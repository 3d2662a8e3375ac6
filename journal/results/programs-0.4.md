# Release 0.4 under everyday programs

**A record, and no decision.** It is of an earlier release.

A release build of 4ecbc538 ran in three turns with ebdbdef6, MooseFS 3.0 and CephFS 16. One otherwise idle virtual machine had 32 AMD EPYC cores, Linux 6.18 and ext4. Shoal had 4 metadata servers and 6 object servers.
The drivers are those of the studies of release 0.3. Each cell lists the turns.

**The host withheld cores from the later turns:** 6, 324 and 105 CPU-seconds from Shoal's, and 2, 22 and 40 from the others'. So the first turn is the fairest.

## `everyday`

| s | plain | preloaded | MooseFS | CephFS |
|---|---|---|---|---|
| `small_reads` | 3.448, 3.82, 4.645 | 3.369, 3.755, 3.749 | 0.606, 0.594, 0.743 | 0.691, 0.656, 0.721 |
| `random_reads_again` | 1.03, 1.299, 2.09 | 0.225, 0.224, 0.241 | 0.072, 0.074, 0.085 | 0.054, 0.077, 0.076 |
| `mapping_beside_opens` | 0.047, 0.048, 0.077 | 0.073, 0.063, 0.062 | 0.038, 0.043, 0.051 | 0.044, 0.048, 0.048 |
| `ten_imports` | 7.064, 8.301, 9.665 | 4.052, 4.266, 4.288 | 2.951, 3.15, 3.736 | 7.984, 7.761, 9.625 |
| `long_listing` | 4.876, 5.153, 6.19 | 1.065, 1.052, 1.042 | 1.068, 1.123, 1.162 | 4.942, 4.947, 6.321 |
| `removal` | 7.565, 9.359, 10.615 | 6.776, 7.269, 7.106 | 1.406, 1.456, 1.538 | 7.731, 7.757, 10.431 |

## `climate-day`

The geometric mean of the ratios to MooseFS was 1.40, 1.24 and 1.09 plain, and 1.31, 1.78 and 1.37 preloaded. The targets are 1 and 0.7. Tasks that MooseFS failed are left out of those means. CephFS ran once, and was ended after 400 s.

| s | plain | preloaded | MooseFS | CephFS |
|---|---|---|---|---|
| `untar_1500` | 11.534, 14.163, 13.007 | 11.055, 19.517, 11.493 | 4.96, 5.026, 4.124 | 6.004 |
| `diff_r_other_node` | 3.872, 4.174, 4.826 | 2.467, 5.193, 3.516 | 1.52, 1.58, 1.677 | 6.86 |
| `du` | 0.359, 0.458, 0.395 | 0.162, 0.371, 0.244 | 0.101, 0.087, 0.125 | 0.559 |
| `find` | 0.348, 0.423, 0.401 | 0.175, 0.334, 0.237 | 0.103, 0.1, 0.126 | 0.52 |
| `cp_a` | 12.795, 14.707, 18.602 | 12.301, 26.819, 20.079 | 6.292, 6.776, 10.313 | 10.74 |
| `rsync_a` | 17.914, 18.523, 23.033 | 19.353, 31.782, 27.471 | 7.091, 8.483, 9.845 | 8.021 |
| `rsync_nothing_to_do` | 1.014, 1.16, 1.297 | 0.96, 1.563, 1.149 | failed, failed, failed | 119.777 |
| `tar_c_other_node` | 2.272, 2.239, 2.838 | 1.995, 3.439, 2.782 | 1.425, 1.716, 1.866 | 2.597 |
| `rm_rf_1500` | 2.708, 3.132, 3.176 | 3.036, 4.929, 4.602 | 0.572, 0.64, 0.695 | 3.522 |
| `cmake_configure` | 2.531, 2.47, 2.89 | 2.121, 3.696, 3.022 | 1.134, 1.226, 1.29 | 2.545 |
| `make_j4` | 4.086, 3.935, 4.954 | 3.954, 6.443, 7.144 | 2.496, 2.634, 2.892 | 3.952 |
| `make_nothing_to_do` | 0.649, 0.694, 0.844 | 0.533, 0.823, 0.816 | 0.381, 0.414, 0.395 | 0.62 |
| `git_clone` | 9.633, 9.091, 8.36 | 8.62, 8.96, 12.658 | 4.371, 5.063, 5.914 | 6.385 |
| `git_status_other_node` | 1.253, 1.042, 1.022 | 0.59, 0.752, 1.274 | 1.732, 2.129, 2.27 | 5.114 |
| `git_checkout_300` | 2.958, 2.345, 2.298 | 2.179, 2.544, 4.1 | 1.121, 1.336, 1.361 | 4.514 |
| `f90_write_200_restarts` | 0.267, 0.256, 0.228 | 0.199, 0.45, 0.381 | 0.116, 0.127, 0.154 | 0.636 |
| `f90_read_200_restarts` | 0.087, 0.092, 0.078 | 0.093, 0.232, 0.186 | 0.048, 0.056, 0.051 | 0.581 |
| `f90_write_8x8MB` | 0.074, 0.083, 0.07 | 0.065, 0.138, 0.122 | 0.161, 0.162, 0.152 | 0.181 |
| `f90_read_8x8MB` | 0.049, 0.05, 0.043 | 0.041, 0.133, 0.086 | 0.04, 0.041, 0.031 | 0.093 |
| `f90_write_formatted` | 0.134, 0.105, 0.106 | 0.122, 0.471, 0.183 | 0.119, 0.149, 0.135 | 0.244 |
| `f90_read_formatted` | 0.051, 0.048, 0.036 | 0.044, 0.147, 0.08 | 0.021, 0.022, 0.023 | 0.058 |
| `f90_write_direct_access` | 0.261, 0.179, 0.153 | 0.17, 0.694, 0.395 | 0.288, 0.61, 0.432 | 0.689 |
| `f90_read_direct_access` | 0.346, 0.308, 0.268 | 0.343, 0.807, 0.641 | 0.362, 0.466, 0.394 | 0.799 |
| `netcdf3_write_200` | 0.371, 0.328, 0.291 | 0.341, 0.948, 0.63 | 0.288, 0.333, 0.508 | 0.563 |
| `netcdf3_read_200` | 0.145, 0.159, 0.134 | 0.168, 0.473, 0.461 | 0.091, 0.149, 0.166 | 0.574 |
| `netcdf4_write_200` | 0.593, 0.593, 0.522 | 0.605, 1.554, 1.27 | 0.454, 0.763, 0.952 | 1.001 |
| `netcdf4_read_200` | 0.416, 0.434, 0.384 | 0.407, 1.029, 0.749 | 0.136, 0.168, 0.253 | 0.654 |
| `parallel_hdf5_write_62MB` | 0.293, 0.256, 0.258 | 0.29, 0.407, 0.466 | 0.248, 0.476, 0.361 | 1.893 |
| `parallel_hdf5_read` | 0.325, 0.32, 0.279 | 0.354, 0.644, 0.5 | 0.248, 0.463, 0.462 | 0.228 |
| `ncdump_h_120` | 3.058, 2.812, 2.429 | 3.706, 4.572, 4.749 | 2.095, 2.688, 2.907 | 3.105 |
| `ncrcat_120` | 1.684, 1.706, 1.475 | 1.894, 2.399, 2.313 | 1.052, 1.546, 1.387 | 1.495 |
| `cdo_timmean` | 0.384, 0.378, 0.368 | 0.434, 0.568, 0.583 | 0.449, 0.696, 0.568 | 0.499 |
| `ncks_to_netcdf3` | 2.412, 2.37, 2.301 | 2.584, 3.524, 2.677 | 3.78, 6.041, 4.647 | 5.061 |
| `ncks_one_point` | 0.152, 0.145, 0.127 | 0.178, 0.205, 0.188 | 0.161, 0.209, 0.24 | 0.292 |
| `ncatted_in_place` | 6.527, 7.412, 5.645 | 7.247, 9.151, 7.756 | 20.342, 23.572, 24.292 | 12.342 |
| `open_mfdataset_mean` | 3.996, 4.293, 4.005 | 4.186, 5.785, 4.671 | 2.883, 3.497, 4.417 | 3.496 |
| `to_zarr_960_chunks` | 16.467, 20.21, 17.371 | 20.458, 41.919, 20.18 | 15.978, 17.507, 19.886 | 16.961 |
| `rechunk_zarr` | 8.521, 8.707, 8.518 | 9.101, 11.074, 9.32 | 8.019, 8.994, 9.121 |  |
| `memmap_write_128MB` | 0.577, 0.598, 0.446 | 0.465, 0.438, 0.505 | 0.58, 0.696, 0.631 |  |
| `memmap_2000_rows` | 0.48, 0.471, 0.437 | 0.496, 0.429, 0.447 | 0.607, 0.66, 0.656 |  |
| `seek_read_2000_records` | 0.197, 0.315, 0.219 | 0.275, 0.229, 0.23 | 0.2, 0.219, 0.219 |  |
| `safetensors_save_128MB` | 0.212, 0.211, 0.243 | 0.229, 0.193, 0.213 | 0.324, 0.369, 0.38 |  |
| `safetensors_load` | 0.224, 0.267, 0.269 | 0.259, 0.244, 0.228 | 0.442, 0.509, 0.482 |  |
| `samples_save_1000` | 3.298, 3.853, 3.643 | 3.919, 4.073, 3.539 | 1.826, 1.861, 2.141 |  |
| `shuffled_epoch_1` | 1.151, 1.371, 1.29 | 1.447, 1.892, 1.344 | 0.93, 1.097, 1.254 |  |
| `shuffled_epoch_2` | 0.921, 1.038, 0.955 | 1.209, 1.481, 1.113 | 0.684, 0.771, 0.831 |  |
| `sqlite_delete_200_commits` | 3.167, 3.697, 3.34 | 3.787, 5.73, 3.735 | 1.787, 2.098, 2.323 |  |
| `sqlite_wal_200_commits` | 1.558, 1.956, 1.537 | 1.8, 2, 1.57 | 0.526, 0.569, 0.705 |  |
| `sqlite_500_selects` | 0.631, 0.586, 0.663 | 0.328, 0.406, 0.289 | 0.614, 0.655, 0.798 |  |
| `log_20_ranks_4000_lines` | 0.766, 0.92, 0.814 | 0.884, 1.083, 0.783 | 1.161, failed, 1.64 |  |
| `echo_append_500` | 1.631, 1.878, 1.617 | 1.797, 2.173, 1.659 | 0.805, 0.876, 1.045 |  |
| `commands_into_one_log_500` | 1.995, 2.228, 1.92 | 2.151, 2.722, 2.064 | 1.5, 1.636, 1.752 |  |
| `while_read_20000_lines` | 3.82, 3.99, 3.703 | 1.508, 1.519, 1.511 | 0.681, 0.745, 0.775 |  |
| `cp_in_256MB` | 0.478, 0.516, 0.523 | 0.478, 0.645, 0.496 | 0.789, 0.728, 0.731 |  |
| `cmp_other_node` | 0.653, 0.694, 0.625 | 0.633, 0.931, 0.662 | 0.518, 0.573, 0.513 |  |
| `cp_within_256MB` | 0.826, 0.873, 0.882 | 0.844, 1.16, 0.903 | 0.873, 0.834, 0.99 |  |

## Single calls

| median µs | callers | cached read | write | write, `O_RDWR` | `stat` | `open`, `close` | create | unlink |
|---|---|---|---|---|---|---|---|---|
| ebdbdef6 | 1 bound | 322, 320, 392 | 45.9, 43.8, 75.7 | 137, 127, 176 | 641, 638, 858 | 812, 782, 1038 |  |  |
| ebdbdef6 | 21 bound | 577, 581, 838 | 239, 271, 271 | 683, 778, 799 | 2340, 2818, 2329 | 2656, 2767, 2719 |  |  |
| ebdbdef6 | 21 free | 599, 650, 578 | 227, 251, 197 | 773, 809, 709 | 2178, 2721, 1901 | 2448, 2687, 2157 |  |  |
| ebdbdef6 | 1 bound |  |  |  |  |  | 2081, 2461, 2057 | 1649, 1949, 1522 |
| ebdbdef6 | 1 free |  |  |  |  |  | 2217, 2133, 2244 | 1928, 2119, 2064 |
| ebdbdef6, preloaded | 1 bound | 349, 373, 598 |  |  | 6.97, 5.08, 6.95 | 477, 480, 811 | 1572, 1636, 3391 | 1091, 1070, 3839 |
| 4ecbc538 | 1 bound | 14.5, 14.5, 14.4 | 20, 19.5, 20.3 | 19.6, 19.5, 19.7 | 203, 348, 203 | 267, 447, 276 |  |  |
| 4ecbc538 | 21 bound | 93.8, 108, 101 | 111, 133, 120 | 121, 139, 122 | 1441, 1801, 1416 | 1549, 3165, 1651 |  |  |
| 4ecbc538 | 21 free | 83.4, 109, 83 | 114, 126, 113 | 114, 126, 113 | 1132, 1434, 1102 | 1366, 2281, 1414 |  |  |
| 4ecbc538 | 1 bound |  |  |  |  |  | 1487, 1938, 1457 | 2751, 1689, 2773 |
| 4ecbc538 | 1 free |  |  |  |  |  | 1740, 1868, 1827 | 3103, 1596, 3325 |
| 4ecbc538, preloaded | 1 bound | 1.07, 1.33, 1.08 |  |  | 5.13, 5.1, 5.04 | 132, 132, 129 | 1467, 1540, 1433 | 1135, 1224, 1102 |
| A FUSE server that does nothing | 1 bound | 11, 11.1, 11 | 10.7, 14.3, 10.8 | 10.7, 14.6, 10.8 | 95.2, 118, 95 | 116, 161, 117 |  |  |
| A FUSE server that does nothing | 21 bound | 110, 100, 101 | 93.1, 89.3, 88.9 | 89.1, 95.6, 88.9 | 968, 1069, 934 | 1095, 1264, 1120 |  |  |
| A FUSE server that does nothing | 21 free | 76.9, 85.9, 80.6 | 76.4, 79.5, 68.7 | 70.9, 81.2, 76.5 | 744, 924, 749 | 1024, 1165, 889 |  |  |
| tmpfs | 1 bound | 0.64, 0.92, 0.71 |  |  |  |  |  |  |

**We first took the unlink for a regression.** The driver removes as many files as it could create in 2 s. The quicker creates passed 1,024 names, so the directory split, and most names then lay on another shard than their inodes.
On a busy machine, three turns with 900 names took 1.14 to 1.31 ms against release 0.3's 1.75 to 3.57. With 1,200 names they took 2.75 to 6.29 ms against 3.17 to 7.70.

## A preloaded `ls -l` had become nine times slower

Release 0.3 [took 0.12 s](costs.md) for `long_listing`. A split directory's attributes are now fetched only after a few `stat`s, and the first `stat` had by then thrown away the list of names whose answers go along with it.
The list now stays at the first name that is not cached. With development builds on a busy machine, three cold listings of 5,000 files fell from 0.79, 0.95 and 0.82 s to 0.25, 0.20 and 0.27 s.

## mdtest and ior

A release build of 29d9261d ran with 8 mounts and 32 ranks on another machine of 32 cores, with Linux 7.3. The machine was otherwise idle.
Each rank made 200 files in one directory, or 50 on CephFS. ior ran with `-w -r -e -C`, and either `-F -t 1m -b 24m` or 300 records of 47,008 bytes a rank, or 100 on CephFS. No cache was dropped.

| a second | Shoal, preloaded | Shoal, plain mounts | MooseFS 3.0 | CephFS 16, by FUSE |
|---|---|---|---|---|
| Empty files: creation | 11482, 9193, 9660 | 4607, 3665, 4277 | 8585, 14410, 10954 | 1091, 1282, 971 |
| Empty files: stat | 17651, 12543, 16752 | 9306, 8595, 8771 | 17875, 27828, 25498 | 2752, 2896, 1728 |
| Empty files: removal | 12858, 11318, 12484 | 3708, 3452, 4087 | 13163, 16346, 8963 | 1081, 1126, 846 |
| Files of 3,901 bytes: creation | 5322, 4848, 5123 | 3377, 2801, 3388 | 3436, 4720, 4029 | 980, 1088, 1085 |
| Files of 3,901 bytes: read | 19852, 16408, 18562 | 17125, 15238, 15503 | 12276, 19862, 17074 | 7469, 7582, 8380 |
| A file for each rank, MiB: write | 1213, 1101, 1083 | 1146, 891, 1088 | 345, 381, 334 | 606, 654, 551 |
| A file for each rank, MiB: read | 3486, 3032, 2680 | 3259, 2153, 2370 | 5056, 6614, 5429 | 1264, 1484, 1315 |
| One shared file, MiB: write | 896, 830, 871 | 788, 785, 809 | 248, 265, 261 | 42, 44, 42 |
| One shared file, MiB: read | 2173, 1557, 1736 | 1663, 1670, 1582 | 524, 592, 394 | 371, 411, 463 |

A first try ran beside the test suite, and met our time limit in its third turn. The suite's last tests may also have run beside IO500's first phases.

| a second | Shoal, preloaded | Shoal, plain mounts | MooseFS 3.0 | CephFS 16, by FUSE |
|---|---|---|---|---|
| Empty files: creation | 4245, 3233 | 1523, 1227, 3871 | 8680, 9741, 9714 | 564, 671, 1047 |
| Empty files: stat | 3970, 5746 | 5009, 8222, 5769 | 18717, 24151, 17497 | 1265, 1413, 2220 |
| Empty files: removal | 4040, 4341 | 1076, 842, 2879 | 10678, 12519, 11261 | 373, 539, 932 |
| Files of 3,901 bytes: creation | 1692, 3081 | 1360, 912, 2855 | 1244, 1510, 3243 | 395, 543, 818 |
| Files of 3,901 bytes: read | 5942, 11866 | 6546, 5510, 14976 | 7869, 10121, 13759 | 2599, 4035, 6734 |
| A file for each rank, MiB: write | 714, 1004 | 1151, 840 | 242, 269, 315 | 494, 652, 562 |
| A file for each rank, MiB: read | 1683, 2105 | 2296, 1770 | 2098, 2721, 3861 | 1176, 1034, 1696 |
| One shared file, MiB: write | 486, 566 | 331, 534 | 165, 175, 247 | 16, 16, 23 |
| One shared file, MiB: read | 1072, 679 | 966, 1066 | 316, 350, 475 | 125, 208, 358 |

`shoal rm -r` was not timed again. It last took [7 to 8 s](one-machine.md#removing-a-checkpoint) for 400,000 files, against a target of 5 s.

## IO500

**This is no valid submission:** each phase stopped after 10 s, where the rules ask for 300. One run of 29d9261d had all servers on one machine's disk, and dropped no cache. The scores were 2.21 plain and 2.95 preloaded.

| phase | plain | preloaded | |
|---|---|---|---|
| `ior-easy-write` | 0.685 | 0.737 | GiB/s |
| `mdtest-easy-write` | 2.28 | 4.06 | kIOPS |
| `ior-hard-write` | 0.683 | 0.261 | GiB/s |
| `mdtest-hard-write` | 1.5 | 1.63 | kIOPS |
| `find` | 194 | 359 | kIOPS |
| `ior-easy-read` | 1.86 | 1.84 | GiB/s |
| `mdtest-easy-stat` | 4.35 | 17.1 | kIOPS |
| `ior-hard-read` | 1.43 | 1.51 | GiB/s |
| `mdtest-hard-stat` | 5.17 | 19.3 | kIOPS |
| `mdtest-easy-delete` | 2.14 | 5.17 | kIOPS |
| `mdtest-hard-read` | 3.41 | 5.53 | kIOPS |
| `mdtest-hard-delete` | 1.86 | 5.02 | kIOPS |

```sh
STONEWALL_S=10 IOR_GIB=12 benchmarks/io500.sh target/release/shoal NEW_DIR PATH/TO/io500 [target/release/libshoal_preload.so]
```
