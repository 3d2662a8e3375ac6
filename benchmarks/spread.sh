#!/bin/bash
# Writes one checkpoint of large files to many object server processes on this machine, and prints
# how evenly it spread. Fails if any server holds more than 1.25 times the mean.
#
#   benchmarks/spread.sh SHOAL DIR [SERVERS] [CLIENTS] [MIB_FOR_EACH]
#
# DIR must not exist. It needs room for 1.25 times the checkpoint: 20 GiB by default.
. "$(dirname "$0")/common.sh"
servers=${3:-300} clients=${4:-128} mib=${5:-128}

start_cluster 3 "$servers"
"$shoal" bench checkpoint "${config[@]}" \
    --clients "$clients" --ranks "$clients" --bytes $((mib << 20)) >&2
"$shoal" fsck "${config[@]}" >&2

"$shoal" local status --dir "$dir" --json | python3 -c '
import json, pathlib, sys

servers = [node for node in json.load(sys.stdin)["nodes"] if node["role"] == "object"]
used = [sum(file.stat().st_blocks for file in pathlib.Path(node["data_dir"]).iterdir()) / 2048
        for node in servers]
mean = sum(used) / len(used)

def most(field):
    lines = (line for node in servers for line in open("/proc/%d/status" % node["pid"]))
    return max(int(line.split()[1]) for line in lines if line.startswith(field))

print(json.dumps({
    "servers": len(used), "mean_mib": round(mean, 1),
    "least_over_mean": round(min(used) / mean, 3), "most_over_mean": round(max(used) / mean, 3),
    "most_threads": most("Threads:"), "most_heap_mib": most("RssAnon:") >> 10,
}))
sys.exit(max(used) > 1.25 * mean)'
