#!/bin/bash
# On eight metadata servers: three checkpoints of 400,000 empty files from 2,000 clients, then the
# rate of each kind of operation.
#   benchmarks/one-machine.sh SHOAL NEW_DIR
. "$(dirname "$0")/common.sh"

start_cluster 8 3
"$shoal" bench checkpoint "${config[@]}" --clients 2000 --ranks 400000 --bytes 0 --rounds 3 --pause 5 \
    --cpu-of "$(nodes meta .pid | paste -sd,)" --json |
    jq -c '{errors, rounds: [.rounds[] | {create_s, server_cpu_us_per_create}]}'
"$shoal" bench ops "${config[@]}" --clients 200 --ranks 20000 --json |
    jq -c '{errors, per_s: (.phases | map({(.name): (.per_s | round)}) | add)}'
