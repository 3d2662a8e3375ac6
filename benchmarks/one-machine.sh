#!/bin/bash
# On eight metadata servers: three checkpoints of 400,000 empty files from 2,000 clients, then the
# rate of each kind of operation.
#   benchmarks/one-machine.sh SHOAL NEW_DIR
set -euo pipefail
shoal=$1 dir=$2
config=(--config "$dir/client.toml")

trap '"$shoal" local down --dir "$dir" >/dev/null && rm -rf "$dir"' EXIT
"$shoal" local up --dir "$dir" --meta 8 --object 3 --mounts 0 >/dev/null
metas=$("$shoal" local status --dir "$dir" --json |
  jq -r '[.nodes[] | select(.role == "meta") | .pid] | join(",")')

"$shoal" bench checkpoint "${config[@]}" --clients 2000 --ranks 400000 --bytes 0 --rounds 3 --pause 5 \
  --cpu-of "$metas" --json |
  jq -c '{errors, rounds: [.rounds[] | {create_s, server_cpu_us_per_create}]}'
"$shoal" bench ops "${config[@]}" --clients 200 --ranks 20000 --json |
  jq -c '{errors, per_s: (.phases | map({(.name): (.per_s | round)}) | add)}'
