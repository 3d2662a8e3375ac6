#!/bin/bash
# A checkpoint on three metadata servers, before and after they are filled with names; their peak
# memory; and how long one takes to come back.
#   benchmarks/many-names.sh SHOAL NEW_DIR [NAMES]
set -euo pipefail
shoal=$1 dir=$2 names=${3:-30000000}
config=(--config "$dir/client.toml")

metas() { "$shoal" local status --dir "$dir" --json | jq -r ".nodes[] | select(.role == \"meta\") | .$1"; }
checkpoints() {
  "$shoal" bench checkpoint "${config[@]}" --clients 2000 --ranks 400000 --bytes 0 --rounds 3 --pause 5 \
    --cpu-of "$(metas pid | paste -sd,)" --json |
    jq -c "{$1: [.rounds[] | {create_s, server_cpu_us_per_create}]}"
}

trap '"$shoal" local down --dir "$dir" >/dev/null' EXIT
"$shoal" local up --dir "$dir" --meta 3 --object 3 --mounts 0 >/dev/null
checkpoints empty
for _ in $(seq 10); do
  "$shoal" bench ops "${config[@]}" --clients 100 --ranks 10000 --count $((names / 10)) --creates-only >/dev/null
done
checkpoints full
for pid in $(metas pid); do grep VmHWM "/proc/$pid/status"; done

kill -KILL "$(metas pid | head -n 1)"
sleep 1
began=$EPOCHREALTIME
"$shoal" local start --dir "$dir" "$(metas name | head -n 1)" >/dev/null
"$shoal" status "${config[@]}" --wait 120 >/dev/null
jq -nc "{healthy_again_s: ($EPOCHREALTIME - $began)}"
