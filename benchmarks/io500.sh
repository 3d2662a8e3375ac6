#!/bin/bash
# A short IO500 run of 8 ranks on 4 mounts of one machine. It is not a valid submission: a phase stops
# after 10 s where the rules ask for 300. IO500 is the program from https://github.com/IO500/io500.
#   benchmarks/io500.sh SHOAL NEW_DIR IO500 [PRELOAD_LIBRARY]
. "$(dirname "$0")/common.sh"
io500=$3 preload=${4:-}

mkdir "$dir"
trap '"$shoal" local down --dir "$dir" >/dev/null && rm -rf "$dir"' EXIT
"$shoal" local up --dir "$dir" --meta 4 --object 6 --mounts 4 >/dev/null
mkdir "$dir/view"
cat >"$dir/io500.ini" <<END
[global]
datadir = $dir/view/data
resultdir = $dir/results
[debug]
stonewall-time = 10
[ior-easy]
blockSize = 256m
[ior-hard]
segmentCount = 2000
END

# All ranks must use one path, so each has its mount bound there in a namespace of its own. IO500 takes
# them for one node, so a rank may read through the mount that wrote.
rank='mount --bind "$0/mnt/$((OMPI_COMM_WORLD_RANK % 4))" "$0/view" && LD_PRELOAD=$2 exec "$1" "$0/io500.ini"'
mpirun --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -np 8 \
    unshare --mount bash -c "$rank" "$dir" "$io500" "$preload"
