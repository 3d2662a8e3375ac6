#!/bin/bash
# Checkpoints, analysis, deletion and faults on one machine. Memory, disk and latency must stay level.
#
#   benchmarks/soak.sh SHOAL NEW_DIR MINUTES >samples
#
# Run it as root. It takes about 5 cores and 6 GB of disk, and ends with its verdict; soak.py tells
# the load and the limits. If it fails, the nodes' logs are left in NEW_DIR.logs.
. "$(dirname "$0")/common.sh"
isolate "$@"

"$shoal" local up --dir "$dir" --meta 4 --object 7 --mounts 3 >/dev/null
"$(dirname "$0")/soak.py" "$shoal" "$dir" "$3" || { cp -r "$dir/log" "$dir.logs" && exit 1; }
