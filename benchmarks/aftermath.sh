#!/bin/bash
# What putting work off costs. On eight metadata servers: a lone client's creates, two checkpoints
# of 403,200 files of 4 KiB with their reading back, a load that lasts, and a restart.
#   benchmarks/aftermath.sh SHOAL NEW_DIR
set -euo pipefail
shoal=$1 dir=$2
config=(--config "$dir/client.toml")

metas() { "$shoal" local status --dir "$dir" --json | jq -r ".nodes[] | select(.role == \"meta\") | .$1"; }
checkpoint() {
  "$shoal" bench checkpoint "${config[@]}" --json "$@" |
    jq -c '{errors, create_close_read_s: [.rounds[] | [.create_s, .total_s, .read_s] | map(. * 100 | round / 100)]}'
  for pid in $(metas pid); do grep VmHWM "/proc/$pid/status"; done | sort | tail -n 1
}

trap '"$shoal" local down --dir "$dir" >/dev/null && rm -rf "$dir"' EXIT
"$shoal" local up --dir "$dir" --meta 8 --object 3 --mounts 0 >/dev/null
"$shoal" bench ops "${config[@]}" --clients 1 --ranks 1 --count 2000 --creates-only --json |
  jq -c '{lone_creates_per_s: .phases[0].per_s | round}'
checkpoint --clients 19200 --ranks 403200 --rounds 2 --pause 5 --cleaners 100
checkpoint --clients 4000 --ranks 1000000 --pause 5

kill -KILL "$(metas pid | head -n 1)"
sleep 1
began=$EPOCHREALTIME
"$shoal" local start --dir "$dir" "$(metas name | head -n 1)" >/dev/null
"$shoal" status "${config[@]}" --wait 120 >/dev/null
jq -nc "{healthy_again_s: ($EPOCHREALTIME - $began)}"
