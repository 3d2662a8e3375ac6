#!/bin/bash
# Checkpoints, and a lone user's `ls` and `mkdir`, first alone and then beside a job that keeps the
# metadata servers busy from a tenth as many clients, with creates, stats and then unlinks.
#
#   benchmarks/noisy-neighbour.sh SHOAL DIR [SERVERS] [CLIENTS] [DEPTH] [OPERATIONS] [ROUNDS]
#
# DIR must not exist. Each client of the noisy job has DEPTH operations under way, and together they
# make OPERATIONS of each kind. The ROUNDS checkpoints must outlast them.
. "$(dirname "$0")/common.sh"
servers=${3:-4} clients=${4:-2400} depth=${5:-100} operations=${6:-3000000} rounds=${7:-24}

start_cluster "$servers" 3
"$(dirname "$0")/noisy-neighbour.py" workload $((rounds * 3)) >"$dir/user.jsonl"
SLURM_JOB_ID=user "$shoal" bench replay "${config[@]}" "$dir/user.jsonl" --history "$dir/history" >/dev/null &
user=$!
SLURM_JOB_ID=checkpoint "$shoal" bench checkpoint "${config[@]}" --clients "$clients" \
    --ranks $((21 * clients)) --bytes 4096 --rounds "$rounds" --pause 1.5 --json >"$dir/checkpoint" &
checkpoint=$!
sleep 15
SLURM_JOB_ID=noise "$shoal" bench ops "${config[@]}" --clients $((clients / 10)) \
    --ranks $((clients / 10 * depth)) --count "$operations" --one-shard-only --json >"$dir/noise"
wait $checkpoint
wait $user
"$(dirname "$0")/noisy-neighbour.py" report "$dir/checkpoint" "$dir/noise" "$dir/history"
