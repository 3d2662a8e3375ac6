#!/bin/bash
# A checkpoint on three metadata servers, before and after they are filled with names; their peak
# memory; and how long one takes to come back.
#   benchmarks/many-names.sh SHOAL NEW_DIR [NAMES]
. "$(dirname "$0")/common.sh"
names=${3:-30000000}

checkpoints() {
    "$shoal" bench checkpoint "${config[@]}" --clients 2000 --ranks 400000 --bytes 0 --rounds 3 --pause 5 \
        --cpu-of "$(nodes meta .pid | paste -sd,)" --json |
        jq -c "{$1: [.rounds[] | {create_s, server_cpu_us_per_create}]}"
}

start_cluster 3 3
checkpoints empty
for _ in $(seq 10); do
    "$shoal" bench ops "${config[@]}" --clients 100 --ranks 10000 --count $((names / 10)) --creates-only >/dev/null
done
checkpoints full
peak_memory
time_a_restart
