# A node's crowd of netCDF-4 ranks takes many round trips

Open. It costs only time.

**What happens.** A node's ranks should save new netCDF-4 files in five round trips, however many they are. With 100 ms added to each trip, 21 ranks took 4 to 8, and 128 ranks took 3 to 19. Other programs took 2 to 4 in the same run. These are test builds on a busy machine, with a trial change that had a mount's close commit its own file beside the others.

**The suspected cause.** A netCDF-4 rank holds a `flock`, so its close and its unlock also commit the files of the ranks that have not closed yet (`commit_others`). No trace has confirmed that.

**The expected failure** is `a_nodes_ranks_save_by_netcdf4_in_five_round_trips`.
