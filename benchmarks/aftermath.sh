#!/bin/bash
# What putting work off costs. On eight metadata servers: a lone client's creates, two checkpoints
# of 403,200 files of 4 KiB with their reading back, a load that lasts, and a restart.
#   benchmarks/aftermath.sh SHOAL NEW_DIR
. "$(dirname "$0")/common.sh"

checkpoint() {
    "$shoal" bench checkpoint "${config[@]}" --json "$@" |
        jq -c '{errors, create_close_read_s: [.rounds[] | [.create_s, .total_s, .read_s] | map(. * 100 | round / 100)]}'
    peak_memory | sort | tail -n 1
}

start_cluster 8 3
"$shoal" bench ops "${config[@]}" --clients 1 --ranks 1 --count 2000 --creates-only --json |
    jq -c '{lone_creates_per_s: .phases[0].per_s | round}'
checkpoint --clients 19200 --ranks 403200 --rounds 2 --pause 5 --cleaners 100
checkpoint --clients 4000 --ranks 1000000 --pause 5
time_a_restart
