#!/bin/bash
# An IO500 run of 8 ranks on 4 mounts of one machine. IO500 is the program from https://github.com/IO500/io500.
#   [STONEWALL_S=10] [IOR_GIB=2] benchmarks/io500.sh SHOAL NEW_DIR IO500 [PRELOAD_LIBRARY]
#
# A writing phase stops after STONEWALL_S, and each of ior's two after IOR_GIB. The disk needs room for
# four times IOR_GIB. A valid submission writes for 300 s in every such phase.
. "$(dirname "$0")/common.sh"
io500=$3 preload=${4:-} rank_mib=$((${IOR_GIB:-2} * 1024 / 8))

mkdir "$dir"
trap '"$shoal" local down --dir "$dir" >/dev/null && rm -rf "$dir"' EXIT
"$shoal" local up --dir "$dir" --meta 4 --object 6 --mounts 4 >/dev/null
mkdir "$dir/view"
cat >"$dir/io500.ini" <<END
[global]
datadir = $dir/view/data
resultdir = $dir/results
[debug]
stonewall-time = ${STONEWALL_S:-10}
[ior-easy]
blockSize = ${rank_mib}m
[ior-hard]
segmentCount = $(((rank_mib << 20) / 47008))
END

# All ranks must use one path, so each has its mount bound there in a namespace of its own. IO500 takes
# them for one node, so a rank may read through the mount that wrote.
rank='mount --bind "$0/mnt/$((OMPI_COMM_WORLD_RANK % 4))" "$0/view" && LD_PRELOAD=$2 exec "$1" "$0/io500.ini"'
mpirun --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -np 8 \
    unshare --mount bash -c "$rank" "$dir" "$io500" "$preload"
