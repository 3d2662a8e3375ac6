#!/bin/bash
# Checkpoints on metadata servers that have two cores each, and their full-scale share of the clients.
# First all are alike. Then one loses most of its time, as a virtual machine does to a busy host.
# It needs root, and three cores for each server.
#   benchmarks/slow-server.sh SHOAL NEW_DIR [SERVERS] [FIRST_CORE] [ROUNDS]
. "$(dirname "$0")/common.sh"
servers=${3:-8} first=${4:-0} rounds=${5:-5}
isolate "$@"

# Takes a core for up to 10 ms at a time, and leaves it for up to 7.
steal() {
    while :; do
        local until=$((${EPOCHREALTIME/./} + RANDOM % 10000))
        while ((${EPOCHREALTIME/./} < until)); do :; done
        read -rt "0.00$((RANDOM % 7))5" <>"$dir/never" || true
    done
}

checkpoints() {
    "$shoal" bench checkpoint "${config[@]}" --json --workers "$servers" --rounds "$rounds" --pause 2 \
        --clients $((servers * 600)) --ranks $((servers * 12600)) --bytes 4096 |
        jq -c --arg case "$1" 'def all(f): [.rounds[] | f * 100 | round / 100];
            {$case, errors, create_s: all(.create_s), close_s: all(.total_s), read_s: all(.read_s)}'
}

taskset -pc $((first + 2 * servers))-$((first + 3 * servers - 1)) $$ >/dev/null
"$shoal" local up --dir "$dir" --meta "$servers" --object 3 --mounts 0 >/dev/null
core=$first
for pid in $(nodes meta .pid); do
    taskset -apc $core,$((core + 1)) "$pid" >/dev/null
    core=$((core + 2))
done
checkpoints alike

mkfifo "$dir/never"
for core in "$first" $((first + 1)); do
    steal &
    taskset -pc "$core" $! >/dev/null
    chrt --fifo -p 1 $!
done
checkpoints one_slow
